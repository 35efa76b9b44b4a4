package dev.hindsight.query;

import java.util.Locale;

/** Where an answer came from. */
public enum Served {
  /** The result cache. */
  CACHE,
  /** A kept aggregate, here or on another gateway. */
  VIEW,
  /** This gateway's serving copy alone. */
  COPY,
  /** Another gateway's serving copy. */
  FORWARDED,
  /** Some patterns from the copy, and the rest from the stores. */
  MIXED,
  STORES;

  /** Where an answer came from that has one part from here, and another from there. */
  public Served and(Served other) {
    if (this == other || other == CACHE) {
      return this;
    }
    if (this == CACHE || this == VIEW) {
      return other;
    }
    if (other == VIEW) {
      return this;
    }
    return isOfCopy() && other.isOfCopy() ? FORWARDED : MIXED;
  }

  private boolean isOfCopy() {
    return this == COPY || this == FORWARDED;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
