package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;

/** Passes on all requests but the first of one kind, like a balancer with a hung gateway. */
final class HoldingProxy implements AutoCloseable {
  final CompletableFuture<Void> held = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final String start;

  /** The request to hold is known by the start of its first line. */
  HoldingProxy(Client gateway, String start) throws IOException {
    this.start = start;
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
        if (new String(buffer, 0, count, ISO_8859_1).startsWith(start) && held.complete(null)) {
          released.join();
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

  void release() {
    released.complete(null);
  }

  @Override
  public void close() throws IOException {
    release();
    server.close();
  }
}
