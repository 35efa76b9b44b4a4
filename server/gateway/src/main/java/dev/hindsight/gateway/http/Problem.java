package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.KeyDates;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The body of an error, as RFC 9457 lays it out. */
public final class Problem {
  static final String MEDIA_TYPE = "application/problem+json";

  private static final Pattern PLACE =
      Pattern.compile("(?i)line (\\d{1,18})(?:, column (\\d{1,9}))?");
  private static final int MAX_DETAIL_CHARACTERS = 4000;

  /** The ledger sends this refusal with no mark but its words. */
  public static final String KEY_USED = "this Idempotency-Key was used for another request";

  /** These begin the refusal of a keyed write to a caller who may not write. */
  public static final String KEY_APPLIED = "a write with this Idempotency-Key was applied, but ";

  public static final String KEY_UNUSED = "no write has had this Idempotency-Key so far, and ";

  private record Written(HindsightException failure, byte[] body) {}

  /** A gate refuses with one exception over and over, so a surge's bodies are written once. */
  private static final FastThreadLocal<Written> LAST_REFUSAL = new FastThreadLocal<>();

  private Problem() {}

  /** The caller must not change the bytes. */
  @SuppressWarnings("ReferenceEquality")
  static byte[] of(HindsightException failure, @Nullable ErrorCode outcome) {
    if (failure.code() != ErrorCode.OVERLOADED || outcome != null) {
      return write(failure, outcome);
    }
    Written last = LAST_REFUSAL.getIfExists();
    if (last == null || last.failure() != failure) {
      last = new Written(failure, write(failure, null));
      LAST_REFUSAL.set(last);
    }
    return last.body();
  }

  private static byte[] write(HindsightException failure, @Nullable ErrorCode outcome) {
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
    if ((status == 400 && detail.startsWith(KEY_USED)) || detail.startsWith(KEY_APPLIED)) {
      problem.put("reason", "IDEMPOTENCY_KEY_USED");
    } else if (detail.startsWith(KEY_UNUSED)) {
      problem.put("reason", "IDEMPOTENCY_KEY_UNUSED");
    } else if (status == 400 && detail.startsWith(KeyDates.TOO_OLD)) {
      problem.put("reason", "IDEMPOTENCY_KEY_TOO_OLD");
    }
    if (outcome != null) {
      problem.put("outcome", outcome.name());
    }
    return Json.write(problem);
  }
}
