package dev.hindsight.gateway.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The most that a client may take. Null is no limit.
 *
 * @param timeoutMillis a longer timeout is cut to this
 * @param cores of each gateway
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Limits(@Nullable Long timeoutMillis, @Nullable Double cores) {
  public static final Limits NONE = new Limits(null, null);

  private static final Pattern SPAN = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,3})?)(ms|[smhd]?)");
  private static final double LEAST_CORES = 0.01;
  private static final double MOST_CORES = 10_000;

  public Limits {
    if (timeoutMillis != null && timeoutMillis < 1) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "the longest timeout must be over 0");
    }
    if (cores != null && !(cores >= LEAST_CORES && cores <= MOST_CORES)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the most cores must be from 0.01 to 10000");
    }
  }

  /** Reads a span such as {@code 30s}. With no unit it is in seconds. */
  public static long millisOf(String span) {
    return millisOf("the longest timeout", span);
  }

  /** Reads a span, and says what it is of if it is none. */
  public static long millisOf(String what, String span) {
    Matcher parts = SPAN.matcher(span);
    if (!parts.matches()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, what + " must be like 500ms, 30s, 5m, 12h or 7d");
    }
    long unit =
        switch (parts.group(2)) {
          case "ms" -> 1;
          case "m" -> 60_000;
          case "h" -> 3_600_000;
          case "d" -> 86_400_000;
          default -> 1000;
        };
    return Math.round(Double.parseDouble(parts.group(1)) * (double) unit);
  }

  /** These, and the defaults where these have none. */
  Limits orElse(@Nullable Limits defaults) {
    return defaults == null
        ? this
        : new Limits(
            timeoutMillis != null ? timeoutMillis : defaults.timeoutMillis,
            cores != null ? cores : defaults.cores);
  }

  /** These, cut to the bounds. Where these have none, they still have none. */
  Limits within(Limits bounds) {
    return new Limits(
        timeoutMillis == null ? null : bounds.cut(timeoutMillis),
        cores == null ? null : Math.min(cores, bounds.mostCores()));
  }

  /** As it is stored: with no limits, not at all. */
  public @Nullable Limits orNull() {
    return equals(NONE) ? null : this;
  }

  public long cut(long askedMillis) {
    return timeoutMillis == null ? askedMillis : Math.min(askedMillis, timeoutMillis);
  }

  public double mostCores() {
    return cores == null ? Double.POSITIVE_INFINITY : cores;
  }
}
