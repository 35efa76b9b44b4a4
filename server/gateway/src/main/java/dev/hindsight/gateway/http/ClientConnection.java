package dev.hindsight.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. It keeps reading while a request runs, because that is how a lost client
 * is noticed, and stops only when too much input is waiting.
 */
final class ClientConnection extends ChannelDuplexHandler {
  /** A client that takes nothing for this long is slow, and not just behind. */
  private static final long STALL_MILLIS = 20;

  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int IDLE_MINUTES = 30;
  private static final int LINGER_SECONDS = 30;
  private static final int STALLED_MINUTES = 5;
  private static final int MAX_PIPELINED_MESSAGES = 64;

  private static final int MAX_PIPELINED_BYTES = 256 << 10;

  /** Reading stops long before, but what has been read is decoded. */
  private static final int MAX_PIPELINED_REQUESTS = 4096;

  /** Closing an idle connection loses a request that is on its way, so a busy client goes first. */
  private static final int LAST_CALL_MILLIS = 1000;

  /** How long bytes that were sent just after a head may take, and how long a whole line. */
  private static final long STRAGGLER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long LINE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Channel channel;
  final ConnectionTimer timer;
  final RecentRefusals refusals;
  long refusedNanos = Time.nanos() - TimeUnit.DAYS.toNanos(1);
  long answeredNanos = refusedNanos;

  private final ConnectionMemory memory;
  private final LoopLag lag;
  private final Flushes flushes;
  private final Consumer<Exchange> handler;
  private final ArrayDeque<Object> pipelined = new ArrayDeque<>();
  private long pipelinedBytes;
  private int pipelinedRequests;
  private long lastPipelinedNanos;
  private boolean holdsTooMuch;
  private @Nullable Exchange current;

  /** The current request, while its answer waits for a slow client. */
  private volatile @Nullable Exchange stalledOne;

  private boolean started;
  private boolean handled;
  private boolean closing;
  private boolean draining;

  /** Whether the last response still waits here. The next request then waits too. */
  private boolean unread;

  private @Nullable CompletableFuture<Void> writable;
  private @Nullable Future<?> watch;
  private @Nullable ParkedAnswer parked;
  private int quietMinutes;

  /** For how long the next request may have waited before the connection could take it. */
  private long untakenNanos;

  ClientConnection(
      Channel channel,
      ConnectionMemory memory,
      LoopLag lag,
      LoopLag listenerLag,
      Flushes flushes,
      RecentRefusals refusals,
      Consumer<Exchange> handler) {
    this.flushes = flushes;
    this.refusals = refusals;
    this.lag = lag;
    untakenNanos = listenerLag.nanos(Time.nanos());
    this.channel = channel;
    timer = new ConnectionTimer(channel.eventLoop());
    this.memory = memory;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    watch = channel.eventLoop().scheduleWithFixedDelay(this::checkQuiet, 1, 1, TimeUnit.MINUTES);
  }

  private void checkQuiet() {
    quietMinutes++;
    boolean stalled =
        writable != null
            || unread
            || (current != null && !current.body().hasArrived() && isReading());
    if (stalled ? quietMinutes > STALLED_MINUTES : current == null && quietMinutes > IDLE_MINUTES) {
      channel.close();
    }
  }

  private boolean isReading() {
    return channel.config().isAutoRead();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    quietMinutes = 0;
    holdsTooMuch |= !memory.decoded(message);
    retireIfAnswered();
    if (pipelined.isEmpty() && canTake()) {
      take(message);
    } else if (pipelinedRequests >= MAX_PIPELINED_REQUESTS) {
      ReferenceCountUtil.release(message);
      channel.close();
    } else {
      if (message instanceof RequestHead) {
        pipelinedRequests++;
        lastPipelinedNanos = Time.nanos();
      }
      pipelined.add(message);
      pipelinedBytes += ConnectionMemory.bytesOf(message);
      adjustReading();
    }
  }

  /**
   * Lets the next request in once the client has the current one's answer. That one's handler may
   * wait for seconds for its turn to return.
   */
  private void retireIfAnswered() {
    Exchange exchange = current;
    if (exchange != null
        && !handled
        && !closing
        && exchange.body().hasArrived()
        && exchange.response().hasEnded()
        && !exchange.response().awaitsFlush()) {
      exchange.leaveConnection();
      retire(exchange);
    }
  }

