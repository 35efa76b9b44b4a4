package dev.hindsight.conformance.http;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Passes requests on until a chosen one, and nothing after it, as if their sender had died. */
final class BreakingProxy implements AutoCloseable {
  final CompletableFuture<Void> broken = new CompletableFuture<>();
  private final ByteRelay relay;
  private volatile boolean chosen;

  /**
   * @param last tells that request by its first bytes
   * @param delivered whether the gateway still gets it, so that only the answer is lost
   */
  BreakingProxy(Client gateway, Predicate<String> last, boolean delivered) throws IOException {
    relay =
        new ByteRelay(
            gateway,
            bytes -> {
              if ((bytes.startsWith("GET /") || bytes.startsWith("POST /")) && last.test(bytes)) {
                chosen = true;
              }
              if (chosen
                  && (!delivered
                      || (bytes.startsWith("HTTP/1.1 ") && !bytes.startsWith("HTTP/1.1 100")))) {
                broken.complete(null);
              }
              return !broken.isDone();
            });
  }

  Client client() {
    return new Client(relay.url(), List.of());
  }

  @Override
  public void close() throws IOException {
    relay.close();
  }
}
