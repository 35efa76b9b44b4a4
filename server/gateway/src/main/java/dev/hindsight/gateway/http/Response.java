package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.RequestMemory;
import dev.hindsight.wire.Fiber;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One response: sent whole, or in parts as fast as the client takes them. */
public final class Response {
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(null);
  private static final int MAX_UNFLUSHED_BYTES = 64 << 10;

  /** What the connection has been given stays in memory until it is read, and cannot be parked. */
  private static final int MAX_CHUNK_BYTES = 192 << 10;

  private static final AsciiString NO_SNIFF_NAME = AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  private static final byte[] NOTHING = {};
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] LINE_END = "\r\n".getBytes(US_ASCII);
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(US_ASCII);

  private enum State {
    UNSENT,
    HOLDING,
    STREAMING,
    ENDED
  }

  private final ClientConnection connection;
  private final Channel channel;
  private final RequestHead request;
  private final RequestMemory memory;
  private final ResponseHead headers = new ResponseHead();
  private State state = State.UNSENT;

  private boolean continued;
  private boolean awaitsFlush;
  private boolean holdsWhole;
  private Consumer<Runnable> stalled = Runnable::run;
  private Runnable succeeding = () -> {};
  private @Nullable Compressor compressor;
  private volatile CompletableFuture<?> awaited = DONE;
  private @Nullable HeldAnswer held;

  Response(ClientConnection connection, RequestHead request, RequestMemory memory) {
    this.memory = memory;
    this.connection = connection;
    this.channel = connection.channel;
    this.request = request;
  }

  public Response header(CharSequence name, Object value) {
    headers.set(AsciiString.of(name), value);
    return this;
  }

  /** One header for each value. */
  public void headers(AsciiString name, Iterable<String> values) {
    headers.remove(name);
    values.forEach(value -> headers.add(name, value));
  }

  public @Nullable String header(CharSequence name) {
    return headers.get(AsciiString.of(name));
  }

  CharSequence[] saveHeaders() {
    return headers.save();
  }

  void restoreHeaders(CharSequence[] saved) {
    headers.restore(saved);
  }

  /** Sets what runs each wait for a slow client. */
  public void whenStalled(Consumer<Runnable> waiter) {
    stalled = waiter;
  }

  /** Sets what runs, and may wait, just before a successful response that is sent whole. */
  public void beforeSuccess(Runnable step) {
    succeeding = step;
  }

  /** Has a successful response wait for something too, once that step has run. It must not fail. */
  public void holdUntil(CompletableFuture<?> done) {
    awaited = awaited.isDone() ? done : CompletableFuture.allOf(awaited, done);
  }

  /** Whether a part has been given, which only a failure can take back. */
  public boolean isCommitted() {
    return state != State.UNSENT;
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  public void send(int status, CharSequence type, byte[] body) {
    header(HttpHeaderNames.CONTENT_TYPE, type).end(status, body, body.length);
  }

  public void json(int status, Object value) {
    send(status, HttpHeaderValues.APPLICATION_JSON, Json.write(value));
  }

  /** Keeps all parts back until the last, so that the head can still depend on them. */
  public void holdWhole() {
    holdsWhole = true;
  }

  /** Says that the client has the answer already, as the last act of a handler. */
  public void endUnchanged() {
    headers.remove(HttpHeaderNames.CONTENT_TYPE);
    finish(HttpResponseStatus.NOT_MODIFIED.code(), NOTHING, 0, true);
  }

  /** Sends a part of a successful response, and waits while too much is unsent. */
  public void part(byte[] bytes, int length) {
    if (state == State.UNSENT) {
      prepare();
      beginCompressing(length);
      if (holdsWhole || request.fields().version().equals(HttpVersion.HTTP_1_0)) {
        held = new HeldAnswer(memory.hold());
        state = State.HOLDING;
      } else {
        headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        beginStreaming();
      }
    }
    if (state == State.HOLDING) {
      hold(bytes, length, false);
    } else if (state == State.STREAMING) {
      stream(chunk(bytes, Math.min(length, MAX_CHUNK_BYTES), false));
      for (int from = MAX_CHUNK_BYTES;
          from < length && state == State.STREAMING;
          from += MAX_CHUNK_BYTES) {
        byte[] next = Arrays.copyOfRange(bytes, from, Math.min(length, from + MAX_CHUNK_BYTES));
        stream(chunk(next, next.length, false));
      }
    }
  }

  private void beginStreaming() {
    channel.write(Unpooled.wrappedBuffer(headers.encode(200)), channel.voidPromise());
    state = State.STREAMING;
  }

  private void stream(ByteBuf part) {
    channel.writeAndFlush(part, channel.voidPromise());
    connection.awaitWritable(stalled);
  }

  private void hold(byte[] bytes, int length, boolean last) {
    requireNonNull(held)
        .add(
            compressor == null
                ? Arrays.copyOf(bytes, length)
                : compressor.compress(bytes, length, last));
  }

  private void sendHeld(byte[] last, int length) {
    hold(last, length, true);
    HeldAnswer whole = requireNonNull(held);
    headers.set(HttpHeaderNames.CONTENT_LENGTH, whole.bytes());
    beginStreaming();
    for (byte[] part = whole.poll(); part != null; part = whole.poll()) {
      stream(Unpooled.wrappedBuffer(wantsBody() ? part : NOTHING));
    }
  }

  /** Drops the parts that have not been sent. If none has, an error can take their place. */
  public void discardUnsent() {
    if (held != null) {
      held.discard();
    }
    release();
    if (state == State.HOLDING) {
      headers.remove(HttpHeaderNames.CONTENT_ENCODING);
      state = State.UNSENT;
    }
  }

  /** Sends the last part, or the whole response. It does nothing if the response has ended. */
  public void end(int status, byte[] bytes, int length) {
    finish(status, bytes, length, false);
  }

  /**
   * Ends the response as the last act of a handler that has succeeded, so it may leave with {@link
   * Flushes}.
   */
  public void endAnswer(byte[] bytes, int length) {
    finish(200, bytes, length, state == State.UNSENT);
  }

  /** {@code mayWait} leaves it to {@link Flushes}, once the handler has returned. */
  void finish(int status, byte[] bytes, int length, boolean mayWait) {
    ByteBuf last;
    if (state == State.HOLDING) {
      sendHeld(bytes, length);
      last = Unpooled.EMPTY_BUFFER;
    } else if (state == State.STREAMING) {
      last = chunk(bytes, length, true);
    } else if (state == State.ENDED) {
      return;
    } else {
      if (status < HttpResponseStatus.BAD_REQUEST.code()) {
        succeeding.run();
        Fiber.await(awaited);
      }
      if (state == State.ENDED) {
        // An interruption has answered it meanwhile.
        return;
      }
      prepare();
      last = whole(status, bytes, length);
    }
    state = State.ENDED;
    if (connection.isClosing()) {
      channel.writeAndFlush(last).addListener(_ -> connection.finish(request.fault() == null));
    } else if (mayWait && last.readableBytes() <= MAX_UNFLUSHED_BYTES) {
      awaitsFlush = true;
      channel.write(last, channel.voidPromise());
    } else {
      channel.writeAndFlush(last, channel.voidPromise());
    }
  }

  /** The bytes of a response that has been sent whole, with this status and body. */
  byte[] bytesOf(int status, byte[] body) {
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(headers.encode(status), body));
  }

  /** Whether it is written, and its connection is to flush it once the handler has returned. */
  boolean awaitsFlush() {
    return awaitsFlush;
  }

  /** Breaks the connection, so that what was sent cannot be read as complete. */
  void abort() {
    state = State.ENDED;
    connection.closeAfterResponse();
    if (channel.isActive()) {
      // A reset, below TLS, so that nothing between takes it for an orderly end.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      requireNonNull(channel.pipeline().firstContext()).close();
    }
  }

  /** Tells a client that waits for leave to send its body to go ahead. */
  void inviteBody() {
    if (!continued && state == State.UNSENT && request.fields().expectsContinue()) {
      continued = true;
      channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }
  }

  private void prepare() {
    if (connection.isDraining()
        || !request.fields().keepsAlive()
        || (!continued && request.fields().expectsContinue())) {
      connection.closeAfterResponse();
    }
    if (connection.isClosing()) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.fields().version().isKeepAliveDefault()) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    headers.set(NO_SNIFF_NAME, NO_SNIFF);
    if (headers.get(HttpHeaderNames.CACHE_CONTROL) == null) {
      headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    }
  }

  private @Nullable ContentCoding codingFor(int status, int firstLength) {
    return status == 200 && firstLength >= MIN_COMPRESSED_BYTES ? request.fields().coding() : null;
  }

  /** While memory is too short for a compressor, the answer goes as it is. */
  private void beginCompressing(int firstLength) {
    ContentCoding coding = codingFor(200, firstLength);
    if (coding != null && memory.hold().tryResize(coding.streamBytes)) {
      announce(coding);
      compressor = new Compressor(coding);
    }
  }

  private void announce(ContentCoding coding) {
    headers.set(HttpHeaderNames.CONTENT_ENCODING, coding.token);
    headers.add(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
  }

  /** Frees what it holds outside the heap. */
  void release() {
    if (compressor != null) {
      compressor.release();
      compressor = null;
    }
  }

  private boolean wantsBody() {
    return !request.fields().method().equals("HEAD");
  }

  /** The head and the body in one buffer, which leaves in one plain send and one TLS record. */
  private ByteBuf whole(int status, byte[] bytes, int length) {
    ContentCoding coding = codingFor(status, length);
    byte[] body = bytes;
    int bodyLength = length;
    if (coding != null) {
      body = coding.compress(bytes, length);
      bodyLength = body.length;
      announce(coding);
    }
    boolean hasBody =
        status != HttpResponseStatus.NO_CONTENT.code()
            && status != HttpResponseStatus.NOT_MODIFIED.code();
    if (hasBody) {
      headers.set(HttpHeaderNames.CONTENT_LENGTH, bodyLength);
    }
    byte[] head = headers.encode(status);
    int sent = hasBody && wantsBody() ? bodyLength : 0;
    return channel.alloc().ioBuffer(head.length + sent).writeBytes(head).writeBytes(body, 0, sent);
  }

  private ByteBuf chunk(byte[] bytes, int length, boolean last) {
    byte[] part = compressor == null ? bytes : compressor.compress(bytes, length, last);
    int partLength = compressor == null ? length : part.length;
    if (!wantsBody()) {
      return Unpooled.EMPTY_BUFFER;
    }
    byte[] size = (Integer.toHexString(partLength) + "\r\n").getBytes(US_ASCII);
    ByteBuf chunk =
        channel.alloc().ioBuffer(size.length + partLength + LINE_END.length + LAST_CHUNK.length);
    // An empty chunk would end the answer.
    if (partLength > 0) {
      chunk.writeBytes(size).writeBytes(part, 0, partLength).writeBytes(LINE_END);
    }
    return last ? chunk.writeBytes(LAST_CHUNK) : chunk;
  }
}
