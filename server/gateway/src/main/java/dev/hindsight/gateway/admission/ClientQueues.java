package dev.hindsight.gateway.admission;

import dev.hindsight.wire.ClientShare;

/**
 * One client on one event loop. Its queries and its writes take their turns apart, so neither waits
 * behind the other, or is refused for it.
 */
record ClientQueues(Client client, ClientShare queries, ClientShare writes) {
  ClientQueues(Client client) {
    this(client, new ClientShare(client), new ClientShare(client));
  }
}
