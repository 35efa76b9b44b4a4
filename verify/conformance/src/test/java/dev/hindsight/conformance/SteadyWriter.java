package dev.hindsight.conformance;

import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Writes to the store drugs until it is closed, and sends each write until it is acknowledged. */
final class SteadyWriter implements AutoCloseable {
  private final CompletableFuture<List<String>> written;
  private volatile boolean done;

  SteadyWriter(Endpoint gateway) {
    written = CompletableFuture.supplyAsync(() -> write(gateway), Thread::startVirtualThread);
  }

  private List<String> write(Endpoint gateway) {
    UUID own = UUID.randomUUID();
    List<String> quads = new ArrayList<>();
    for (boolean sure = true; !sure || !done; ) {
      String triple = "<urn:uuid:%s> <urn:p> \"%d\"".formatted(own, quads.size());
      sure = gateway.update("INSERT DATA { " + triple + " }", "").status() == 200;
      if (sure) {
        quads.add(triple + " <urn:store:drugs> .");
      }
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    return quads;
  }

  /** Waits for its last write, and gives the quads of all. */
  List<String> acknowledged() {
    return written.join();
  }

  @Override
  public void close() {
    done = true;
  }
}
