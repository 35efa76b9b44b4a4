package dev.hindsight.bench.graph;

import java.util.List;

/** How a link's edges are drawn in the base graph. */
public sealed interface Wiring {
  /**
   * Degrees that follow power laws. An entity's share of edges falls as its place to the power of
   * minus the skew, so a skew of 0 is even and 0.7 gives large hubs.
   *
   * @param coverage the share of subjects that have any edge
   * @param degree the mean number of edges drawn for such a subject
   * @param symmetric whether each edge is also stored backwards
   * @param shadowed a path that half of the edges close to a cycle, or empty
   * @param crossing the share of the other edges whose object may lie in any unit
   */
  record PowerLaw(
      double coverage,
      double degree,
      double subjectSkew,
      double objectSkew,
      boolean symmetric,
      List<Step> shadowed,
      double crossing)
      implements Wiring {
    public PowerLaw bothWays() {
      return new PowerLaw(coverage, degree, subjectSkew, objectSkew, true, shadowed, crossing);
    }

    public PowerLaw shadowing(Step... path) {
      return new PowerLaw(
          coverage, degree, subjectSkew, objectSkew, symmetric, List.of(path), crossing);
    }

    public PowerLaw crossing(double share) {
      return new PowerLaw(coverage, degree, subjectSkew, objectSkew, symmetric, shadowed, share);
    }
  }

  /** A hierarchy within one kind, where some entities have two parents. */
  record Hierarchy() implements Wiring {}

  static PowerLaw many(double coverage, double degree, double subjectSkew, double objectSkew) {
    return new PowerLaw(coverage, degree, subjectSkew, objectSkew, false, List.of(), 0.25);
  }

  static PowerLaw one(double coverage, double objectSkew) {
    return many(coverage, 1, 0, objectSkew);
  }
}
