package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;

/** What expressions need from the run that evaluates them. */
public interface Scope {
  Terms terms();

  Term parameter(int index);

  /** The value of NOW(), which is the same on every node of one query. */
  long nowMillis();

  /** Throws if the run must stop. Long loops, such as a regular expression's, call it. */
  void checkpoint();
}
