package dev.hindsight.conformance.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Passes on all requests but the first of one kind, like a balancer with a hung gateway. */
final class HoldingProxy implements AutoCloseable {
  final CompletableFuture<Void> held = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final ByteRelay relay;

  /** The request to hold is known by the start of its first line. */
  HoldingProxy(Client gateway, String start) throws IOException {
    relay =
        new ByteRelay(
            gateway,
            bytes -> {
              if (bytes.startsWith(start) && held.complete(null)) {
                released.join();
              }
              return true;
            });
  }

  String url() {
    return relay.url();
  }

  void release() {
    released.complete(null);
  }

  @Override
  public void close() throws IOException {
    release();
    relay.close();
  }
}
