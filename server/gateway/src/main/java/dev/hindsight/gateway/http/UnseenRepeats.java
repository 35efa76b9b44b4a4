package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.handler.codec.http.HttpHeaderNames;

/**
 * When an answer is lost, a browser sends any request again, and a proxy a PUT or a DELETE, and
 * neither tells the client. A key makes such a write apply once. But the client takes the repeat's
 * refusal for the outcome of the whole, so that must not say "not applied".
 */
final class UnseenRepeats {
  private UnseenRepeats() {}

  /** Whether an earlier try that the client knows nothing of may have been applied. */
  static boolean leaveOpen(Exchange exchange, ErrorCode refusal) {
    return exchange.header("Idempotency-Key") != null
        && mayBeOne(exchange)
        && !wouldMeetEveryTry(exchange, refusal);
  }

  private static boolean mayBeOne(Exchange exchange) {
    boolean fromBrowser = exchange.header(HttpHeaderNames.ORIGIN) != null;
    return switch (exchange.method()) {
      case "POST" -> fromBrowser;
      case "PUT", "DELETE" -> fromBrowser || exchange.isProxied();
      default -> false;
    };
  }

  /** A refusal for what the data holds comes only after the key has been looked up. */
  private static boolean wouldMeetEveryTry(Exchange exchange, ErrorCode refusal) {
    return switch (refusal) {
      // A token may end between two tries, even by the first.
      case UNAUTHENTICATED -> exchange.header(HttpHeaderNames.AUTHORIZATION) == null;
      case MEMORY_LIMIT -> false;
      default -> refusal.httpStatus() < ErrorCode.OVERLOADED.httpStatus();
    };
  }

  /** The same failure, for a request that may have been applied by an earlier try. */
  static HindsightException inDoubt(HindsightException failure) {
    return new HindsightException(
        failure.code() == ErrorCode.WRITE_NOT_APPLIED
            ? ErrorCode.WRITE_OUTCOME_UNKNOWN
            : failure.code(),
        "a browser or proxy may have sent this before, and this try failed: "
            + failure.getMessage());
  }
}
