package dev.hindsight.functions;

import dev.hindsight.core.Terms;

/** The order of ORDER BY. */
@SuppressWarnings("DoNotCallSuggester")
public final class TermOrder {
  private TermOrder() {}

  /** A rank for each of the first ids. Equal values tie, and unbound is lowest. */
  public static int[] ranks(Terms terms, int[] ids, int count) {
    throw new UnsupportedOperationException();
  }
}
