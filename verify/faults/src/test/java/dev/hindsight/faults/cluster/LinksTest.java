package dev.hindsight.faults.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import org.junit.jupiter.api.Test;

class LinksTest {
  @Test
  void aOneWayPartitionHoldsOneDirectionUntilItIsLifted() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (Links links = new Links();
        ServerSocket server = new ServerSocket(0, 1, loopback)) {
      int port = URI.create("tcp://" + links.open("a", "b", server.getLocalPort())).getPort();
      Links.Rule mute = Links.Rule.block((from, _) -> from.equals("a"));
      links.add(mute);
      try (Socket a = new Socket(loopback, port);
          Socket b = server.accept()) {
        a.getOutputStream().write(1);
        b.getOutputStream().write(2);
        assertEquals(2, a.getInputStream().read());
        b.setSoTimeout(100);
        assertThrows(SocketTimeoutException.class, () -> b.getInputStream().read());

        links.remove(mute);
        b.setSoTimeout(0);
        assertEquals(1, b.getInputStream().read());
      }
    }
  }
}
