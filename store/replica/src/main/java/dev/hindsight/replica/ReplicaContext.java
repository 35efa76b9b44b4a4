package dev.hindsight.replica;

import dev.hindsight.core.Clock;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.wire.Network;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The other nodes, the node's keeper and time, as a replica sees them. One serves a whole node.
 *
 * @param notes see {@link dev.hindsight.ledger.keeper.Keeper#metadata}
 */
record ReplicaContext(
    Network network,
    LedgerClient ledger,
    Clock timers,
    Supplier<@Nullable KeeperMetadata> notes,
    Barriers barriers) {
  ReplicaContext(
      Network network,
      LedgerClient ledger,
      Clock timers,
      Supplier<@Nullable KeeperMetadata> notes) {
    this(network, ledger, timers, notes, new Barriers(ledger));
  }
}
