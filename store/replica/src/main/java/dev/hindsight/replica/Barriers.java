package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A node's {@linkplain Command.Barrier barriers}. One is out for a store at a time, and all who ask
 * meanwhile share the next. For any thread.
 */
final class Barriers {
  private final LedgerClient ledger;

  /** For each store with a barrier out, those who wait for the next. */
  private final Map<Integer, List<CompletableFuture<Boolean>>> waiting = new HashMap<>();

  Barriers(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** Completes once a store holds all that was executed before the call, or fails. */
  CompletableFuture<Boolean> pass(int store) {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    synchronized (this) {
      List<CompletableFuture<Boolean>> next = waiting.putIfAbsent(store, new ArrayList<>());
      if (next != null) {
        next.add(passed);
        return passed;
      }
    }
    send(store, List.of(passed));
    return passed;
  }

  private void send(int store, List<CompletableFuture<Boolean>> askers) {
    ledger
        .submit(new Command.Barrier(store))
        .whenComplete(
            (outcome, failure) -> {
              List<CompletableFuture<Boolean>> next = takeWaiting(store);
              if (!next.isEmpty()) {
                send(store, next);
              }
              if (outcome instanceof Outcome.Done) {
                askers.forEach(asker -> asker.complete(true));
              } else {
                HindsightException cause =
                    new HindsightException(
                        ErrorCode.NOT_READY,
                        "its store may lack the ledger's last entries: "
                            + (failure == null ? outcome : failure));
                askers.forEach(asker -> asker.completeExceptionally(cause));
              }
            });
  }

  private synchronized List<CompletableFuture<Boolean>> takeWaiting(int store) {
    List<CompletableFuture<Boolean>> next = requireNonNull(waiting.remove(store));
    if (!next.isEmpty()) {
      waiting.put(store, new ArrayList<>());
    }
    return next;
  }
}
