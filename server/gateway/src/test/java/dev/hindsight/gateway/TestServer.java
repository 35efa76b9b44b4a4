package dev.hindsight.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.HttpServer;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An HTTP server on loopback with a handler of the test's own. */
public final class TestServer implements AutoCloseable {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final EventLoopGroup loops = Loops.create("test", 1);
  private final HttpServer server;

  public TestServer(Consumer<Exchange> handler) {
    this(null, handler);
  }

  public TestServer(@Nullable SslContext tls, Consumer<Exchange> handler) {
    server = new HttpServer(new InetSocketAddress("127.0.0.1", 0), loops, tls, handler);
  }

  public int port() {
    return server.port();
  }

  public EventLoopGroup loops() {
    return loops;
  }

  public String url() {
    return "http://127.0.0.1:" + server.port();
  }

  public HttpRequest.Builder request(String target) {
    return HttpRequest.newBuilder(URI.create(url() + target));
  }

  public HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
    return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Connects and sends some text. */
  public Socket open(String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", server.port());
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return socket;
  }

  /** Sends some text, and reads until the server closes. */
  public String talk(String text) throws IOException {
    try (Socket socket = open(text)) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @Override
  public void close() {
    server.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  public HttpServer server() {
    return server;
  }
}
