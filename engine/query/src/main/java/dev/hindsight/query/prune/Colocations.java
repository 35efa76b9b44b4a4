package dev.hindsight.query.prune;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Star;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proofs that some stores divide their subjects among them, so that a star can be sent to each of
 * them whole. They are made where stars have kept being joined at the gateway. History decides
 * which to hold; what they prove does not rest on it.
 *
 * <p>A proof is a list of the {@link SharedSubjects}. It is made by scanning each predicate's
 * subjects at one version. From that version on, and before any query can see the commit, it takes
 * the subject of every insert. So it is a superset at every later snapshot. A commit that does not
 * list its keys drops it.
 */
public final class Colocations {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 10;
  private static final int MAX_CANDIDATES = 16_384;

  /** Rows joined at the gateway that pay for a small proof, and the triples that each scans. */
  private static final long LEAST_WASTE = 2_000;

  private static final long TRIPLES_PER_WASTED_ROW = 4;

  /** After a failed attempt, the next must have been paid for so many times as dearly. */
  private static final long BACK_OFF = 8;

  /** With more than one subject in so many shared, too many would take both ways. */
  private static final int SUBJECTS_PER_SHARED = 5;

  private static final int HARMLESS_SHARED = 16;

  /** A store's filter has room for so many times the subjects that the catalog counts. */
  private static final int HEADROOM = 2;

  /** Reads a store's subjects of a predicate, in a fiber of its own. */
  public interface Scan {
    /** Passes each subject's hash at least once, and says whether all were wanted. */
    boolean subjects(Catalog catalog, int store, Term predicate, LongPredicate hashes);
  }

  /** The proofs that hold from a version on. Immutable, but that the lists grow. */
  public record Proofs(Colocation colocation, Map<Long, SharedSubjects> shared, long since) {
    public static final Proofs NONE = new Proofs(Colocation.NONE, Map.of(), 0);
  }

  private record Candidate(long stores, Term predicate) {}

  private static final class Account {
    final AtomicLong waste = new AtomicLong();
    volatile long price = 1;
  }

  private final Map<Long, SharedSubjects> held = new HashMap<>();

  /** By store, the subjects that were seen when a set's filters proved too small. */
  private final Map<Long, long[]> outgrown = new HashMap<>();

  private final Map<Candidate, Account> accounts = new ConcurrentHashMap<>();
  private volatile Proofs proofs = Proofs.NONE;
  private volatile @Nullable Catalog heard;
  private volatile boolean proving;
  private volatile long bytes;

  /** The proofs that a query of a version may use. */
  public Proofs at(long version) {
    Proofs now = proofs;
    return version >= now.since ? now : Proofs.NONE;
  }

  /** The latest, for planning. */
  public Colocation latest() {
    return proofs.colocation;
  }

  synchronized void changed(Change change, Catalog after) {
    heard = after;
    if (change instanceof CommitRecord record) {
      for (SharedSubjects subjects : List.copyOf(held.values())) {
        if (!record.effects().stream().allMatch(effect -> absorbs(subjects, effect))) {
          drop(subjects);
        }
      }
      if (!held.isEmpty()) {
        weigh();
      }
    }
  }

  synchronized void jumped(Catalog to) {
    heard = to;
    held.clear();
    weigh();
    proofs = Proofs.NONE;
  }

  /** Every loop asks whenever it books memory, so it takes no lock. */
  long bytesHeld() {
    return bytes;
  }

  private void weigh() {
    bytes = held.values().stream().mapToLong(SharedSubjects::bytes).sum();
  }

  /** Hears that a run has taken about so many rows through a star's patterns one by one. */
  public void joined(Star star, long rows, Scan scan) {
    Catalog catalog = heard;
    if (catalog == null) {
      return;
    }
    if (accounts.size() > MAX_CANDIDATES) {
      accounts.clear();
    }
    Set<Term> proven = provenFor(star.stores());
    for (Term predicate : star.predicates()) {
      if (!proven.contains(predicate)) {
        Account account =
            accounts.computeIfAbsent(new Candidate(star.stores(), predicate), _ -> new Account());
        long waste = account.waste.addAndGet(rows) / account.price;
        if (waste >= LEAST_WASTE
            && !proving
            && waste * TRIPLES_PER_WASTED_ROW >= triples(catalog, star, proven)) {
          EventExecutor loop = Fiber.currentLoop();
          if (loop != null) {
            var _ = prove(star, scan, loop);
          }
          return;
        }
      }
    }
  }

  /** Tries to extend the proof for a star's stores to its predicates, unless one is under way. */
  public synchronized CompletableFuture<?> prove(Star star, Scan scan, EventExecutor loop) {
    Catalog catalog = heard;
    if (proving || catalog == null) {
      return CompletableFuture.completedFuture(null);
    }
    Set<Term> fresh = new HashSet<>(star.predicates());
    fresh.removeAll(provenFor(star.stores()));
    long[] counted = SharedSubjects.counted(catalog, star.stores(), star.predicates());
    SharedSubjects subjects =
        held.containsKey(star.stores()) ? held.get(star.stores()) : create(star.stores(), counted);
    if (subjects == null) {
      fresh.forEach(predicate -> settle(star.stores(), predicate, false));
      return CompletableFuture.completedFuture(null);
    }
    subjects.predicates.addAll(fresh);
    proving = true;
    long most =
        Math.min(
            SharedSubjects.MOST_SHARED,
            HARMLESS_SHARED + Arrays.stream(counted).sum() / SUBJECTS_PER_SHARED);
    return Fiber.start(
            loop,
            () -> {
              for (Term predicate : fresh) {
                scan(subjects, predicate, catalog, scan, most);
              }
              return fresh;
            })
        .whenComplete((_, _) -> ended(subjects, fresh));
  }

