package dev.hindsight.learning;

/**
 * A shape's right to start runs again on another plan, as a token bucket.
 *
 * <p>Each restart takes a token, and only a restart that proves to have paid fills the bucket. So
 * restarts that lose, or that no trial can check, end up too rare to move the shape's median.
 */
final class RestartCredit {
  private static final double UNPROVEN_TOKENS = 3;
  private static final double PROVEN_TOKENS = 32;
  private static final double TOKENS_PER_RUN = 1.0 / 16;
  private static final double MOST_DEBT = 32;

  private double tokens = UNPROVEN_TOKENS;
  private double debt = 1;

  synchronized boolean hasToken() {
    return tokens >= 1;
  }

  /** Takes a token if there is one. */
  synchronized boolean take() {
    boolean has = hasToken();
    tokens -= has ? 1 : 0;
    return has;
  }

  synchronized void earn(long runs) {
    tokens = Math.max(tokens, Math.min(UNPROVEN_TOKENS, tokens + (double) runs * TOKENS_PER_RUN));
  }

  synchronized boolean isLow() {
    return tokens < PROVEN_TOKENS / 2;
  }

  synchronized void won() {
    tokens = PROVEN_TOKENS;
    debt = 1;
  }

  /** Each loss in a row doubles the wait for the next restart. */
  synchronized void lost() {
    tokens = -debt;
    debt = Math.min(MOST_DEBT, 2 * debt);
  }
}
