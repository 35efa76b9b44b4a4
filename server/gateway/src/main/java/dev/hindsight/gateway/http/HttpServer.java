package dev.hindsight.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Loops;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP and hands each request to a handler. */
public final class HttpServer implements AutoCloseable {
  static final int MAX_LINE_BYTES = 1 << 20;
  static final int MAX_HEADER_BYTES = 64 << 10;

  private static final int MAX_CONNECTIONS = 50_000;

  private static final int BACKLOG = 8192;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(128 << 10, 512 << 10);

  /** A smaller buffer would take a usual request in two system calls, and its body in pieces. */
  private static final int LEAST_READ_BYTES = 2 << 10;

  private static final int MOST_READ_BYTES = 64 << 10;
  private static final Duration LAST_ACCEPT = Duration.ofMillis(100);
  private static final Duration LAST_WORDS = Duration.ofSeconds(4);

  private final EventLoopGroup loops;
  private volatile @Nullable SslContext tls;
  private final ChannelGroup connections;
  private final Map<EventExecutor, LoopLag> lags = new HashMap<>();
  private final PassiveBalancers balancers = new PassiveBalancers();
  private final Channel listener;

  /**
   * Starts to listen.
   *
   * @param handler runs in a fiber. It responds before it returns, or throws to send an error.
   */
  public HttpServer(
      InetSocketAddress address,
      EventLoopGroup loops,
      @Nullable SslContext firstTls,
      Consumer<Exchange> handler) {
    this.loops = loops;
    tls = firstTls;
    connections = new DefaultChannelGroup(loops.next(), true);
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    Map<EventExecutor, Handshakes> handshakes = new HashMap<>();
    loops.forEach(loop -> handshakes.put(loop, new Handshakes(loop, Time::nanos)));
    Map<EventExecutor, KnownHeads> heads = new HashMap<>();
    loops.forEach(loop -> heads.put(loop, new KnownHeads()));
    Map<EventExecutor, RecentRefusals> refusals = new HashMap<>();
    loops.forEach(loop -> refusals.put(loop, new RecentRefusals()));
    Map<EventExecutor, Flushes> flushes = new HashMap<>();
    loops.forEach(loop -> flushes.put(loop, new Flushes((EventLoop) loop)));
    loops.forEach(loop -> lags.put(loop, new LoopLag(loop)));
    Consumer<Exchange> noting =
        exchange -> {
          balancers.note(exchange);
          handler.accept(exchange);
        };
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(Loops.serverChannel())
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, Loops.acceptAll())
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                    LEAST_READ_BYTES, LEAST_READ_BYTES, MOST_READ_BYTES))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (connections.size() >= MAX_CONNECTIONS
                        || !ConnectionMemory.hasRoomForAnother()) {
                      channel.close();
                      return;
                    }
                    connections.add(channel);
                    SslContext secure = tls;
                    if (secure != null) {
                      channel
                          .pipeline()
                          .addLast(
                              requireNonNull(handshakes.get(channel.eventLoop())).newGate(),
                              balancers.screened(secure.newHandler(channel.alloc()), channel));
                    }
                    ConnectionMemory memory = new ConnectionMemory(channel, secure != null);
                    ClientConnection connection =
                        new ClientConnection(
                            channel,
                            memory,
                            lagOf(channel),
                            lagOf(channel.parent()),
                            requireNonNull(flushes.get(channel.eventLoop())),
                            requireNonNull(refusals.get(channel.eventLoop())),
                            noting);
                    KnownHeads known = requireNonNull(heads.get(channel.eventLoop()));
                    channel
                        .pipeline()
                        .addLast(
                            memory,
                            new RequestDecoder(limits, known, connection::refusesEarly),
                            connection);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      lags.values().forEach(LoopLag::close);
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()));
    }
    listener = bound.channel();
  }

  private LoopLag lagOf(Channel channel) {
    return requireNonNull(lags.get(channel.eventLoop()));
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public PassiveBalancers balancers() {
    return balancers;
  }

  /** New connections use this certificate. */
  public void secureWith(SslContext renewed) {
    tls = renewed;
  }

  /**
   * Takes no new connection, and waits until the others have had their answers. Requests that
   * outlast the limit fail as {@code NOT_READY}.
   */
  public void drain(Duration limit) {
    stopAccepting();
    eachConnection(ClientConnection::drain);
    if (!connections.newCloseFuture().awaitUninterruptibly(limit.toMillis())) {
      var stopping = new HindsightException(ErrorCode.NOT_READY, "the gateway is stopping");
      eachConnection(connection -> connection.interrupt(stopping));
      connections.newCloseFuture().awaitUninterruptibly(LAST_WORDS.toMillis());
    }
  }

  /**
   * Closing resets the connections that wait to be accepted, so it follows a round of accepting.
   */
  private void stopAccepting() {
    listener
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                context.close();
              }
            });
    listener.closeFuture().awaitUninterruptibly(LAST_ACCEPT.toMillis());
    listener.close().awaitUninterruptibly();
    // The last connections may still be on their way to their loops.
    loops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
  }

  private void eachConnection(Consumer<ClientConnection> action) {
    for (Channel channel : connections) {
      channel
          .eventLoop()
          .execute(
              () ->
                  Optional.ofNullable(channel.pipeline().get(ClientConnection.class))
                      .ifPresent(action));
    }
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
    lags.values().forEach(LoopLag::close);
  }
}
