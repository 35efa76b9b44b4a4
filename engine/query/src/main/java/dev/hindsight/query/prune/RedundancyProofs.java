package dev.hindsight.query.prune;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proofs that one store only repeats what another says of a subject, so that it need not be asked.
 * They are made where its answers have kept adding nothing. History decides which to hold; what
 * they prove does not rest on it.
 *
 * <p>A proof is a filter of exceptions: the subjects for which the repeating store has a triple of
 * the predicate that the covering store lacks. It is made by comparing the triples themselves at
 * one version. From that version on, and before any query can see the commit, it takes the subject
 * of every insert into the first store and of every delete from the second. So it is a superset at
 * every later snapshot. A commit that does not list its keys drops it.
 */
public final class RedundancyProofs {
  /**
   * Needless requests that pay for a small proof, and the triples that each further one pays for.
   */
  private static final int WASTE_THRESHOLD = 32;

  private static final int TRIPLES_PER_WASTED_REQUEST = 50;
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 10;
  private static final int MAX_PAIRS = 16_384;

  /** Two stores that both hold a predicate. */
  public record Pair(Term predicate, int repeating, int covering) {}

  /** Reads two stores' triples of a predicate, in a fiber of its own. */
  public interface Comparison {
    /** Passes the subject's hash for each triple that the covering store lacks. */
    boolean subjects(Catalog catalog, Pair pair, LongConsumer hashes);
  }

  /** The proofs for one predicate, as a snapshot may use them. */
  public record Probe(List<Proof> proofs, long version) {
    public static final Probe NONE = new Probe(List.of(), 0);

    /** A store is left out only in favour of one that is still in, so none is left out in vain. */
    void narrow(long[] stores, long[] subjectHashes) {
      for (Proof proof : proofs) {
        long repeating = 1L << proof.pair().repeating();
        long both = repeating | 1L << proof.pair().covering();
        for (int i = 0; i < stores.length; i++) {
          if ((stores[i] & both) == both
              && subjectHashes[i] != Region.ANY
              && proof.exceptions().lacks(subjectHashes[i], version)) {
            stores[i] &= ~repeating;
          }
        }
      }
    }
  }

  private record Proof(Pair pair, HeldFilter exceptions) {}

  private final Map<Term, List<Proof>> byPredicate = new ConcurrentHashMap<>();
  private final Map<Pair, AtomicInteger> waste = new ConcurrentHashMap<>();
  private @Nullable Catalog heard;
  private boolean proving;
  private final AtomicLong bytes = new AtomicLong();

  synchronized void changed(Change change, Catalog after) {
    heard = after;
    if (!(change instanceof CommitRecord record)) {
      return;
    }
    if (record.wholeStores() != 0) {
      byPredicate.values().stream()
          .flatMap(List::stream)
          .filter(proof -> (record.wholeStores() >>> proof.pair().covering() & 1) != 0)
          .toList()
          .forEach(this::drop);
    }
    for (CommitRecord.Effect effect : record.effects()) {
      for (Term predicate : effect.among(byPredicate.keySet())) {
        byPredicate.getOrDefault(predicate, List.of()).forEach(proof -> absorb(proof, effect));
      }
    }
  }

  synchronized void jumped(Catalog to) {
    heard = to;
    byPredicate.clear();
    bytes.set(0);
  }

  long bytesHeld() {
    return bytes.get();
  }

  /** The proofs that a query may use for a pattern. */
  public Probe probe(Query query, @Nullable Pattern pattern) {
    Term predicate = coverable(query, pattern);
    List<Proof> proofs = predicate == null ? null : byPredicate.get(predicate);
    return proofs == null ? Probe.NONE : new Probe(proofs, query.catalog().version());
  }

  /** Hears that one store gave every row that some others gave for a pattern, and more. */
  public void repeated(
      Query query, @Nullable Pattern pattern, long repeating, int covering, Comparison comparison) {
    Term predicate = coverable(query, pattern);
    if (predicate == null) {
      return;
    }
    if (waste.size() > MAX_PAIRS) {
      waste.clear();
    }
    for (long rest = repeating; rest != 0; rest &= rest - 1) {
      Pair pair = new Pair(predicate, Long.numberOfTrailingZeros(rest), covering);
      int count = waste.computeIfAbsent(pair, _ -> new AtomicInteger()).incrementAndGet();
      if (count % WASTE_THRESHOLD == 0) {
        Counts counts = query.catalog().counts(pair.repeating(), predicate);
        if (count > counts.triples() / TRIPLES_PER_WASTED_REQUEST) {
          prove(comparison, pair, counts.subjects().distinct());
        }
      }
    }
  }

  /** Proofs speak of whole stores, and so of nothing but the union of all graphs. */
  private static @Nullable Term coverable(Query query, @Nullable Pattern pattern) {
    return pattern == null
            || pattern.graph() != null
            || query.dataset().defaultGraphs() != null
            || query.baseline()
            || query.transaction() != null
        ? null
        : pattern.fixedPredicate();
  }

  private synchronized void prove(Comparison comparison, Pair pair, long subjects) {
    Catalog catalog = heard;
    EventExecutor loop = Fiber.currentLoop();
    List<Proof> held = byPredicate.getOrDefault(pair.predicate(), List.of());
    if (proving
        || catalog == null
        || loop == null
        || !HeldFilter.fits(subjects, MAX_BYTES - bytes.get())
        || held.stream().anyMatch(proof -> proof.pair().equals(pair))) {
      return;
    }
    Proof proof = new Proof(pair, new HeldFilter(subjects));
    byPredicate.put(pair.predicate(), Stream.concat(held.stream(), Stream.of(proof)).toList());
    bytes.addAndGet(proof.exceptions().bytes());
    waste.remove(pair);
    proving = true;
    Fiber.start(loop, () -> comparison.subjects(catalog, pair, proof.exceptions().filter()::add))
        .whenComplete((_, failure) -> proved(proof, catalog, failure == null));
  }

  private synchronized void proved(Proof proof, Catalog catalog, boolean complete) {
    proving = false;
    if (complete) {
      proof.exceptions().holdsFrom(catalog.version());
    } else {
      drop(proof);
    }
  }

  private void absorb(Proof proof, CommitRecord.Effect effect) {
    boolean ofRepeating = effect.store() == proof.pair().repeating();
    if (ofRepeating ? !effect.inserts() : effect.store() != proof.pair().covering()) {
      return;
    }
    List<CommitRecord.Key> keys = effect.keys();
    if (keys == null) {
      drop(proof);
      return;
    }
    for (CommitRecord.Key key : keys) {
      if (key.insert() == ofRepeating && !proof.exceptions().take(key.subject())) {
        drop(proof);
        return;
      }
    }
  }

  private void drop(Proof proof) {
    List<Proof> held = byPredicate.getOrDefault(proof.pair().predicate(), List.of());
    if (held.contains(proof)) {
      bytes.addAndGet(-proof.exceptions().bytes());
      byPredicate.put(
          proof.pair().predicate(), held.stream().filter(other -> !other.equals(proof)).toList());
    }
  }
}
