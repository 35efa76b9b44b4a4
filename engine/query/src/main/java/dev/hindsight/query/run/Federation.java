package dev.hindsight.query.run;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.prune.KeyFilters;
import dev.hindsight.wire.Network;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What all runs of one gateway share.
 *
 * @param layouts gives the layout as it is now, or nothing. It does not fail
 * @param memory the runs' share of the gateway's
 * @param scratch a folder for temporary files
 */
record Federation(
    Network network,
    Endpoints endpoints,
    QueryEngine.Limits limits,
    ReplicaSelector selector,
    Supplier<CompletableFuture<Optional<Layout>>> layouts,
    KeyFilters filters,
    MemoryAccount memory,
    Path scratch) {
  /** About what an entry costs once it has been sent, and asked about in the next step. */
  static final double ENTRY_MICROS = 1.5;

  /** The index entries that delay a query by as much as one round trip to the stores. */
  long entriesPerRound() {
    long nanos = Math.max(limits.leastRoundNanos(), selector.view().roundTripNanos());
    return (long) (nanos / (1000 * ENTRY_MICROS));
  }
}
