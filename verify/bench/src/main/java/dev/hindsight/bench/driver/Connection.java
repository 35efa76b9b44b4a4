package dev.hindsight.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, with at most one request in flight. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final int MOST_BODY_BYTES = 256 << 20;
  private static final int PROBE_SECONDS = 2;

  /** The bytes that every request to an endpoint shares. */
  record Frame(
      Endpoint endpoint, Driver.Options options, byte[] postStart, byte[] getStart, byte[] getEnd) {
    Frame(Endpoint endpoint, Driver.Options options) {
      this(
          endpoint,
          options,
          "POST %s%sContent-Type: %s\r\nContent-Length: "
              .formatted(endpoint.target(false), endpoint.headers(), Endpoint.FORM)
              .getBytes(UTF_8),
          ("GET " + endpoint.target(true)).getBytes(UTF_8),
          endpoint.headers().getBytes(UTF_8));
    }
  }

  private final Pool pool;
  private final Frame frame;
  private final List<ByteBuf> parts = new ArrayList<>();
  private @Nullable ChannelHandlerContext context;
  private @Nullable Call call;
  private @Nullable HttpResponse head;
  private boolean warming;
  private int length;
  private long sentNanos;

  /** One to an endpoint that was down takes no request while that says that it is warming up. */
  Connection(Pool pool, Frame frame, boolean wasDown) {
    this.warming = wasDown;
    this.pool = pool;
    this.frame = frame;
  }

  Endpoint endpoint() {
    return frame.endpoint;
  }

  boolean isOpen() {
    return context != null && context.channel().isActive();
  }

  void send(Call next) {
    ChannelHandlerContext channel = requireNonNull(context);
    call = next;
    pool.count(this, 1);
    sentNanos = RealTime.nanos();
    int size = next.form().length + next.fields().length;
    String headEnd =
        frame.options.asProxy()
            ? "X-Request-Start: t=" + RealTime.epochMicros(next.due()) + "\r\n\r\n"
            : "\r\n";
    ByteBuf out =
        channel.alloc().directBuffer(frame.postStart.length + size + headEnd.length() + 16);
    if (frame.options.get() && !next.isUpdate()) {
      out.writeBytes(frame.getStart).writeBytes(next.form()).writeBytes(next.fields());
      out.writeBytes(frame.getEnd).writeCharSequence(headEnd, UTF_8);
    } else {
      out.writeBytes(frame.postStart).writeBytes((size + "\r\n" + headEnd).getBytes(UTF_8));
      out.writeBytes(next.form()).writeBytes(next.fields());
    }
    channel.writeAndFlush(out, channel.voidPromise());
  }

  /** Gives up on a request that was due, or may be resent and was sent, before these times. */
  void expire(long dueBefore, long sentBefore) {
    if (call != null
        && (call.due() - dueBefore < 0
            || (sentNanos - sentBefore < 0 && head == null && pool.mayResend(call)))) {
      lost(Call.TOO_LATE);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext channel) {
    context = channel;
    pool.opened(this);
    if (warming) {
      probe(channel);
    } else {
      pool.released(this);
    }
  }

  /** Asks as a balancer would. Another engine's answer is not the one that holds it back. */
  private void probe(ChannelHandlerContext channel) {
    channel.writeAndFlush(Unpooled.copiedBuffer(frame.endpoint.readinessRequest(), UTF_8));
  }

  @Override
  public void channelRead(ChannelHandlerContext channel, Object message) {
    if ((call == null && !warming)
        || !(message instanceof HttpObject part)
        || part.decoderResult().isFailure()
        || length > MOST_BODY_BYTES) {
      ReferenceCountUtil.release(message);
      abort("a broken HTTP response");
      return;
    }
    if (message instanceof HttpResponse response) {
      head = response;
    }
    if (message instanceof HttpContent content) {
      parts.add(content.content());
      length += content.content().readableBytes();
    }
    if (message instanceof LastHttpContent) {
      finish(channel, call, requireNonNull(head));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext channel) {
    lost("the connection was closed");
    pool.closed(this, frame);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext channel, Throwable cause) {
    lost(cause.toString());
  }

  private void finish(
      ChannelHandlerContext channel, @Nullable Call finished, HttpResponse response) {
    int size = length;
    byte[] body = pool.scratch(size);
    int offset = 0;
    for (ByteBuf part : parts) {
      int count = part.readableBytes();
      part.readBytes(body, offset, count);
      offset += count;
    }
    reset();
    if (finished != null) {
      finished.responded(response, body, size, sentNanos);
    } else {
      warming = new String(body, 0, size, UTF_8).contains("warming up");
    }
    if (!HttpUtil.isKeepAlive(response)) {
      channel.close();
    } else if (warming) {
      channel.executor().schedule(() -> probe(channel), PROBE_SECONDS, TimeUnit.SECONDS);
    } else {
      pool.released(this);
    }
  }

  private void lost(String cause) {
    Call unanswered = call;
    if (unanswered != null && head == null && pool.mayResend(unanswered)) {
      endCall();
      abort(cause);
      unanswered.resent();
      pool.submit(unanswered);
    } else {
      abort(cause);
    }
  }

  private void abort(String cause) {
    Call failed = call;
    reset();
    if (context != null) {
      context.close();
    }
    if (failed != null) {
      failed.failed(cause);
    }
  }

  private void reset() {
    parts.forEach(ByteBuf::release);
    parts.clear();
    length = 0;
    endCall();
    head = null;
  }

  private void endCall() {
    if (call != null) {
      pool.count(this, -1);
      call = null;
    }
  }
}
