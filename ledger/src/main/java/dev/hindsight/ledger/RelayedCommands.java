package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Passes gateways' commands on in bunches, so that the ledger's leader handles a packet for many
 * writes instead of several for each. Thread-safe.
 */
final class RelayedCommands implements Network.Handler {
  private static final long GAP_NANOS = 8_000_000;

  private final LedgerClient ledger;
  private CompletableFuture<Boolean> departure = CompletableFuture.completedFuture(true);
  private long departureNanos = System.nanoTime() - GAP_NANOS;

  RelayedCommands(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Takes and answers a {@link Request#SUBMIT} as the leader does, but names no log entry. */
  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    if (Request.of(in) != Request.SUBMIT) {
      throw Decoder.malformed("a relay passes on only commands");
    }
    Command command = Codec.command(in);
    return nextDeparture()
        .thenCompose(_ -> ledger.submit(command))
        .handle(
            (outcome, failure) -> {
              if (failure == null) {
                return Receipt.toBytes(0, Codec.outcome(new Encoder(), outcome).toBytes());
              }
              HindsightException cause = HindsightException.of(failure);
              // The gateway may reach members that this relay cannot.
              throw cause.code() == ErrorCode.LEDGER_UNREACHABLE
                  ? new HindsightException(ErrorCode.NOT_READY, cause.getMessage())
                  : cause;
            });
  }

  private synchronized CompletableFuture<Boolean> nextDeparture() {
    if (departure.isDone()) {
      long nowNanos = System.nanoTime();
      long waitNanos = Math.max(0, departureNanos + GAP_NANOS - nowNanos);
      CompletableFuture<Boolean> next = new CompletableFuture<>();
      Timers.current().schedule(() -> next.complete(true), waitNanos, TimeUnit.NANOSECONDS);
      departure = next;
      departureNanos = nowNanos + waitNanos;
    }
    return departure;
  }
}
