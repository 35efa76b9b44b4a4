package dev.hindsight.operators;

/** Where the patterns of a conjunction lie, for a gateway that sends scouts to stores. */
public interface PatternLocations {
  /** Whether a member's pattern must be asked of stores. */
  boolean isFar(int member);

  /**
   * Runs a {@link Plan.Sample} of that pattern in all of them.
   *
   * @param given the slots that its input binds
   */
  Operator sampler(int member, int[] given, int draws);

  /** The width of a sampler's batches. */
  int slots();

  /** Where a sampler writes {@link Plan.Sample#weight}. */
  int weightSlot();

  /** A slot that a sampler passes on untouched. */
  int originSlot();
}
