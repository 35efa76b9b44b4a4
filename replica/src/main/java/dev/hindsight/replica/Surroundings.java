package dev.hindsight.replica;

import dev.hindsight.commit.protocol.Timers;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;

/** The other nodes and time, as a replica sees them. */
record Surroundings(Network network, LedgerClient ledger, Timers timers) {}
