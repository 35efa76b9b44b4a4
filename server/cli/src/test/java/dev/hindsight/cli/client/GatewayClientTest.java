package dev.hindsight.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class GatewayClientTest {
  private static void hangUpOnAll(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket caller = server.accept()) {
        caller.shutdownOutput();
        caller.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The caller or the test has ended.
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"502, POST, true", "504, DELETE, true", "502, GET, false"})
  void aProxysFailureIsExplained(int status, String method, boolean inDoubt) throws IOException {
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    proxy.start();
    try (GatewayClient client =
        new GatewayClient("http://127.0.0.1:" + proxy.getAddress().getPort(), null, null)) {
      var request = client.request("/data").method(method, BodyPublishers.noBody());
      String said = assertThrows(HindsightException.class, () -> client.send(request)).getMessage();
      assertTrue(said.contains("proxy") && said.contains("status " + status), said);
      assertEquals(inDoubt, said.contains("may or may not have been applied"), said);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aHandshakeThatIsCutDoesNotBlameTheAuthority() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
        GatewayClient client =
            new GatewayClient("https://127.0.0.1:" + server.getLocalPort(), null, null)) {
      Thread.startVirtualThread(() -> hangUpOnAll(server));
      String said =
          assertThrows(IOException.class, () -> client.send(client.request("/stores"))).toString();
      assertFalse(said.contains("--authority"), said);
      assertTrue(said.contains("handshake"), said);
    }
  }
}
