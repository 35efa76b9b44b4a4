package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.ledger.LedgerClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One simulated process's way to the ledger. */
abstract class SimulatedClient implements LedgerClient {
  static final String LEDGER = "ledger";

  final Simulator.Host host;
  Catalog latest;
  private final Simulator simulator;

  SimulatedClient(Simulator simulator, Simulator.Host host) {
    this.simulator = simulator;
    this.host = host;
  }

  final <T> CompletableFuture<T> lookUp(
      long timeoutMillis, Supplier<CompletableFuture<T>> handler) {
    return simulator.call(
        host, LEDGER, "look-up", timeoutMillis, ErrorCode.LEDGER_UNREACHABLE, handler);
  }

  final <T> CompletableFuture<T> send(
      Object command, long timeoutMillis, Supplier<CompletableFuture<T>> handler) {
    return simulator.call(
        host, LEDGER, command, timeoutMillis, ErrorCode.WRITE_OUTCOME_UNKNOWN, handler);
  }

  @Override
  public final Catalog latest() {
    return latest;
  }

  @Override
  public final CompletableFuture<byte[]> keys(long version) {
    throw new UnsupportedOperationException("only backups ask");
  }

  @Override
  public final void close() {}
}
