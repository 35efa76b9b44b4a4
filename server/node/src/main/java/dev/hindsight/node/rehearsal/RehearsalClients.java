package dev.hindsight.node.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients that send a {@link RehearsalQueries} to a gateway whose stores are {@link #STORES}. They
 * use the libraries that the gateway does, so that little is compiled for their own sake.
 */
public final class RehearsalClients implements AutoCloseable {
  public static final List<String> STORES = RehearsalData.STORES;

  private static final int CLIENTS = 6;

  private final EventLoopGroup loop;
  private final URI gateway;
  private final String token;
  private final SslContext tls;
  private final AtomicLong answered = new AtomicLong();

  public RehearsalClients(URI gateway, Path authority, String token) throws IOException {
    this.gateway = gateway;
    this.token = token;
    tls = SslContextBuilder.forClient().trustManager(authority.toFile()).build();
    loop = Loops.create("rehearsal", 1);
  }

  /** Loads the data and sends so many requests. The result fails with the first that does. */
  public CompletableFuture<?> perform(long requests) {
    return Fiber.start(
        loop.next(),
        () -> {
          Client first = new Client();
          STORES.forEach(store -> first.send(RehearsalQueries.load(store)));
          RehearsalQueries script = new RehearsalQueries();
          CompletableFuture<?>[] clients =
              IntStream.range(0, CLIENTS)
                  .mapToObj(
                      _ -> Fiber.start(loop.next(), () -> new Client().follow(script, requests)))
                  .toArray(CompletableFuture<?>[]::new);
          return Fiber.await(CompletableFuture.anyOf(clients));
        });
  }

  /** The requests that have succeeded so far. */
  public long answered() {
    return answered.get();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** One connection. Its methods wait, in a fiber. */
  private final class Client extends SimpleChannelInboundHandler<HttpObject> {
    private CompletableFuture<Integer> response = new CompletableFuture<>();
    private @Nullable Channel channel;
    private int status;

    long follow(RehearsalQueries script, long requests) {
      while (answered.get() < requests) {
        send(script.next());
      }
      return requests;
    }

    void send(RehearsalQueries.Line line) {
      byte[] body = line.body().getBytes(UTF_8);
      String head =
          String.join(
              "\r\n",
              "POST " + line.target() + " HTTP/1.1",
              "Host: " + gateway.getAuthority(),
              "Accept: application/sparql-results+json",
              "Authorization: Bearer " + token,
              "Content-Type: " + line.type(),
              "Content-Length: " + body.length,
              "\r\n");
      channel = channel != null ? channel : connect();
      response = new CompletableFuture<>();
      channel
          .writeAndFlush(Unpooled.wrappedBuffer(head.getBytes(UTF_8), body))
          .addListener(sent -> failIf(sent.cause()));
      int code = Fiber.await(response);
      if (code == 200) {
        answered.incrementAndGet();
      } else if (code != 429) {
        throw new IllegalStateException("%d for %.300s".formatted(code, line.body()));
      }
    }

    private Channel connect() {
      CompletableFuture<Channel> connected = new CompletableFuture<>();
      new Bootstrap()
          .group(loop)
          .channel(Loops.socketChannel())
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel opened) {
                  opened
                      .pipeline()
                      .addLast(
                          tls.newHandler(opened.alloc(), gateway.getHost(), gateway.getPort()),
                          new HttpResponseDecoder(),
                          Client.this);
                }
              })
          .connect(gateway.getHost(), gateway.getPort())
          .addListener((ChannelFutureListener) attempt -> connected.complete(attempt.channel()));
      return Fiber.await(connected);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse head) {
        status = head.status().code();
      }
      if (part instanceof LastHttpContent) {
        response.complete(status);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failIf(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failIf(cause);
    }

    private void failIf(@Nullable Throwable cause) {
      if (cause != null) {
        response.completeExceptionally(cause);
      }
    }
  }
}
