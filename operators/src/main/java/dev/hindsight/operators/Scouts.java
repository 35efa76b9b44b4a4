package dev.hindsight.operators;

import dev.hindsight.storage.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A few rows that go ahead of a join. At each pattern a scout learns how many matches it has, and
 * goes on with one of them. Their values are columns by slot, like a batch's.
 */
final class Scouts {
  private static final int PLACES = MatchOperator.PLACES;

  private final ShardRun run;
  private final int count;
  private final ShardView.Cursor cursor;
  private final List<Finding> findings = new ArrayList<>();

  /** Null if all patterns are at hand. */
  private final @Nullable Terrain terrain;

  Scouts(ShardRun run, int count, @Nullable Terrain terrain) {
    this.run = run;
    this.count = count;
    this.terrain = terrain;
    cursor = run.cursor();
  }

  /**
   * What the scouts find at a pattern. It is looked up once for the same keys.
   *
   * @param goOn whether they may go on from its matches
   */
  Finding at(int member, MatchOperator pattern, int[][] columns, boolean goOn) {
    int[][] keys = new int[PLACES][];
    for (int place = 0; place < PLACES; place++) {
      if (pattern.slot(place) != MatchOperator.NO_SLOT) {
        keys[place] = columns[pattern.slot(place)];
      }
    }
    for (Finding known : findings) {
      if (known.pattern == pattern && Arrays.equals(known.keys, keys)) {
        return known;
      }
    }
    // Most starts are dropped for their size alone.
    boolean isStart = Arrays.stream(keys).allMatch(Objects::isNull);
    findings.add(
        terrain != null && terrain.isFar(member)
            ? new FarFinding(run, terrain, member, pattern, keys, count, goOn && !isStart)
            : new NearFinding(run, cursor, pattern, keys, count));
    return findings.getLast();
  }

  /** The scouts that are still under way and pass a filter. */
  BitSet passing(Operator filter, int[][] columns, double[] weights) {
    int[] alive = IntStream.range(0, count).filter(scout -> weights[scout] > 0).toArray();
    int number = columns.length;
    BitSet passed = new BitSet();
    filter.run(
        run,
        new Batch(Arrays.copyOf(columns, number + 1), count)
            .numbered(number)
            .select(alive, alive.length),
        kept -> {
          for (int row = 0; row < kept.size(); row++) {
            passed.set(kept.value(number, row) - 1);
          }
          return true;
        });
    return passed;
  }

  /** Whether a scout has a value in each of some columns that it has any for. */
  static boolean isUnderWay(int[][] columns, int scout) {
    for (int[] column : columns) {
      if (column != null && column[scout] == Finding.LOST) {
        return false;
      }
    }
    return true;
  }
}
