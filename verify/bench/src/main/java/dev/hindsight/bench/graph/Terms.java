package dev.hindsight.bench.graph;

/**
 * Packs a term into a long: its domain above its value, and 0 for unbound. An entity's value is its
 * unit above its place in the base graph.
 */
public final class Terms {
  private static final int VALUE_BITS = 48;
  private static final int PLACE_BITS = 20;

  private Terms() {}

  public static long of(Domain domain, long value) {
    return (long) domain.id() << VALUE_BITS | value;
  }

  public static long entity(Kind kind, int unit, int place) {
    return of(kind.domain(), (long) unit << PLACE_BITS | place);
  }

  public static int domainId(long term) {
    return (int) (term >>> VALUE_BITS);
  }

  public static long value(long term) {
    return term & ((1L << VALUE_BITS) - 1);
  }

  public static int unit(long entity) {
    return (int) (value(entity) >>> PLACE_BITS);
  }

  public static int place(long entity) {
    return (int) entity & ((1 << PLACE_BITS) - 1);
  }
}
