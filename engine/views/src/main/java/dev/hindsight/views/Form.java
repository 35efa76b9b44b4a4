package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How one kind of subquery is kept. Its partitions take an input: the body's solutions, counted by
 * some of their variables.
 */
sealed interface Form permits Grouping, Ranking {
  List<Integer> inputSlots();

  /** The first is that of all solutions. Each adds up over the values of the anchor. */
  List<Aggregate> counts();

  /**
   * Runs the body for one partition. The listener hears of its size as it grows.
   *
   * @param narrow see {@link Definition#narrowing}
   */
  Partition fill(Runner runner, boolean narrow, Dictionary dictionary, LongConsumer bytes);

  /** The subquery's rows, or null if the partitions do not have them all. */
  @Nullable Rows read(List<Partition> partitions, Constants constants, Dictionary dictionary);
}
