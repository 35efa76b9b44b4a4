package dev.hindsight.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * A query and its answer.
 *
 * @param planSource the response's {@code Hindsight-Plan-Source}, or empty
 * @param served its {@code Hindsight-Served}, or empty
 */
public record Read(
    View view,
    Mode mode,
    Exchange exchange,
    String planSource,
    String served,
    Digest answer,
    @Nullable Past past,
    @Nullable Named named) {
  /**
   * The version that a query asked for.
   *
   * @param micros a time at which the cluster had not passed it
   */
  public record Past(long version, long micros) {}

  /**
   * How a query was called by its name.
   *
   * @param known the answer whose tag it sent, if it sent one
   * @param unchanged whether it got 304. Its answer is then the known one, and is checked as any is
   */
  public record Named(@Nullable Digest known, int waitSeconds, boolean unchanged) {}

  /** One that brought its text. */
  public Read(
      View view,
      Mode mode,
      Exchange exchange,
      String planSource,
      String served,
      Digest answer,
      @Nullable Past past) {
    this(view, mode, exchange, planSource, served, answer, past, null);
  }

  /** For how long it has asked to be held. */
  public int waitSeconds() {
    return named == null ? 0 : named.waitSeconds;
  }

  /** One that asked for no version. */
  public Read(
      View view, Mode mode, Exchange exchange, String planSource, String served, Digest answer) {
    this(view, mode, exchange, planSource, served, answer, null);
  }

  /** What the query asked to do without. */
  public enum Mode {
    DEFAULT(""),
    UNCACHED("cache=off&"),
    BASELINE("cache=off&planner=baseline&"),
    STORES("cache=off&copies=off&"),
    STORES_BASELINE("cache=off&copies=off&planner=baseline&");

    private final String parameters;

    Mode(String parameters) {
      this.parameters = parameters;
    }

    public String parameters() {
      return parameters;
    }

    public boolean mayUseCopies() {
      return this != STORES && this != STORES_BASELINE;
    }
  }

  public boolean learned() {
    return planSource.equals("learned");
  }

  public boolean isServed(Route route) {
    return served.equals(route.label());
  }

  public String describe() {
    return "%s %s query%s, served: %s [%s]"
        .formatted(
            view.describe(),
            mode,
            (past == null ? "" : " of " + past) + (named == null ? "" : " by " + named),
            served,
            exchange.describe());
  }
}
