package dev.hindsight.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a request's head says apart from what differs in each. Requests that say the same share one,
 * so nothing may change it, and it holds only what follows from the bytes.
 *
 * @param headers all but those that {@link RequestHead} holds
 * @param mediaType the body's, in lower case without its parameters, or the empty string
 * @param coding how the client would like a long response compressed, if at all
 */
record RequestFields(
    String method,
    HttpVersion version,
    HttpHeaders headers,
    String mediaType,
    boolean isChunked,
    boolean keepsAlive,
    boolean expectsContinue,
    @Nullable ContentCoding coding) {

  /** Takes over the request's headers. */
  static RequestFields of(HttpRequest request) {
    String type = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
    List<String> codings = request.headers().getAll(HttpHeaderNames.ACCEPT_ENCODING);
    int end = type.indexOf(';');
    return new RequestFields(
        request.method().name(),
        request.protocolVersion(),
        request.headers(),
        (end < 0 ? type : type.substring(0, end)).strip().toLowerCase(Locale.ROOT),
        HttpUtil.isTransferEncodingChunked(request),
        HttpUtil.isKeepAlive(request),
        HttpUtil.is100ContinueExpected(request),
        codings.isEmpty() ? null : ContentCoding.chosenBy(String.join(",", codings)));
  }
}
