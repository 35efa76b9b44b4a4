package dev.hindsight.faults.history;

import java.util.Locale;

/** Where an answer came from, as {@code Hindsight-Served} names it. */
public enum Route {
  CACHE,
  VIEW,
  COPY,
  FORWARDED,
  MIXED,
  STORES;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
