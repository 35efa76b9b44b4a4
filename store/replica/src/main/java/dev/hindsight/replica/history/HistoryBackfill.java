package dev.hindsight.replica.history;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Lenders;
import dev.hindsight.replica.folder.Lenders.Source;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.wire.LoopClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when, and from whom, a replica fetches the history that it has not made itself, or has
 * lost. A pass goes to its {@link Lenders}, to the folders that are offered because they are about
 * to be deleted, and to its peers. It works in the background, so that a long history delays no
 * repair.
 */
public final class HistoryBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryBackfill.class);
  private static final long FIRST_REST_MILLIS = 1_000;
  private static final long LAST_REST_MILLIS = 600_000;

  /** After so many passes, the files that a source cannot give count as lost. */
  private static final int MOST_SHORT_PASSES = 5;

  /** A lender that is silent for longer offers its folder when it returns. */
  private static final Duration PATIENCE = Duration.ofMinutes(15);

  private record Offer(long epoch, boolean taken) {}

  private final HistoryFetcher fetcher;
  private final PeerFiles peers;
  private final int shard;
  private final LongSupplier applied;
  private final Executor threads;
  private final Lenders lenders;
  private final Map<Source, Offer> offers = new ConcurrentHashMap<>();

  /** Only the running pass uses it. */
  private final Map<Source, Integer> shortPasses = new HashMap<>();

  /** How many refills no pass has followed yet. */
  private final AtomicInteger refills = new AtomicInteger();

  private CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
  private long restMillis = FIRST_REST_MILLIS;
  private long dueMillis = Long.MIN_VALUE;

  HistoryBackfill(HistoryFetcher fetcher, int shard, LongSupplier applied, Executor threads) {
    this.fetcher = fetcher;
    this.shard = shard;
    this.applied = applied;
    this.threads = threads;
    peers = fetcher.peers();
    lenders = new Lenders(fetcher.log().folder());
    lenders.all().keySet().forEach(this::countRefill);
  }

  /** Notes, durably, that the shard's data comes from another folder. It blocks. */
  public void borrow(Source source) throws IOException {
    lenders.add(source);
    countRefill(source);
    hurry();
  }

  private void countRefill(Source source) {
    if (source.shard() == shard) {
      refills.incrementAndGet();
    }
  }

  /** Whether history may still come from a folder whose data was copied. */
  public boolean awaitsLender() {
    return !lenders.isEmpty();
  }

  /** Whether all the history that may still come is in other folders of this node. */
  boolean awaitsOnlyThisNode() {
    return lenders.all().keySet().stream().allMatch(lender -> peers.isSelf(lender.node()));
  }

  /** Whether it has copied a peer's data, and has yet to fetch what the peers that answer have. */
  public boolean isRefilling() {
    return refills.get() > 0;
  }

  /** Hears of a folder that is about to be deleted. Each epoch gets a pass of its own. */
  synchronized CompletableFuture<Void> offer(Source source, long epoch) {
    offers.merge(source, new Offer(epoch, false), (old, next) -> old.epoch == epoch ? old : next);
    if (hasTaken(source, epoch)) {
      return CompletableFuture.completedFuture(null);
    }
    if (pass.isDone()) {
      pass = Blocking.run(threads, this::takeOffers);
    }
    return pass;
  }

  /** Whether it has all that it will take of a folder that was offered. */
  boolean hasTaken(Source source, long epoch) {
    return new Offer(epoch, true).equals(offers.get(source));
  }

  synchronized void hurry() {
    restMillis = FIRST_REST_MILLIS;
    dueMillis = Long.MIN_VALUE;
  }

  /** Starts a pass if one is due, and gives the latest. It does not block. */
  synchronized CompletableFuture<Void> advance(List<String> nodes) {
    long now = LoopClock.CALLERS.nowMillis();
    if (pass.isDone() && now >= dueMillis) {
      dueMillis = now + restMillis;
      restMillis = Math.min(LAST_REST_MILLIS, 2 * restMillis);
      pass = Blocking.run(threads, () -> run(nodes));
    }
    return pass;
  }

  private void run(List<String> nodes) throws IOException {
    int followed = refills.get();
    try {
      askLenders();
      for (String node : nodes) {
        if (!peers.isSelf(node)) {
          askPeer(new Source(node, shard));
        }
      }
      takeOffers();
    } finally {
      refills.addAndGet(-followed);
    }
  }

  /** Asks each once, also those that are heard of on the way. */
  private void askLenders() throws IOException {
    Set<Source> asked = new HashSet<>();
    while (!asked.containsAll(lenders.all().keySet())) {
      for (Map.Entry<Source, Long> lender : lenders.all().entrySet()) {
        if (asked.add(lender.getKey())
            && (takeAll(lender.getKey(), asked)
                || ScaledTime.nanos() - lender.getValue() > PATIENCE.toNanos())) {
          lenders.remove(lender.getKey(), lender.getValue());
        }
      }
    }
  }

  /** A lender that has only a part of the history passes its own lenders on. */
  private boolean takeAll(Source lender, Set<Source> asked) {
    return attempt(
        lender,
        () -> {
          HistoryListing listing = list(lender);
          for (Source further : listing.lenders()) {
            boolean own = further.shard() == shard && peers.isSelf(further.node());
            if (!own && !asked.contains(further)) {
              lenders.add(further);
            }
          }
          return exhaust(lender, listing);
        });
  }

  private void takeOffers() {
    offers.forEach(
        (source, offer) -> {
          if (!offer.taken && attempt(source, () -> exhaust(source, list(source)))) {
            offers.replace(source, offer, new Offer(offer.epoch, true));
          } else if (!offer.taken) {
            // Its node repeats the offer for as long as it has the folder.
            offers.remove(source, offer);
          }
        });
  }

  private void askPeer(Source peer) {
    long version = applied.getAsLong();
    attempt(
        peer,
        () ->
            fetcher.fetch(
                peer,
                fetcher.list(version, request -> peers.askBriefly(peer.node(), shard, request)),
                version));
  }

  private HistoryListing list(Source source) {
    return fetcher.list(
        applied.getAsLong(), request -> peers.ask(source.node(), source.shard(), request));
  }

  /** Returns whether nothing more is to be had there. */
  private boolean exhaust(Source source, HistoryListing listing) throws IOException {
    if (!fetcher.fetch(source, listing, applied.getAsLong())) {
      if (shortPasses.merge(source, 1, Integer::sum) < MOST_SHORT_PASSES) {
        return false;
      }
      LOG.warn("shard id {} goes on without the history that {} cannot read", shard, source.node());
    }
    shortPasses.remove(source);
    return true;
  }

  private interface Transfer {
    boolean run() throws IOException;
  }

  private boolean attempt(Source source, Transfer transfer) {
    try {
      return transfer.run();
    } catch (IOException | HindsightException failure) {
      LOG.debug("shard id {} gets no history from {}: {}", shard, source, failure.getMessage());
      return false;
    }
  }
}
