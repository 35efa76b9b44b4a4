package dev.hindsight.bench.graph;

/**
 * The edges of one predicate from one kind to another.
 *
 * @param bulk whether the edges come only with the workload's later bulk file
 */
public record Link(
    int id,
    Property property,
    Kind from,
    Kind to,
    Wiring wiring,
    Placement placement,
    boolean bulk) {
  public Step forward() {
    return new Step(this, true);
  }

  public Step backward() {
    return new Step(this, false);
  }
}
