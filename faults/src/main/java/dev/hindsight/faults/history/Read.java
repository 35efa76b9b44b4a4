package dev.hindsight.faults.history;

/**
 * A query and its answer.
 *
 * @param planSource the response's {@code Hindsight-Plan-Source}, or empty
 */
public record Read(View view, Mode mode, Exchange exchange, String planSource, Digest answer) {
  /** How the query asked to be planned. */
  public enum Mode {
    DEFAULT,
    UNCACHED,
    BASELINE
  }

  public boolean learned() {
    return planSource.equals("learned");
  }
}
