package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the catalog's counts down to what replicas hold. A write never reads, so it cannot tell
 * what a cleared graph held, or which of its quads were there already. Left alone, the counts of a
 * graph that is loaded every night would grow until it seemed not to fit a serving copy.
 */
public final class Recounts {
  public static final long ROUND_SECONDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(Recounts.class);
  private static final long ANSWER_MILLIS = 120_000;

  /** A correction takes a version, so it is made only for so many quads, and a fifth of a store. */
  private static final long LEAST_EXCESS = 5_000;

  /** A store rests so many times as long as its count took. */
  private static final int REST_PER_WORK = 100;

  /**
   * While a store keeps changing and its counts prove right, the pause between them doubles up to
   * this. Counting all stores in every round would stall a busy machine's queries each time.
   */
  private static final long MOST_PAUSE_MILLIS = 160_000;

  /** Each gateway waits so many times as long as the one before, so few of many ever count. */
  private static final int DELAY_PER_PLACE = 4;

  private final Network network;
  private final Committer committer;
  private final Executor threads;
  private final double delayMillis;
  private final Map<Integer, Progress> stores = new ConcurrentHashMap<>();

  /** One thread at a time has it. */
  private static final class Progress {
    long countedCommit;
    long restsUntilMillis = Long.MIN_VALUE;
    long changedMillis = Long.MAX_VALUE;
    long pauseMillis;
    long pausesUntilMillis = Long.MIN_VALUE;
    long seenCommit;
    CompletableFuture<?> counting = CompletableFuture.completedFuture(null);
  }

  Recounts(Network network, Committer committer, Executor threads, int place) {
    this.network = network;
    this.committer = committer;
    this.threads = threads;
    delayMillis = 1000.0 * (ROUND_SECONDS - 1) * Math.pow(DELAY_PER_PLACE, place);
  }

  /** Starts on the stores that have changed and are due. It does not block. */
  public void round(Catalog known) {
    long now = LoopClock.CALLERS.nowMillis();
    for (Store store : known.layout().liveStores()) {
      Progress progress = stores.computeIfAbsent(store.id(), _ -> new Progress());
      if (!progress.counting.isDone()) {
        continue;
      }
      long commit = lastCommit(known, store.id());
      if (commit == progress.seenCommit) {
        progress.pauseMillis = 0;
        progress.pausesUntilMillis = Long.MIN_VALUE;
      }
      progress.seenCommit = commit;
      if (commit != progress.countedCommit) {
        progress.changedMillis = Math.min(progress.changedMillis, now);
        if (now >= Math.max(progress.restsUntilMillis, progress.pausesUntilMillis)
            && now - progress.changedMillis >= delayMillis) {
          progress.counting = CompletableFuture.runAsync(() -> tend(store.id(), progress), threads);
        }
      }
    }
  }

  static long lastCommit(Catalog catalog, int store) {
    return catalog.layout().shardsOf(store).stream()
        .mapToLong(shard -> catalog.lastCommit(shard.id()))
        .max()
        .orElse(0);
  }

  private void tend(int store, Progress progress) {
    long beganMillis = LoopClock.CALLERS.nowMillis();
    try {
      Catalog catalog = committer.catalogs().latest();
      Map<Term, Long> excesses = excesses(catalog, store);
      long pause = excesses.isEmpty() ? progress.pauseMillis : 0;
      correct(catalog, store, excesses);
      progress.countedCommit = lastCommit(catalog, store);
      long now = LoopClock.CALLERS.nowMillis();
      progress.restsUntilMillis = now + REST_PER_WORK * (now - beganMillis);
      // At random, so that stores fall out of step.
      progress.pausesUntilMillis = now + ThreadLocalRandom.current().nextLong(pause / 2, pause + 1);
      progress.pauseMillis = Math.clamp(2 * pause, 4000 * ROUND_SECONDS, MOST_PAUSE_MILLIS);
    } catch (HindsightException failure) {
      LOG.debug("A store is counted later: {}", failure.getMessage());
      progress.restsUntilMillis = 2 * LoopClock.CALLERS.nowMillis() - beganMillis;
    }
    progress.changedMillis = Long.MAX_VALUE;
  }

  /** By predicate, how many quads too many the catalog counts. None, if that is little in all. */
  private Map<Term, Long> excesses(Catalog catalog, int store) {
    Map<Term, Long> excesses = new HashMap<>();
    List<Term> largest = new ArrayList<>();
    long total = 0;
    for (Map.Entry<Term, Long> count :
        SplitWrite.largestCounts(catalog, store, LoadContents.DETAILED_PREDICATES)) {
      if (Digests.isDigest(count.getKey())) {
        continue; // Replicas would have to read all their quads.
      }
      excesses.put(count.getKey(), count.getValue());
      largest.add(count.getKey());
      total += count.getValue();
    }
    if (total < LEAST_EXCESS) {
      return Map.of();
    }
    for (Shard shard : catalog.layout().shardsOf(store)) {
      Decoder counts = askAnyVoter(network, shard, request(catalog, shard, largest), ANSWER_MILLIS);
      largest.forEach(predicate -> excesses.merge(predicate, -counts.number(), Long::sum));
    }
    excesses.values().removeIf(excess -> excess <= 0);
    long all = excesses.values().stream().mapToLong(Long::longValue).sum();
    return all >= Math.max(LEAST_EXCESS, total / 5) ? excesses : Map.of();
  }

  static ReplicaRequest request(Catalog catalog, Shard shard, List<Term> predicates) {
    return new ReplicaRequest.Count(
        catalog.timeline().name(), catalog.version(), catalog.lastCommit(shard.id()), predicates);
  }

  static Decoder askAnyVoter(Network network, Shard shard, ReplicaRequest request, long millis) {
    List<String> nodes = new ArrayList<>(shard.voters());
    Collections.shuffle(nodes);
    HindsightException last = null;
    for (String node : nodes) {
      try {
        return new Decoder(
            Fiber.await(network.call(node, Service.REPLICA, request.encode(shard.id()), millis)));
      } catch (HindsightException failure) {
        last = failure;
      }
    }
    throw requireNonNull(last);
  }

  /** An excess is taken off once: not if its count has fallen since, and not by two gateways. */
  private void correct(Catalog counted, int store, Map<Term, Long> excesses) {
    if (excesses.isEmpty()) {
      return;
    }
    Catalog now = Fiber.await(committer.catalogs().snapshot());
    excesses
        .entrySet()
        .removeIf(
            each ->
                counted.counts(store, each.getKey()).triples()
                        - now.counts(store, each.getKey()).triples()
                    > each.getValue() / 10);
    if (!excesses.isEmpty()) {
      Fiber.await(
          committer.describe(
              Write.EMPTY.withIdempotencyKey("recount-" + store + "-" + now.statisticsEpoch()),
              record -> excesses.forEach((name, excess) -> record.recount(store, name, -excess)),
              threads));
    }
  }
}
