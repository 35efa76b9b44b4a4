package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.conformance.Balancer;
import dev.hindsight.conformance.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The supplied balancers' files, without their TLS, when an answer is lost on its way back. */
class BalancerFilesTest extends OnSmallCluster {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SETTINGS_FRAME = 4;

  @TempDir Path folder;

  private Balancer start(String program, int port, int gatewayPort) throws IOException {
    Balancer balancer =
        new Balancer(
            program,
            folder,
            port,
            text ->
                text.replaceAll("(?m)^ *(proxy_)?ssl_.*", "")
                    .replaceAll(" ssl( crt \\S+| verify .* sparql.example)?( alpn \\S+)?", "")
                    .replace("https://gateways", "http://gateways")
                    .replaceAll("db\\d:7070", "127.0.0.1:" + gatewayPort));
    await(() -> listens(port));
    return balancer;
  }

  private static boolean listens(int port) {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      return socket.isConnected();
    } catch (IOException _) {
      return false;
    }
  }

  /** Passes a request on. The first one's answer is lost, after another client has written. */
  private void relay(HttpExchange exchange, AtomicBoolean lost) throws IOException {
    String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    Client.Reply reply =
        (key == null ? client : client.with("Idempotency-Key", key))
            .with("Content-Type", "text/turtle")
            .send(
                exchange.getRequestMethod(),
                exchange.getRequestURI().toString(),
                exchange.getRequestBody().readAllBytes());
    if (!lost.getAndSet(true)) {
      client.update("INSERT DATA { GRAPH <urn:g> { <urn:later> <urn:p> 1 } }").ok();
      throw new IOException("the answer is lost");
    }
    exchange.sendResponseHeaders(reply.status(), -1);
    exchange.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "PUT"})
  void nginxAppliesNoWriteTwice(String method) throws IOException {
    client.update("INSERT DATA { GRAPH <urn:g> { <urn:first> <urn:p> 1 } }").ok();
    AtomicBoolean lost = new AtomicBoolean();
    HttpServer relay =
        HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", each -> relay(each, lost));
    relay.start();
    int port = TestCluster.freePorts();
    try (var _ = start("nginx", port, relay.getAddress().getPort())) {
      new Client("http://127.0.0.1:" + port, List.of()).send(method, "/data?graph=urn:g");
      assertEquals(List.of("later,p,1,g"), client.quads());
    } finally {
      relay.stop(0);
    }
  }

  @Test
  void haproxySpeaksNoHttp2InWhichABrokenAnswerCouldLookWhole() throws IOException {
    int port = TestCluster.freePorts();
    try (var _ = start("haproxy", port, URI.create(client.url()).getPort());
        Socket socket = new Socket(LOOPBACK, port)) {
      socket
          .getOutputStream()
          .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII));
      byte[] head = socket.getInputStream().readNBytes(4);
      assertNotEquals(SETTINGS_FRAME, head.length < 4 ? -1 : head[3]);
    }
  }
}
