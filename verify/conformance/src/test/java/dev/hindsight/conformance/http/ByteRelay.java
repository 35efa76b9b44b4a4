package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.function.Predicate;

/** Copies the bytes between a gateway and its clients. */
final class ByteRelay implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Predicate<String> passes;

  /** What it tells the sender before it hangs up. */
  volatile String farewell = "";

  /** It asks about each piece that it has read from either side, and hangs up at a no. */
  ByteRelay(Client gateway, Predicate<String> passes) throws IOException {
    this.passes = passes;
    int port = URI.create(gateway.url()).getPort();
    Thread.startVirtualThread(() -> serve(port));
  }

  private void serve(int port) {
    try {
      while (true) {
        Socket client = server.accept();
        Socket gateway = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> copy(client, gateway));
        Thread.startVirtualThread(() -> copy(gateway, client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[8192];
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        if (!passes.test(new String(buffer, 0, count, ISO_8859_1))) {
          from.getOutputStream().write(farewell.getBytes(ISO_8859_1));
          return;
        }
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // Either side has hung up.
    }
  }

  String url() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {

    server.close();
  }
}
