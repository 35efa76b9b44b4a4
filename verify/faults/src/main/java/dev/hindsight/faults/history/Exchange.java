package dev.hindsight.faults.history;

import java.util.Locale;

/**
 * One request and what came of it.
 *
 * @param status the HTTP status, or 0 if no whole response came
 * @param code the error's code, one of this class's constants if the status is 0, or empty
 * @param outcome what a failed write was told about its fate, or empty
 * @param version the {@code Hindsight-Version} of a success
 */
public record Exchange(
    long start,
    long end,
    int gateway,
    int status,
    String code,
    String outcome,
    String detail,
    long version) {
  public static final int DEADLINE_SECONDS = 10;

  /** No connection was made, so nothing was sent. */
  public static final String NO_CONNECTION = "(no connection)";

  /** The connection ended before the response did. */
  public static final String BROKEN = "(broken off)";

  /** The client gave up, long after the deadline that it had asked for. */
  public static final String SILENT = "(no answer)";

  /** The response was whole, but not in the documented form. */
  public static final String MALFORMED = "(malformed)";

  /** It was a command, so its version is unknown. */
  public static final String BY_COMMAND = "(by a command)";

  public static final String NOT_APPLIED = "WRITE_NOT_APPLIED";
  public static final String OUTCOME_UNKNOWN = "WRITE_OUTCOME_UNKNOWN";

  public boolean succeeded() {
    return status == 200 || status == 201;
  }

  public boolean overloaded() {
    return status == 429;
  }

  public boolean overlaps(Exchange other) {
    return end >= other.start && start <= other.end;
  }

  /** For a write: whether the client may conclude that this attempt did nothing. */
  public boolean refused() {
    return outcome.equals(NOT_APPLIED) || code.equals(NO_CONNECTION);
  }

  public long micros() {
    return end - start;
  }

  public String describe() {
    String result =
        succeeded() ? "version " + version : status + " " + code + " " + outcome + " " + detail;
    return String.format(
        Locale.ROOT, "%.3f-%.3f s, gateway %d: %s", start / 1e6, end / 1e6, gateway, result);
  }
}
