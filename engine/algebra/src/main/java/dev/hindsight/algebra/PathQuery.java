package dev.hindsight.algebra;

import java.util.List;

/**
 * Which paths an {@link Algebra.PathSearch} finds, and what it tells of them.
 *
 * <p>Paths are numbered from 0: by length, then by their sources, then edge by edge, by its labels
 * and the node that it leads to. The numbers start again for each value of an end that is given.
 *
 * @param bothWays whether an edge may also be walked backwards
 * @param givenSource whether the source is a constant, or takes its values from other patterns
 * @param from the slot of the edge pattern that holds an edge's start
 * @param labels its other slots that tell edges apart
 */
public record PathQuery(
    Kind kind,
    int minLength,
    int maxLength,
    boolean bothWays,
    boolean givenSource,
    boolean givenDestination,
    int from,
    int to,
    List<Integer> labels,
    List<Output> outputs) {
  /** A search that finds more is refused. */
  public static final int MAX_PATHS = 1_000_000;

  /** What is found for each pair of ends. Shapes hold the ordinals. */
  public enum Kind {
    SHORTEST,
    ALL,
    /** One row, with the length of the shortest paths. */
    DISTANCE
  }

  /** What a row can tell. Shapes hold the ordinals. */
  public enum Field {
    /** As the edge pattern binds it, whichever way the edge was walked. */
    START,
    END,
    LABEL,
    PATH_INDEX,
    EDGE_INDEX,
    LENGTH
  }

  /**
   * A variable that the search binds.
   *
   * @param label for a {@link Field#LABEL}, its place among the labels
   */
  public record Output(int slot, Field field, int label) {}
}
