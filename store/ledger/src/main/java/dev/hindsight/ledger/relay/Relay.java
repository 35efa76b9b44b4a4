package dev.hindsight.ledger.relay;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.client.CatalogCopy;
import dev.hindsight.ledger.client.LookUp;
import dev.hindsight.ledger.client.Relays;
import dev.hindsight.ledger.client.Snapshots;
import dev.hindsight.ledger.protocol.Introduction;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.News;
import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Stands between the ledger's members and the other nodes, so that the members serve a few clients
 * instead of hundreds. It keeps nothing on disk, and answers each read from a round that began
 * after it arrived. It also answers look-ups, and passes commands on.
 */
public final class Relay {
  private static final int MOST_READERS_KNOWN = 10_000;

  /** The version up to which each reader was last sent the news. */
  private final Map<Long, Long> sentThrough = new ConcurrentHashMap<>();

  private final CatalogCopy copy = new CatalogCopy();

  private final Pacer pacer = Pacer.ofRelay();
  private final Map<LookUp, CompletableFuture<byte[]>> passedOn = new ConcurrentHashMap<>();
  private final MemberCalls quickestFirst;
  private final Relays above;
  private final Snapshots snapshots;

  private Relay(Network network, MemberCalls readers, Relays above) {
    this.above = above;
    quickestFirst = new MemberCalls(network, readers.names());
    snapshots = new Snapshots(readers, copy, above, Pacer.newReaderId(true));
  }

  /** Serves until the network is closed. It sends nothing until it is asked. */
  public static void start(Network network, List<String> members, RelayTree tree) {
    MemberCalls readers = new MemberCalls(network, members);
    Relays above =
        new Relays(network, new Scheduler.Loop(LoopTimers.current()), tree.above(network.self()));
    network.serve(Service.RELAY, new Relay(network, readers, above)::handle);
    network.serve(
        Service.RELAYED_COMMAND, new RelayedCommands(network, readers, above, tree.upper().size()));
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    return switch (kind) {
      case READ -> read(in.fixed(), in.signed(), in.bool(), in.fixed());
      case COMMITS ->
          passOn(
              new LookUp.OfCommits(in.natural(), in.signed(), in.signed(), in.number()),
              Relay::commits);
      case LAYOUT -> passOn(new LookUp.OfLayout(in.signed(), in.number()), Relay::layout);
      case STATUS -> CompletableFuture.completedFuture(new byte[0]);
      default -> throw Decoder.malformed("a relay takes no request of kind " + kind);
    };
  }

  /**
   * Gives a pace, the news up to a snapshot, and its whole catalog if the news has a gap.
   *
   * @param overlaps whether the reader awaits an earlier reply, whose news is then not sent twice.
   *     If that reply is lost, the reader sees the gap and asks again.
   */
  private CompletableFuture<byte[]> read(
      long reader, long itsVersion, boolean overlaps, long itsEra) {
    if (sentThrough.size() > MOST_READERS_KNOWN) {
      sentThrough.clear();
    }
    long paceNanos = pacer.paceNanos(reader);
    return snapshots
        .take()
        .thenCompose(
            catalog -> {
              Long sent = sentThrough.put(reader, catalog.version());
              long readerVersion =
                  overlaps && sent != null ? Math.max(itsVersion, sent) : itsVersion;
              News news = copy.after(readerVersion).through(catalog.version());
              Encoder reply = new Encoder().number(paceNanos);
              boolean kin = Introduction.write(catalog, itsEra, reply);
              news.encode(reply);
              if (kin && news.base() <= readerVersion) {
                return CompletableFuture.completedFuture(reply.toBytes());
              }
              return CompletableFuture.supplyAsync(
                  () -> {
                    catalog.encode(reply);
                    return reply.toBytes();
                  });
            });
  }

  /**
   * Equal look-ups share one request, so all nodes that wait for a new layout cost the same as one.
   */
  private CompletableFuture<byte[]> passOn(LookUp lookUp, Function<Decoder, byte[]> reader) {
    CompletableFuture<byte[]> own = new CompletableFuture<>();
    CompletableFuture<byte[]> open = passedOn.putIfAbsent(lookUp, own);
    if (open != null) {
      return open;
    }
    lookUp
        .ask(above, quickestFirst, reader)
        .whenComplete(
            (reply, failure) -> {
              passedOn.remove(lookUp);
              if (failure == null) {
                own.complete(reply);
              } else {
                own.completeExceptionally(failure);
              }
            });
    return own;
  }

  private static byte[] commits(Decoder reply) {
    return Codec.commits(new Encoder(), Codec.commits(reply)).toBytes();
  }

  private static byte[] layout(Decoder reply) {
    Encoder out = new Encoder();
    Layout.decode(reply).encode(out);
    return out.toBytes();
  }
}
