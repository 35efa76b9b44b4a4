package dev.hindsight.gateway.http;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The header in which a proxy says when it received a request. */
final class RequestStart {
  private static final Pattern TIME = Pattern.compile("(?:t=)?([1-9]\\d{9,18}(?:\\.\\d{1,9})?)");

  /** In nanoseconds since 1970, any time of this century is above this. */
  private static final double LEAST_NANOS = 1e17;

  private RequestStart() {}

  /** Proxies count seconds, milliseconds or microseconds, which the number's size tells apart. */
  static OptionalLong nanosOf(String value) {
    Matcher time = TIME.matcher(value);
    if (!time.matches()) {
      return OptionalLong.empty();
    }
    double nanos = Double.parseDouble(time.group(1));
    while (nanos < LEAST_NANOS) {
      nanos *= 1000;
    }
    return OptionalLong.of((long) nanos);
  }
}
