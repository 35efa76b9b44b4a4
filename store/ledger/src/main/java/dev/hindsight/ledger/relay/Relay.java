package dev.hindsight.ledger.relay;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.client.FollowedCatalog;
import dev.hindsight.ledger.client.LookUp;
import dev.hindsight.ledger.client.Relays;
import dev.hindsight.ledger.client.Snapshots;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.FeedService;
import dev.hindsight.ledger.protocol.HeldVersions;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Stands between the ledger's members and the other nodes, so that the members serve a few clients
 * instead of hundreds. It keeps nothing on disk, and answers each read from a round that began
 * after it arrived. It also answers look-ups, and passes commands on.
 */
public final class Relay {
  private final Feed feed = Feed.forReplay();
  private final FollowedCatalog followed = new FollowedCatalog(feed);
  private final RecentLinks links = new RecentLinks();
  private final Pacer pacer;
  private final Map<LookUp, CompletableFuture<byte[]>> passedOn = new ConcurrentHashMap<>();
  private final SharedAnswer<Boolean> syncs = new SharedAnswer<>();
  private final AtomicBoolean confirming = new AtomicBoolean();
  private final AtomicLong pushedFor = new AtomicLong();
  private final MemberCalls quickestFirst;
  private final Snapshots snapshots;
  private final FeedService parent;

  private Relay(Network network, MemberCalls readers) {
    Scheduler home = new Scheduler.Loop(LoopTimers.current());
    pacer = new Pacer(home::nanos, Runtime.getRuntime().availableProcessors());
    quickestFirst = new MemberCalls(network, readers.names());
    snapshots =
        new Snapshots(
            readers, followed, new Relays(network, home, List.of()), Pacer.newReaderId(true));
    parent = new FeedService(feed, new Confirmed(), home, ForkJoinPool.commonPool());
    followed.listen(links);
    snapshots.onFed(this::confirm);
  }

  /**
   * Serves until the network is closed. It sends nothing until it is asked.
   *
   * @param count how many relays the cluster has
   */
  public static void start(Network network, List<String> members, int count) {
    MemberCalls readers = new MemberCalls(network, members);
    network.serve(Service.RELAY, new Relay(network, readers)::handle);
    network.serve(Service.RELAYED_COMMAND, new RelayedCommands(network, readers, count));
  }

  /** Readers hear only what a majority knows, so they can use any of it without telling members. */
  private final class Confirmed implements FeedService.Source {
    @Override
    public Catalog catalog() {
      Catalog catalog = snapshots.returned();
      if (catalog == null) {
        throw new HindsightException(
            ErrorCode.NOT_READY, quickestFirst.self() + " has yet to hear the ledger");
      }
      return catalog;
    }

    @Override
    public long through(Catalog catalog) {
      return catalog.version();
    }

    @Override
    public void refresh() {
      confirm();
    }
  }

  /** Takes a round for what the feed has brought, in case no reader asks for one. */
  private void confirm() {
    Catalog confirmed = snapshots.returned();
    if (confirmed != null
        && followed.version() > confirmed.version()
        && confirming.compareAndSet(false, true)) {
      snapshots
          .take()
          .whenComplete(
              (_, _) -> {
                confirming.set(false);
                parent.advance();
              });
    }
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    return switch (kind) {
      case READ -> read(RoundQuestion.decode(in));
      case FEED -> parent.blocks(in);
      case COMMITS ->
          commits(new LookUp.OfCommits(in.natural(), in.signed(), in.signed(), in.number()));
      case LAYOUT -> passOn(new LookUp.OfLayout(in.signed(), in.number()), Relay::layout);
      case CAN_SYNC ->
          syncs
              .get(quickestFirst::majoritySyncs)
              .thenApply(able -> new Encoder().bool(able).toBytes());
      case STATUS -> CompletableFuture.completedFuture(new byte[0]);
      default -> throw Decoder.malformed("a relay takes no request of kind " + kind);
    };
  }

  /** A relay that is itself behind says so at once, and its readers turn to another. */
  private CompletableFuture<byte[]> read(RoundQuestion question) {
    Offset offset = question.offset();
    long paceNanos = pacer.paceNanos(offset.reader());
    return snapshots
        .takeUnlessBehind()
        .thenApply(
            catalog -> {
              Encoder terms =
                  new RoundTerms(paceNanos, snapshots.roomPercent())
                      .encode(new Encoder(), question.wantsRoom());
              byte[] reply = parent.version(offset, question.wantsTail(), terms).toBytes();
              if (pushedFor.getAndSet(catalog.version()) != catalog.version()) {
                parent.advance();
              }
              return reply;
            });
  }

  /**
   * A replica that would wait has missed a commit, which a fresh round must hold. One that would
   * not is polling, for what only members know.
   */
  private CompletableFuture<byte[]> commits(LookUp.OfCommits lookUp) {
    Supplier<CompletableFuture<byte[]>> ofMembers =
        () -> passOn(lookUp, reply -> bytesOf(Codec.commits(reply)));
    if (lookUp.waitMillis() == 0) {
      return ofMembers.get();
    }
    return passOn(new LookUp.OfHeld(), reply -> HeldVersions.decode(reply).toBytes())
        .thenCombine(
            snapshots.takeUnlessBehind(),
            (held, _) ->
                links.after(lookUp.shard(), lookUp.after(), HeldVersions.decode(new Decoder(held))))
        .thenCompose(
            own ->
                own.map(commits -> CompletableFuture.completedFuture(bytesOf(commits)))
                    .orElseGet(ofMembers));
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
        .askMembers(quickestFirst, reader)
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

  private static byte[] bytesOf(ShardCommits commits) {
    return Codec.commits(new Encoder(), commits).toBytes();
  }

  private static byte[] layout(Decoder reply) {
    Encoder out = new Encoder();
    Layout.decode(reply).encode(out);
    return out.toBytes();
  }
}