  InetAddress peer() {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  boolean ignoresRetryAfter(long now) {
    return now - refusedNanos < TimeUnit.SECONDS.toNanos(Exchange.RETRY_AFTER_SECONDS);
  }

  /**
   * Refuses a whole request by a {@linkplain RecentRefusals precedent}, and says whether it did.
   */
  boolean refusesEarly(RequestHead request, ByteBuf body) {
    if (refusals.isEmpty() || !isIdle()) {
      return false;
    }
    long now = Time.nanos();
    long ageNanos = Math.max(untakenNanos, lag.nanos(now));
    RecentRefusals.Precedent known = refusals.of(request, body, peer(), now);
    if (known == null
        || !known.door().refusesAgain(known.refusal(), now - answeredNanos, ageNanos, now)) {
      return false;
    }
    known.count().run();
    quietMinutes = 0;
    untakenNanos = 0;
    var _ = memory.decoded(request);
    long holdNanos = known.door().refused(ignoresRetryAfter(now), ageNanos, now);
    if (holdNanos > 0) {
      unread = true;
      channel.eventLoop().schedule(() -> endHold(known), holdNanos, TimeUnit.NANOSECONDS);
    } else {
      sendRefusal(known, now);
    }
    return true;
  }

  private boolean isIdle() {
    return current == null
        && pipelined.isEmpty()
        && !unread
        && !closing
        && !isDraining()
        && unsentBytes() == 0;
  }

  private void endHold(RecentRefusals.Precedent known) {
    unread = false;
    sendRefusal(known, Time.nanos());
    takePipelined();
  }

  private void sendRefusal(RecentRefusals.Precedent known, long now) {
    byte[] bytes = known.response();
    channel.writeAndFlush(
        channel.alloc().ioBuffer(bytes.length).writeBytes(bytes), channel.voidPromise());
    refusedNanos = now;
    answeredNanos = now;
  }

  private boolean canTake() {
    return current == null ? !unread || closing : !current.body().hasArrived();
  }

  private void take(Object message) {
    if (message instanceof RequestHead request && !closing) {
      current = new Exchange(this, request, Math.max(untakenNanos, lag.nanos(Time.nanos())));
      untakenNanos = 0;
      started = false;
      handled = false;
    }
    Exchange exchange = current;
    if (exchange != null && message instanceof HttpContent content) {
      if (content.decoderResult().isFailure()) {
        closing = true;
        if (handled) {
          channel.close();
        }
        exchange.body().fail(new HindsightException(ErrorCode.BAD_REQUEST, "a malformed body"));
      } else {
        exchange.body().add(content.content(), content instanceof LastHttpContent);
      }
      if (exchange.body().hasArrived()) {
        proceed();
      }
    }
    ReferenceCountUtil.release(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    proceed();
    adjustReading();
  }

  /** What has arrived and is not yet read, and what is written and not yet sent. */
  private void chargeBuffers() {
    long bodyBytes = current == null ? 0 : current.body().waitingBytes();
    if (!memory.buffers(pipelinedBytes + bodyBytes + unsentBytes())) {
      channel.close();
    }
  }

  /** Starts the current request, or retires it once it is both read and handled. */
  private void proceed() {
    Exchange exchange = current;
    if (exchange != null && !started) {
      started = true;
      Fiber.start(channel.eventLoop(), () -> handle(exchange));
    } else if (exchange != null && handled && exchange.body().hasArrived()) {
      current = null;
      if (!pipelined.isEmpty()) {
        channel.eventLoop().execute(this::takePipelined);
      }
    }
  }

  private Exchange handle(Exchange exchange) {
    try {
      exchange.checkWellFormed();
      exchange.holdHead();
      handler.accept(exchange);
    } catch (RuntimeException | Error failure) {
      exchange.fail(HindsightException.of(failure));
    } finally {
      exchange.release();
      if (exchange.response().awaitsFlush()) {
        flushes.add(this);
      } else if (current == exchange && !handled) {
        retire(exchange);
      }
    }
    return exchange;
  }

  /** Sends the response that the current request has left to {@link Flushes}. */
  void flushResponse() {
    channel.flush();
    retire(requireNonNull(current));
  }

  private void retire(Exchange exchange) {
    watchUnread(exchange.recipient());
    handled = true;
    answeredNanos = Time.nanos();
    proceed();
    adjustReading();
  }

  private void watchUnread(Recipient recipient) {
    long bytes = unsentBytes();
    if (bytes > 0) {
      unread = true;
      quietMinutes = 0;
      Runnable read = recipient.leavesUnread(bytes);
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              _ -> {
                read.run();
                unread = false;
                channel.eventLoop().execute(this::takePipelined);
              });
    }
  }

  private long unsentBytes() {
    ChannelOutboundBuffer outbound = channel.unsafe().outboundBuffer();
    int leastBytes = parked == null ? 0 : parked.heldBytes();
    return outbound == null ? 0 : Math.max(leastBytes, outbound.totalPendingWriteBytes());
  }

  /**
   * Does as {@link #park} if a request that is answering waits for its client, and says whether.
   * For any thread.
   *
   * @param parked runs on the connection's loop then
   */
  boolean parkIfStalled(Object client, Path folder, Runnable parked) {
    Exchange waiting = stalledOne;
    if (waiting != null) {
      channel
          .eventLoop()
          .execute(
              () -> {
                if (current == waiting && !handled && !waiting.response().hasEnded()) {
                  park(client, folder);
                  parked.run();
                  wakeWriter();
                }
              });
    }
    return waiting != null;
  }

  /** Sends the rest of the current response by way of the disk. */
  void park(Object client, Path folder) {
    if (channel.isActive() && channel.pipeline().get(ParkedAnswer.class) == null) {
      parked = new ParkedAnswer(client, folder, () -> quietMinutes = 0);
      channel.pipeline().addLast(parked);
    }
  }

  /** Whether the current response goes to disk, and so does not wait for its client. */
  boolean isParking() {
    return parked != null && parked.takesMore();
  }

  void endParking() {
    if (parked != null) {
      parked.end();
    }
  }

  private void takePipelined() {
    while (!pipelined.isEmpty() && canTake()) {
      pipelinedBytes -= ConnectionMemory.bytesOf(pipelined.element());
      if (pipelined.element() instanceof RequestHead) {
        pipelinedRequests--;
        // It came no later than the last of them.
        untakenNanos = Time.nanos() - lastPipelinedNanos;
      }
      take(pipelined.remove());
    }
    proceed();
    adjustReading();
  }

  void adjustReading() {
    chargeBuffers();
    boolean wanted =
        pipelined.size() < MAX_PIPELINED_MESSAGES
            && pipelinedBytes < MAX_PIPELINED_BYTES
            && (current == null || !current.body().isFull());
    if (wanted != isReading()) {
      quietMinutes = 0;
      channel.config().setAutoRead(wanted);
    }
  }

  /** Waits to see whether the current request is followed by something that is no request. */
  boolean hasTrailingBytes() {
    long start = Time.nanos();
    do {
      Fiber.sleepNanos(STRAGGLER_NANOS);
    } while (pipelined.isEmpty() && memory.isMidLine() && Time.nanos() - start < LINE_NANOS);
    return pipelined.peek() instanceof RequestHead next ? next.fault() != null : memory.isMidLine();
  }

  /** Whether this response is the last. Requests after it are dropped. */
  boolean isClosing() {
    return closing;
  }

  /** Makes the next response the last. If no request comes for it, the connection closes. */
  void drain() {
    draining = true;
    channel.eventLoop().schedule(this::closeOnceIdle, LAST_CALL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Whether the next response should be the last. */
  boolean isDraining() {
    return draining || (holdsTooMuch && pipelined.isEmpty());
  }

  private void closeOnceIdle() {
    if (current == null && pipelined.isEmpty()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else if (channel.isActive()) {
      drain();
    }
  }

  void interrupt(HindsightException cause) {
    if (current != null) {
      current.interrupt(cause);
    }
  }

  void closeAfterResponse() {
    closing = true;
  }

  /**
   * Closes after the last response. Closing on unread input would reset it, so that is let pass.
   */
  void finish(boolean wellFormed) {
    if ((wellFormed && (current == null || current.body().hasArrived())) || !channel.isActive()) {
      channel.close();
    } else {
      ((DuplexChannel) channel).shutdownOutput();
      channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Waits until the client has taken enough of the response, or until {@link #wakeWriter}. */
  void awaitWritable(Consumer<Runnable> stalled) {
    if (!channel.isWritable() && channel.isActive() && !isParking()) {
      quietMinutes = 0;
      CompletableFuture<Void> waiting = new CompletableFuture<>();
      writable = waiting;
      Fiber.await(waiting.copy().completeOnTimeout(null, STALL_MILLIS, TimeUnit.MILLISECONDS));
      if (!waiting.isDone()) {
        if (current != null && channel.pipeline().get(ParkedAnswer.class) != null) {
          // The disk takes no more, so the client sets the pace after all.
          current.memory().linger();
        }
        stalledOne = current;
        waiting.thenRun(() -> stalledOne = null);
        stalled.accept(() -> Fiber.await(waiting));
      }
    }
  }

  void wakeWriter() {
    CompletableFuture<Void> waiting = writable;
    writable = null;
    if (waiting != null) {
      // Not from inside Netty's flush, which would hold back the fiber's next write.
      channel.eventLoop().execute(() -> waiting.complete(null));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    chargeBuffers();
    if (channel.isWritable()) {
      wakeWriter();
    }
  }

  /** Breaks off an answer that has begun. TLS would otherwise say goodbye as if it were whole. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (current != null && current.response().isCommitted() && !current.response().hasEnded()) {
      current.interrupt(new HindsightException(ErrorCode.CANCELLED, "the connection is closing"));
    }
    context.close(promise);
  }

  /** TLS has a half-close of its own, which leaves the channel open. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent) {
      channel.close();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    if (watch != null) {
      watch.cancel(false);
    }
    timer.disarmIfClear();
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
    interrupt(new HindsightException(ErrorCode.CANCELLED, "the client has gone"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException || failure instanceof DecoderException)) {
      LOG.warn("Closing the connection from {}", channel.remoteAddress(), failure);
    }
    channel.close();
  }
}
