package dev.hindsight.query;

import java.util.Locale;

/** Where an answer came from. */
public enum Served {
  /** The result cache. */
  CACHE,
  /** This gateway's serving copy alone. */
  COPY,
  /** Another gateway's serving copy. */
  FORWARDED,
  /** Some patterns from the copy, and the rest from the stores. */
  MIXED,
  STORES;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
