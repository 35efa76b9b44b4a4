package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a request's head says of its target, and of whether a body follows. */
final class RequestFraming {
  private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([\\w.:\\[\\]-]++)/?(.*)");

  private RequestFraming() {}

  /** RFC 9112 has a server accept a whole URL as the target, and prefer its host to the header. */
  static void takeAbsoluteForm(HttpRequest request) {
    Matcher url = ABSOLUTE.matcher(request.uri());
    if (url.matches()) {
      request.headers().set(HttpHeaderNames.HOST, url.group(1));
      request.setUri("/" + url.group(2));
    }
  }

  /** The refusal of a head that could not be decoded. */
  static HindsightException malformed(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new HindsightException(
              ErrorCode.URI_TOO_LONG, "the URL is over the limit of 1 MiB; use POST");
      case TooLongHttpHeaderException _ ->
          new HindsightException(
              ErrorCode.REQUEST_TOO_LARGE, "the headers are over the limit of 64 KiB");
      default -> new HindsightException(ErrorCode.BAD_REQUEST, "the request is not valid HTTP");
    };
  }

  /** Netty would take the body to be empty: a PUT would empty its graph, an update do nothing. */
  static void requireLength(RequestHead request) {
    if (!request.hasLength()) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "a body needs Content-Length or chunks");
    }
  }

  /**
   * Most DELETEs have neither a length nor a body, but Node.js sends a body with no length. A proxy
   * passes on only the head of that, which then looks like any other. So both are refused.
   */
  static boolean isDeleteWithHiddenBody(RequestHead request, Exchange exchange) {
    return exchange.method().equals("DELETE")
        && !request.hasLength()
        && (!exchange.mediaType().isEmpty()
            || exchange.header(HttpHeaderNames.CONTENT_ENCODING) != null
            || request.fields().expectsContinue()
            || exchange.isProxied()
            || exchange.connection().hasTrailingBytes());
  }
}
