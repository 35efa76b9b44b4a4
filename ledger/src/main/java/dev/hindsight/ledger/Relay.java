package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes snapshots for gateways, so that the ledger serves a few readers instead of hundreds. It
 * keeps nothing on disk, and answers each request from a round that began after it arrived. It also
 * passes their commands on.
 */
public final class Relay {
  private final CatalogCopy copy = new CatalogCopy();
  private final Pacer pacer = new Pacer();
  private final Snapshots snapshots;

  private Relay(Network network, Members members) {
    snapshots =
        new Snapshots(members, copy, new Relays(network, List.of()), Pacer.newReaderId(true));
  }

  /**
   * Serves until the network is closed. It sends nothing until it is asked.
   *
   * @param relayCount how many relays share the leader's time
   */
  public static void start(Network network, List<String> members, int relayCount) {
    Members readers = new Members(network, members);
    network.serve(Service.RELAY, new Relay(network, readers)::read);
    network.serve(Service.RELAYED_COMMAND, new RelayedCommands(network, readers, relayCount));
  }

  /** From a reader's id and version, gives a pace and the news up to a snapshot's version. */
  private CompletableFuture<byte[]> read(byte[] request) {
    Decoder in = new Decoder(request);
    long paceNanos = pacer.paceNanos(in.fixed());
    long readerVersion = in.number();
    return snapshots
        .take()
        .thenApply(
            catalog ->
                copy.after(readerVersion)
                    .through(catalog.version())
                    .encode(new Encoder().number(paceNanos))
                    .toBytes());
  }
}
