package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The body of an error, as RFC 9457 lays it out. */
final class Problem {
  static final String MEDIA_TYPE = "application/problem+json";

  private static final Pattern PLACE =
      Pattern.compile("(?i)line (\\d{1,18})(?:, column (\\d{1,9}))?");
  private static final int MAX_DETAIL_CHARACTERS = 4000;

  private Problem() {}

  static byte[] of(HindsightException failure, @Nullable ErrorCode outcome) {
    int status = failure.code().httpStatus();
    String detail = failure.getMessage();
    Map<String, Object> problem =
        Json.object(
            "status", status,
            "code", failure.code().name(),
            "title", HttpResponseStatus.valueOf(status).reasonPhrase(),
            "detail", detail.substring(0, Math.min(detail.length(), MAX_DETAIL_CHARACTERS)));
    Matcher place = PLACE.matcher(detail);
    if (status == 400 && place.find()) {
      problem.put("line", Long.parseLong(place.group(1)));
      if (place.group(2) != null) {
        problem.put("column", Long.parseLong(place.group(2)));
      }
    }
    if (outcome != null) {
      problem.put("outcome", outcome.name());
    }
    return Json.write(problem);
  }
}
