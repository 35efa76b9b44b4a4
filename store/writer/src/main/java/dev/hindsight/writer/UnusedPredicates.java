package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Region;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room in the catalog by having it forget the predicates that no quad has any more. The
 * catalog's own counts are estimates, so replicas are asked. Their answer is a read like an
 * update's: the ledger refuses to act on it if one of the predicates has been written since.
 */
final class UnusedPredicates {
  private static final Logger LOG = LoggerFactory.getLogger(UnusedPredicates.class);
  private static final long ANSWER_MILLIS = 10_000;
  private static final long BATCH_BYTES = 1 << 20;

  /** Forgetting empties caches and views, so less is left alone while there is room. */
  private static final long WORTHWHILE_BYTES = 256 << 10;

  /** A store that is down must not delay every load into the others. */
  private static final long REST_MILLIS = 30_000;

  /** What an examination of a store depends on. */
  private record Seen(long lastCommit, long contentBytes) {}

  private final Committer committer;
  private final Executor waiters;
  private final Map<Integer, Seen> examined = new HashMap<>();
  private final Map<Integer, Long> restsUntilMillis = new HashMap<>();

  UnusedPredicates(Committer committer, Executor waiters) {
    this.committer = committer;
    this.waiters = waiters;
  }

  /**
   * Gives the catalog, or a later one with more room. It does nothing while predicates take little
   * beside the room that is left, as in nearly every cluster. Otherwise it blocks.
   */
  Catalog reclaim(Catalog catalog) {
    long predicateBytes = catalog.contentBytes() - catalog.homes().bytes();
    if (catalog.level() < Release.SECOND_LEVEL || predicateBytes <= LoadLimits.room(catalog) / 4) {
      return catalog;
    }
    catalog.layout().stores().forEach(this::examine);
    return Fiber.await(committer.catalogs().snapshot());
  }

  private synchronized void examine(Store store) {
    Catalog catalog = Fiber.await(committer.catalogs().snapshot());
    Seen seen = new Seen(Recounts.lastCommit(catalog, store.id()), catalog.contentBytes());
    if (seen.equals(examined.get(store.id()))
        || catalog.outages().covers(store.id())
        || committer.timers.nowMillis()
            < restsUntilMillis.getOrDefault(store.id(), Long.MIN_VALUE)) {
      return;
    }
    try {
      List<Term> unused = unusedIn(catalog, store);
      long bytes = unused.stream().mapToLong(Catalog::bytes).sum();
      if (bytes <= Math.min(WORTHWHILE_BYTES, LoadLimits.room(catalog) / 16)) {
        examined.put(store.id(), seen);
      } else if (catalog.layout().shardsOf(store.id()).stream().noneMatch(this::awaitsLoad)) {
        batches(unused).forEach(batch -> forget(catalog, store, batch));
      }
    } catch (ReadsChanged _) {
      LOG.debug("Store {} was written while its predicates were counted", store.name());
    } catch (HindsightException failure) {
      LOG.info(
          "Store {} keeps its unused predicates for now: {}", store.name(), failure.getMessage());
      restsUntilMillis.put(store.id(), committer.timers.nowMillis() + REST_MILLIS);
    }
  }

  private List<Term> unusedIn(Catalog catalog, Store store) {
    List<Term> unused =
        catalog.summary().predicates().stream()
            .filter(predicate -> (catalog.summary().stores(predicate) & store.mask()) != 0)
            .toList();
    for (Shard shard : catalog.layout().shardsOf(store.id())) {
      List<Term> absent = new ArrayList<>();
      for (List<Term> batch : batches(unused)) {
        Decoder counts = ask(shard, Recounts.request(catalog, shard, batch));
        for (Term predicate : batch) {
          if (counts.number() == 0) {
            absent.add(predicate);
          }
        }
      }
      unused = absent;
    }
    return unused;
  }

  /** A wide load declares its predicates before it commits, and would have to do so again. */
  private boolean awaitsLoad(Shard shard) {
    return ask(shard, new ReplicaRequest.ListUploads()).count() > 0;
  }

  private Decoder ask(Shard shard, ReplicaRequest request) {
    return Recounts.askAnyVoter(committer.network, shard, request, ANSWER_MILLIS);
  }

  private void forget(Catalog counted, Store store, List<Term> predicates) {
    List<Region> absent =
        predicates.stream()
            .map(name -> new Region(Digests.hashOf(name), Region.ANY, Region.ANY, Region.ANY))
            .toList();
    ReadSet reads =
        new ReadSet(counted.version(), absent, store.mask()).under(store.mask(), List.of());
    Fiber.await(
        committer.describe(
            Write.EMPTY.withReads(reads),
            record -> record.forget(store.id(), predicates),
            waiters));
  }

  private static List<List<Term>> batches(List<Term> predicates) {
    return NameBatches.of(predicates, name -> name, BATCH_BYTES);
  }
}
