package dev.hindsight.query.plan;

/** Beliefs that are those of another, but for what a subclass overrides. */
abstract class AmendedEstimates implements Estimates {
  private final Estimates beliefs;

  AmendedEstimates(Estimates beliefs) {
    this.beliefs = beliefs;
  }

  @Override
  public double fanOut(Step step, double fromCatalog) {
    return beliefs.fanOut(step, fromCatalog);
  }

  @Override
  public double fanOutOfWhole(Step step, double fromParts) {
    return beliefs.fanOutOfWhole(step, fromParts);
  }

  @Override
  public double leastMatches(Lookup lookup) {
    return beliefs.leastMatches(lookup);
  }

  @Override
  public double leastRows(int block, long placed) {
    return beliefs.leastRows(block, placed);
  }

  @Override
  public boolean filtersKeys() {
    return beliefs.filtersKeys();
  }

  @Override
  public Colocation colocation() {
    return beliefs.colocation();
  }
}
