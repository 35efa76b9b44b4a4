package dev.hindsight.bench.graph;

/**
 * A predicate that gives an entity at most one value, computed from the entity.
 *
 * @param coverage the share of entities that have a value
 */
public record Attribute(
    int id, Property property, Kind kind, Values values, double coverage, Placement placement) {
  /** The values that an attribute takes. */
  public sealed interface Values {
    Domain domain();
  }

  /** A value of its own for each entity, such as a label. */
  public record Identifier(Domain domain) implements Values {}

  /** One of a few terms, the earlier ones more often. */
  public record Category(Domain domain, long[] terms) implements Values {}

  /** A number or a date from {@code least} up to, not including, {@code bound}. */
  public record Quantity(Domain domain, long least, long bound) implements Values {}
}