  private @Nullable SharedSubjects create(long stores, long[] counted) {
    long[] earlier = outgrown.getOrDefault(stores, counted);
    long[] room = new long[counted.length];
    Arrays.setAll(room, store -> HEADROOM * Math.max(counted[store], earlier[store]));
    long each = (MAX_BYTES - bytesHeld()) / Long.bitCount(stores);
    if (!Store.idsIn(stores).allMatch(store -> HeldFilter.fits(room[store], each))) {
      return null;
    }
    SharedSubjects subjects = new SharedSubjects(stores, room);
    held.put(stores, subjects);
    weigh();
    return subjects;
  }

  /** A predicate whose subjects are too often shared leaves the list as it was. */
  private void scan(
      SharedSubjects subjects, Term predicate, Catalog catalog, Scan scan, long most) {
    Set<Long> found = new HashSet<>();
    for (int store : Store.idsIn(subjects.stores & catalog.summary().stores(predicate)).toArray()) {
      LongPredicate noting =
          hash -> !subjects.note(store, hash) || !found.add(hash) || found.size() <= most;
      if (!scan.subjects(catalog, store, predicate, noting)) {
        return;
      }
    }
    found.forEach(subjects::add);
    proved(subjects, predicate, catalog.version());
  }

  private synchronized void proved(SharedSubjects subjects, Term predicate, long version) {
    if (held.get(subjects.stores) == subjects && isUsable(subjects)) {
      publish(
          subjects,
          Stream.concat(provenFor(subjects.stores).stream(), Stream.of(predicate))
              .collect(Collectors.toUnmodifiableSet()),
          version);
    }
  }

  private synchronized void ended(SharedSubjects subjects, Set<Term> tried) {
    proving = false;
    Set<Term> proven = provenFor(subjects.stores);
    subjects.predicates.retainAll(proven);
    if (proven.isEmpty() || !isUsable(subjects)) {
      drop(subjects);
    }
    weigh();
    tried.forEach(predicate -> settle(subjects.stores, predicate, proven.contains(predicate)));
  }

  private void settle(long stores, Term predicate, boolean proven) {
    Account account = accounts.get(new Candidate(stores, predicate));
    if (account != null) {
      account.waste.set(0);
      account.price = proven ? 1 : Math.min(1L << Integer.SIZE, BACK_OFF * account.price);
    }
  }

  /** Says whether the list is still a superset, and worth keeping. */
  private static boolean absorbs(SharedSubjects subjects, CommitRecord.Effect effect) {
    if ((subjects.stores >>> effect.store() & 1) == 0
        || !effect.inserts()
        || effect.among(subjects.predicates).isEmpty()) {
      return true;
    }
    List<CommitRecord.Key> keys = effect.keys();
    if (keys == null) {
      return false;
    }
    for (CommitRecord.Key key : keys) {
      if (key.insert() && subjects.note(effect.store(), key.subject())) {
        subjects.add(key.subject());
      }
    }
    return isUsable(subjects);
  }

  private static boolean isUsable(SharedSubjects subjects) {
    return !subjects.hasOverflowed() && subjects.size() <= SharedSubjects.MOST_SHARED;
  }

  private void drop(SharedSubjects subjects) {
    if (held.remove(subjects.stores, subjects)) {
      weigh();
      if (subjects.hasOverflowed()) {
        outgrown.put(subjects.stores, subjects.outgrown());
      }
      publish(subjects, Set.of(), 0);
    }
  }

  private void publish(SharedSubjects subjects, Set<Term> predicates, long since) {
    Map<Long, Colocation.Proof> byStores = new HashMap<>(proofs.colocation.byStores());
    Map<Long, SharedSubjects> shared = new HashMap<>(proofs.shared);
    if (predicates.isEmpty()) {
      byStores.remove(subjects.stores);
      shared.remove(subjects.stores);
    } else {
      int bytes = subjects.listing().parameter().bytes().length;
      byStores.put(subjects.stores, new Colocation.Proof(predicates, bytes));
      shared.put(subjects.stores, subjects);
    }
    proofs = new Proofs(new Colocation(byStores), shared, Math.max(since, proofs.since));
  }

  private Set<Term> provenFor(long stores) {
    Colocation.Proof proof = proofs.colocation.byStores().get(stores);
    return proof == null ? Set.of() : proof.predicates();
  }

  private static long triples(Catalog catalog, Star star, Set<Term> proven) {
    return star.predicates().stream()
        .filter(predicate -> !proven.contains(predicate))
        .flatMapToLong(
            predicate ->
                Store.idsIn(star.stores())
                    .mapToLong(store -> catalog.counts(store, predicate).triples()))
        .sum();
  }
}
