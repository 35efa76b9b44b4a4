package dev.hindsight.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Turns a connection's bytes into a {@link RequestHead} and some {@link HttpContent} for each
 * request. Netty decodes them, unless one read brings just one whole request with a {@linkplain
 * KnownHeads known head}.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private final KnownHeads known;

  /** Refuses a whole request with a known head, if it can, and says whether it did. */
  private final BiPredicate<RequestHead, ByteBuf> refusesEarly;

  /** Whether Netty has been given nothing since the end of a request. */
  private boolean isBetweenRequests = true;

  /** Whether the next head is the one that {@link #known} has just failed to recall. */
  private boolean isLearning;

  RequestDecoder(
      HttpDecoderConfig limits, KnownHeads known, BiPredicate<RequestHead, ByteBuf> refusesEarly) {
    super(limits);
    this.known = known;
    this.refusesEarly = refusesEarly;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (isBetweenRequests && message instanceof ByteBuf bytes) {
      RequestHead head = known.recall(bytes);
      if (head != null && refusesEarly.test(head, bytes)) {
        bytes.release();
        return;
      }
      if (head != null) {
        context.fireChannelRead(head);
        context.fireChannelRead(new DefaultLastHttpContent(bytes, EmptyHttpHeaders.INSTANCE));
        return;
      }
      isLearning = true;
    }
    try {
      super.channelRead(context, message);
    } finally {
      isLearning = false;
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out)
      throws Exception {
    super.decode(context, bytes, out);
    isBetweenRequests =
        !out.isEmpty()
            && out.getLast() instanceof LastHttpContent last
            && last.decoderResult().isSuccess()
            && !bytes.isReadable();
    for (int at = 0; at < out.size(); at++) {
      if (out.get(at) instanceof HttpRequest request) {
        RequestHead head = RequestHead.of(request);
        out.set(at, head);
        // Netty may give a request that it cannot decode as its own last content.
        if (request instanceof HttpContent content) {
          out.add(lastOf(content));
        }
        if (isLearning) {
          known.learn(head);
          isLearning = false;
        }
      }
    }
  }

  private static LastHttpContent lastOf(HttpContent content) {
    LastHttpContent last = new DefaultLastHttpContent(content.content());
    last.setDecoderResult(content.decoderResult());
    return last;
  }

  /** A proxy may have seen the body end elsewhere, so nothing after it is a request. */
  @Override
  protected void handleTransferEncodingChunkedWithContentLength(HttpMessage request) {
    super.handleTransferEncodingChunkedWithContentLength(request);
    request.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
  }
}
