package dev.hindsight.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * A request up to its body.
 *
 * @param target the path and the query string
 * @param declaredBytes its Content-Length, or {@link #NO_LENGTH}
 * @param start its {@link #START}, by which a balancer says when the request reached it
 * @param bytes its own size
 * @param fault why it could not be decoded, if it could not
 */
record RequestHead(
    RequestFields fields,
    String target,
    long declaredBytes,
    @Nullable String start,
    int bytes,
    @Nullable Throwable fault) {
  static final int NO_LENGTH = -1;
  static final AsciiString START = AsciiString.cached("x-request-start");

  /** Takes over what Netty has decoded. */
  static RequestHead of(HttpRequest request) {
    if (!request.uri().startsWith("/")) {
      RequestFraming.takeAbsoluteForm(request);
    }
    Throwable fault = request.decoderResult().cause();
    long declared =
        fault == null ? HttpUtil.getContentLength(request, (long) NO_LENGTH) : NO_LENGTH;
    int bytes =
        request.decoderResult() instanceof HttpMessageDecoderResult sizes ? sizes.totalSize() : 0;
    HttpHeaders headers = request.headers();
    String start = headers.contains(START) ? String.join(",", headers.getAll(START)) : null;
    headers.remove(START).remove(HttpHeaderNames.CONTENT_LENGTH);
    return new RequestHead(RequestFields.of(request), request.uri(), declared, start, bytes, fault);
  }

  /** Whether it says where its body ends. */
  boolean hasLength() {
    return declaredBytes != NO_LENGTH || fields.isChunked();
  }
}
