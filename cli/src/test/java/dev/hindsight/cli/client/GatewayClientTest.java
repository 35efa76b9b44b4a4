package dev.hindsight.cli.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
