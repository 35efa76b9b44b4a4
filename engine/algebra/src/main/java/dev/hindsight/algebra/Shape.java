package dev.hindsight.algebra;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What queries share when they differ only in constants, prefixes and variable names. Predicates
 * stay in the shape; other constants become parameters. Shapes are equal when their ids are.
 *
 * @param id 32 hex digits: a hash of everything else here
 * @param root the pattern with its modifiers; for ASK, limited to one row
 * @param outputs the slots that a caller reads, in order
 * @param readers if it does not matter how often a solution comes, the sets of outputs that are
 *     read together, as by the triples of a template. Otherwise none.
 * @param slots how many variables there are
 * @param bytes the length of its encoding, with which its memory grows
 */
public record Shape(
    String id,
    Algebra root,
    List<Integer> outputs,
    List<List<Integer>> readers,
    int slots,
    int parameters,
    int bytes) {
  /** A shape whose caller reads each solution whole. */
  public Shape(
      String id, Algebra root, List<Integer> outputs, int slots, int parameters, int bytes) {
    this(id, root, outputs, List.of(), slots, parameters, bytes);
  }

  /** A shape of up to this length is prepared within milliseconds, and without yielding. */
  public static final int MOST_NARROW_BYTES = 16 << 10;

  /** About the heap for its outline and plans. Each of their steps has sets of variables. */
  public long preparedBytes() {
    return bytes * (64L + slots / 32);
  }

  public boolean isWide() {
    return bytes > MOST_NARROW_BYTES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Shape shape && id.equals(shape.id);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
