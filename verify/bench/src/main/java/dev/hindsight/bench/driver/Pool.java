package dev.hindsight.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's connections. A {@link Balancer} gives them requests; a request that finds none
 * free waits, and its latency runs on. A lost connection is opened again.
 */
final class Pool {
  private static final int SWEEP_MILLIS = 200;
  private static final int RECONNECT_MILLIS = 100;
  private static final int MOST_WAITING = 500_000;

  private final EventLoop loop;
  private final Class<? extends Channel> channelType;
  private final long timeoutNanos;
  private final long resendNanos;
  private final Set<Connection> open = new HashSet<>();
  private final Balancer<Connection> free;
  private final Deque<Call> waiting = new ArrayDeque<>();
  private byte[] scratch = new byte[1 << 16];

  Pool(
      EventLoop loop,
      Class<? extends Channel> channelType,
      Driver.Options options,
      Balancer<Connection> free) {
    this.loop = loop;
    this.channelType = channelType;
    this.free = free;
    this.timeoutNanos = options.timeout().toNanos();
    this.resendNanos = options.resendAfter().toNanos();
    loop.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  EventLoop loop() {
    return loop;
  }

  /** Runs the task on the loop, at a time of {@link RealTime#nanos}. */
  void at(long nanos, Runnable task) {
    loop.schedule(task, nanos - RealTime.nanos(), TimeUnit.NANOSECONDS);
  }

  /** Opens one more connection. Any thread may call this. */
  ChannelFuture connect(Connection.Frame frame) {
    return connect(frame, false);
  }

  private ChannelFuture connect(Connection.Frame frame, boolean wasDown) {
    Endpoint endpoint = frame.endpoint();
    return new Bootstrap()
        .group(loop)
        .channel(channelType)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 10_000)
        // Most answers then take one read.
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(1 << 16, 1 << 16, 1 << 18))
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                SslContext tls = endpoint.tls();
                if (tls != null) {
                  channel
                      .pipeline()
                      .addLast(tls.newHandler(channel.alloc(), endpoint.host(), endpoint.port()));
                }
                var config =
                    new HttpDecoderConfig().setMaxChunkSize(1 << 20).setValidateHeaders(false);
                channel
                    .pipeline()
                    .addLast(
                        new HttpResponseDecoder(config), new Connection(Pool.this, frame, wasDown));
              }
            })
        .connect(endpoint.host(), endpoint.port())
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                reconnect(frame, 10 * RECONNECT_MILLIS, true);
              }
            });
  }

  void submit(Call call) {
    for (Connection connection = free.poll(); connection != null; connection = free.poll()) {
      if (connection.isOpen()) {
        connection.send(call);
        return;
      }
    }
    if (waiting.size() < MOST_WAITING) {
      waiting.add(call);
    } else {
      call.failed("no free connection");
    }
  }

  /** Whether a request that has had no response may be sent again. An update may have applied. */
  boolean mayResend(Call call) {
    return resendNanos > 0 && !call.isUpdate() && RealTime.nanos() - call.due() < timeoutNanos;
  }

  void opened(Connection connection) {
    open.add(connection);
  }

  /** Hears that a connection has so many more requests in hand. */
  void count(Connection connection, int more) {
    free.count(connection.endpoint(), more);
  }

  void released(Connection connection) {
    Call next = connection.isOpen() ? waiting.poll() : null;
    if (next == null) {
      free.add(connection.endpoint(), connection);
    } else {
      connection.send(next);
    }
  }

  void closed(Connection connection, Connection.Frame frame) {
    open.remove(connection);
    free.remove(connection.endpoint(), connection);
    reconnect(frame, free.isEmpty() && !waiting.isEmpty() ? 1 : RECONNECT_MILLIS, false);
  }

  /** A buffer of at least that size, valid until the next call. */
  byte[] scratch(int size) {
    if (scratch.length < size) {
      scratch = new byte[size + size / 4];
    }
    return scratch;
  }

  private void reconnect(Connection.Frame frame, int delayMillis, boolean wasDown) {
    if (!loop.isShuttingDown()) {
      loop.schedule(() -> connect(frame, wasDown), delayMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void sweep() {
    long dueBefore = RealTime.nanos() - timeoutNanos;
    while (!waiting.isEmpty() && waiting.element().due() - dueBefore < 0) {
      waiting.remove().failed("no free connection in time");
    }
    List.copyOf(open)
        .forEach(connection -> connection.expire(dueBefore, RealTime.nanos() - resendNanos));
  }
}
