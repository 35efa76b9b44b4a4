package dev.hindsight.gateway.admission;

import dev.hindsight.wire.Share;

/**
 * One client on one event loop. Its queries and its writes take their turns apart, so neither waits
 * behind the other, or is refused for it.
 */
record Seat(Client client, Share queries, Share writes) {
  Seat(Client client) {
    this(client, new Share(client), new Share(client));
  }
}
