package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.News;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Brings one node's catalog up to its relays' snapshots. Thread-safe. */
final class RelayedRounds {
  /** Beyond twice a round's usual time, which includes the wait for the relay's own round. */
  private static final long FIRST_HEDGE_NANOS = 4_000_000;

  private static final long CALL_TIMEOUT_MILLIS = 4_000;

  /** A connection, on which replies come in the order that they were sent. */
  private record Line(String relay, ScheduledExecutorService loop) {}

  private final Map<Line, Integer> requestsOut = new ConcurrentHashMap<>();
  private final Relays relays;
  private final CatalogCopy copy;
  private final long readerId;

  /** The highest version that a relay has given, and so that a majority of members knows. */
  private final AtomicLong confirmed = new AtomicLong(-1);

  RelayedRounds(Relays relays, CatalogCopy copy, long readerId) {
    this.relays = relays;
    this.copy = copy;
    this.readerId = readerId;
  }

  CompletableFuture<ReadRound.Result> run(
      ScheduledExecutorService home,
      long slackNanos,
      Supplier<CompletableFuture<ReadRound.Result>> direct) {
    // A whole catalog is too large to ask for twice without need.
    long firstNanos = copy.version() < 0 ? RelayedRequest.HEDGE_NANOS : FIRST_HEDGE_NANOS;
    return new RelayedRequest<>(
            relays,
            home,
            new RelayedRequest.Patience(firstNanos + slackNanos, slackNanos, false),
            this::ask,
            direct)
        .run();
  }

  private CompletableFuture<ReadRound.Result> ask(String relay) {
    Line line = new Line(relay, LoopTimers.current());
    boolean overlaps = requestsOut.merge(line, 1, Integer::sum) > 1;
    byte[] request =
        LedgerRequest.READ
            .begin()
            .fixed(readerId)
            .signed(copy.version())
            .bool(overlaps)
            .fixed(copy.era())
            .toBytes();
    long confirmedBefore = confirmed.get();
    return relays
        .call(relay, request, CALL_TIMEOUT_MILLIS)
        .whenComplete((_, _) -> requestsOut.merge(line, -1, Integer::sum))
        .thenApply(reply -> answered(relay, confirmedBefore, new Decoder(reply)));
  }

  private ReadRound.Result answered(String relay, long confirmedBefore, Decoder reply) {
    long paceNanos = reply.number();
    if (!copy.accepts(reply)) {
      throw new HindsightException(ErrorCode.NOT_READY, relay + " follows another history");
    }
    News news = News.decode(reply);
    confirmed.accumulateAndGet(news.known(), Math::max);
    if (reply.hasMore() && copy.wants(news.known())) {
      copy.jumpTo(Catalog.decode(reply));
    }
    copy.follow(news);
    Catalog catalog = copy.catalog();
    if (catalog == null
        || news.known() < confirmedBefore
        || catalog.version() < news.known()
        || catalog.version() > confirmed.get()) {
      // The ledger has lost commits, or a member told of a version that a later round might miss.
      throw new HindsightException(
          ErrorCode.NOT_READY, relay + " is at version " + news.known() + ", behind this node");
    }
    return new ReadRound.Result(catalog, paceNanos);
  }
}
