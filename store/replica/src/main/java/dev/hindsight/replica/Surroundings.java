package dev.hindsight.replica;

import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.Timers;

/** The other nodes and time, as a replica sees them. */
record Surroundings(Network network, LedgerClient ledger, Timers timers) {}
