package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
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
                  client
                      .givingUpAfter(Duration.ofSeconds(1))
                      .send(client.request("/changes"))
                      .body()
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

  @Test
  void aSlowPathGetsMoreTimeUntilItHasAnswered() throws IOException {
    SilenceLimit limit = new SilenceLimit(Duration.ofSeconds(1));
    for (int seconds : new int[] {3, 9}) {
      assertTrue(limit.passed("/load").getMessage().contains("/load"));
      limit.watch("/standby", InputStream.nullInputStream()).readAllBytes();
      assertEquals(Duration.ofSeconds(seconds), limit.of("/load", 0));
    }
    limit.watch("/load", InputStream.nullInputStream()).readAllBytes();
    assertEquals(Duration.ofSeconds(1), limit.of("/load", 0));
    assertTrue(limit.of("/load", 1L << 30).toHours() > 1);
  }
}
