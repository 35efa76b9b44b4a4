package dev.hindsight.query;

/** Where a run's plan came from. */
public enum PlanSource {
  BASELINE,
  LEARNED,
  REPLANNED
}
