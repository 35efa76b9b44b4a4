/**
 * How a node reads the ledger and sends it commands, directly or through relays. Start at {@link
 * dev.hindsight.ledger.client.RemoteLedger}. It loads no Ratis class, and runs on its callers'
 * loops.
 */
@NullMarked
package dev.hindsight.ledger.client;

import org.jspecify.annotations.NullMarked;
