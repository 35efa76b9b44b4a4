package dev.hindsight.gateway.changes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A page of changes that a replica has been asked for. Its size is known only when it arrives, so
 * it is booked at that moment, whatever its request is waiting for. If there is no room, it is
 * dropped, and asked for again once there is. For the request's event loop.
 */
final class PendingPage implements AutoCloseable {
  /** A reply is copied once as it is decoded. */
  private static final long COPIES = 2;

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Answers that wait for each other's memory must not do so for ever. */
  private static final int MOST_PAUSES = 1_200;

  private final Exchange exchange;
  private final Supplier<CompletableFuture<byte[]>> replicas;
  private final MemoryAccount.Holding memory;
  private CompletableFuture<Void> arrival;
  private byte @Nullable [] reply;
  private long neededBytes;
  private boolean closed;

  PendingPage(Exchange exchange, Supplier<CompletableFuture<byte[]>> replicas) {
    this.exchange = exchange;
    this.replicas = replicas;
    memory = exchange.memory().open();
    arrival = replicas.get().thenAccept(this::admit);
  }

  private void admit(byte[] arrived) {
    neededBytes = COPIES * arrived.length;
    if (!closed && memory.tryResize(neededBytes)) {
      reply = arrived;
    }
  }

  /** Gives the reply, once. It stays booked until this is closed. */
  byte[] await() {
    for (exchange.await(arrival); reply == null; exchange.await(arrival)) {
      awaitRoom();
      arrival = replicas.get().thenAccept(this::admit);
    }
    byte[] taken = requireNonNull(reply);
    reply = null;
    return taken;
  }

  /** An answer that has not begun is refused, or starts again. One that has can only wait. */
  private void awaitRoom() {
    for (int pauses = 0;
        pauses < MOST_PAUSES && exchange.response().isCommitted() && !memory.tryResize(neededBytes);
        pauses++) {
      Fiber.sleepNanos(PAUSE_NANOS);
      exchange.check();
    }
    memory.resize(neededBytes);
  }

  @Override
  public void close() {
    closed = true;
    reply = null;
    memory.close();
  }
}
