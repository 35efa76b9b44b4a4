package dev.hindsight.gateway.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.query.Served;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends some queries round and round to a {@link ReplayTarget}, and drops those that fail. It uses
 * the libraries that the gateway does, so that little is compiled for its own sake.
 */
final class ReplayClients implements AutoCloseable {
  /** So many begin with a prologue, so that the parser does not run only in the first round. */
  private static final int ONE_REWORDED_IN = 7;

  /** After so many requests the prologue changes, and its texts are new to the parser again. */
  private static final int REQUESTS_PER_WORDING = 4096;

  /** A connection is closed after so many, so that accepting and handshakes are compiled too. */
  private static final int REQUESTS_PER_CONNECTION = 100;

  private static final int TIMEOUT_SECONDS = 1;

  /** A cold loop on a busy machine takes only a few at once, and would mostly be refusing. */
  private static final long REFUSED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The stores serve other gateways' clients meanwhile, so they get at most 500 replays a second.
   */
  private static final long NANOS_PER_STORE_QUERY = TimeUnit.MILLISECONDS.toNanos(2);

  private static final Set<String> FROM_STORES =
      Set.of(Served.STORES.label(), Served.MIXED.label());
  private static final int OK = 200;
  private static final int REFUSED = 429;
  private static final int BROKEN = 0;

  /** A query, its usual request, and whether that has failed once. */
  private record Line(SampledQuery query, byte[] request, boolean failed) {}

  private final EventLoopGroup loop = Loops.create("replay", 1);
  private final ReplayTarget target;
  private final AtomicLong answered;
  private final long storePauseNanos;
  private final CompletableFuture<?> ended;

  // The loop's own.
  private final Queue<Line> lines = new ArrayDeque<>();
  private long sent;

  private volatile boolean closed;

  /** Starts to send, from so many clients at once, and counts the queries that succeed. */
  ReplayClients(ReplayTarget target, List<SampledQuery> queries, int clients, AtomicLong answered) {
    this.answered = answered;
    this.target = target;
    storePauseNanos = clients * NANOS_PER_STORE_QUERY;
    queries.forEach(query -> lines.add(new Line(query, request(query, ""), false)));
    ended =
        CompletableFuture.allOf(
            IntStream.range(0, clients)
                .mapToObj(_ -> Fiber.start(loop.next(), this::sendInTurn))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Whether no query is left that succeeds. */
  boolean hasEnded() {
    return ended.isDone();
  }

  private byte[] request(SampledQuery query, String prologue) {
    String form = query.form(prologue) + "&timeout=" + TIMEOUT_SECONDS;
    return String.join(
            "\r\n",
            "POST /sparql HTTP/1.1",
            "Host: localhost",
            "Accept: " + query.accept().replaceAll("[^ -~]", ""),
            ReplayTarget.SECRET + ": " + target.secret(),
            "Content-Type: " + Exchange.FORM,
            "Content-Length: " + form.length(),
            "",
            form)
        .getBytes(ISO_8859_1);
  }

  private boolean sendInTurn() {
    while (!closed && !lines.isEmpty()) {
      Connection connection = new Connection();
      Channel channel = connection.open();
      for (int i = 0; i < REQUESTS_PER_CONNECTION && channel.isActive() && !closed; i++) {
        Line line = lines.poll();
        if (line != null) {
          send(line, connection, channel);
        }
      }
      if (!channel.isActive()) {
        Fiber.sleepNanos(REFUSED_PAUSE_NANOS);
      }
      channel.close();
    }
    return true;
  }

  /** Cold code may make a query too slow once. */
  private void send(Line line, Connection connection, Channel channel) {
    byte[] request =
        ++sent % ONE_REWORDED_IN == 0
            ? request(
                line.query, "PREFIX replay" + sent / REQUESTS_PER_WORDING + ": <urn:x-replay:>\n")
            : line.request;
    switch (connection.ask(channel, request)) {
      case OK -> {
        answered.incrementAndGet();
        lines.add(line);
        if (connection.askedStores) {
          Fiber.sleepNanos(storePauseNanos);
        }
      }
      case REFUSED -> {
        lines.add(line);
        Fiber.sleepNanos(REFUSED_PAUSE_NANOS);
      }
      default -> {
        if (!line.failed) {
          lines.add(new Line(line.query, line.request, true));
        }
      }
    }
  }

  /** Its connections close, which stops the queries that are running. */
  @Override
  public void close() {
    closed = true;
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** One connection. Its methods wait, in a fiber. */
  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable CompletableFuture<Integer> response;
    private int status;
    private boolean askedStores;

    Channel open() {
      CompletableFuture<Channel> connected = new CompletableFuture<>();
      new Bootstrap()
          .group(loop)
          .channel(Loops.socketChannel())
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel opened) {
                  SslContext tls = target.clientTls();
                  if (tls != null) {
                    opened.pipeline().addLast(tls.newHandler(opened.alloc()));
                  }
                  opened.pipeline().addLast(new HttpResponseDecoder(), Connection.this);
                }
              })
          .connect(target.address())
          .addListener((ChannelFutureListener) attempt -> connected.complete(attempt.channel()));
      return Fiber.await(connected);
    }

    int ask(Channel channel, byte[] request) {
      CompletableFuture<Integer> awaited = new CompletableFuture<>();
      response = awaited;
      channel.writeAndFlush(Unpooled.wrappedBuffer(request));
      return Fiber.await(awaited);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse head) {
        status = head.status().code();
        askedStores = FROM_STORES.contains(head.headers().get(Answer.SERVED, ""));
      }
      if (part instanceof LastHttpContent) {
        end(status);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end(BROKEN);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void end(int outcome) {
      if (response != null) {
        response.complete(outcome);
      }
    }
  }
}
