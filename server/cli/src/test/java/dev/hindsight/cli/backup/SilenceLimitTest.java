package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.cli.client.GatewayClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SilenceLimitTest {
  @Test
  @Timeout(60)
  void aBodyThatStopsComingFails() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        GatewayClient client =
            new GatewayClient("http://127.0.0.1:" + server.getLocalPort(), null, null)) {
      FutureTask<byte[]> reading =
          new FutureTask<>(
              () ->
                  new SilenceLimit(
                          client.send(client.request("/changes")).body(), Duration.ofMillis(200))
                      .readAllBytes());
      Thread.ofPlatform().daemon().start(reading);
      try (Socket socket = server.accept()) {
        assertEquals('G', socket.getInputStream().read());
        socket
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nTX".getBytes(UTF_8));
        assertInstanceOf(
            IOException.class, assertThrows(ExecutionException.class, reading::get).getCause());
      }
    }
  }
}
