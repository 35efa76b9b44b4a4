/**
 * Nodes that are clients of the ledger on behalf of many others. Start at {@link
 * dev.hindsight.ledger.relay.Relay}.
 */
@NullMarked
package dev.hindsight.ledger.relay;

import org.jspecify.annotations.NullMarked;
