package dev.hindsight.query.prune;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.quads.KeyHashes;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Filters of the subjects, the objects or the pairs of both that a shard has for a predicate,
 * fetched where requests have kept coming back empty. History decides which to hold; what they
 * prove does not rest on it.
 *
 * <p>A filter is built at a version, and from that version on takes the keys of every commit before
 * any query can see the commit. So it is a superset at every later snapshot. A commit that does not
 * list its keys drops the filter.
 */
public final class KeyFilters implements MemoryAccount.Cache {
  /** Empty requests that pay for a small filter, and the keys that each further one pays for. */
  private static final int WASTE_THRESHOLD = 16;

  private static final int KEYS_PER_WASTED_REQUEST = 500;
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 5;
  private static final int MAX_PREDICATES = 4096;
  private static final long FETCH_MILLIS = 30_000;

  /** What a filter's keys are. Ordinals are sent: only append. */
  enum Kind {
    OBJECTS,
    SUBJECTS,
    PAIRS
  }

  /** The filters of one predicate, as a snapshot may use them . */
  interface Probe {
    Probe NONE = (_, _, count, _, _) -> count;

    /**
     * Drops the keys that a shard cannot hold from a list, and returns how many are left. An end
     * that is not bound has the hash {@link Region#ANY}.
     */
    int keep(int shard, int[] keys, int count, long[] subjectHashes, long[] objectHashes);
  }

  /** By shard. */
  private record Place(
      AtomicReferenceArray<@Nullable HeldFilter> filters, AtomicIntegerArray waste) {
    Place(int shards) {
      this(new AtomicReferenceArray<>(shards), new AtomicIntegerArray(shards));
    }

    @Nullable HeldFilter of(int shard) {
      return shard < filters.length() ? filters.get(shard) : null;
    }
  }

  private record Places(Place subjects, Place objects, Place pairs) {
    Place of(Kind kind) {
      return switch (kind) {
        case SUBJECTS -> subjects;
        case OBJECTS -> objects;
        case PAIRS -> pairs;
      };
    }
  }

  private final Network network;
  private final Map<Term, Places> byPredicate = new ConcurrentHashMap<>();
  private final RedundancyProofs redundancyProofs = new RedundancyProofs();
  private final Colocations colocations = new Colocations();
  private volatile @Nullable Catalog heard;
  private final AtomicLong bytes = new AtomicLong();

  public KeyFilters(Network network) {
    this.network = network;
    MemoryAccount.PROCESS.include(this);
  }

  /** Must be told of every change, in order, before a query can see it. */
  public synchronized void changed(Change change, Catalog after) {
    Catalog before = heard;
    if (before == null || before.layout().shards().size() != after.layout().shards().size()) {
      jumped(after);
      return;
    }
    heard = after;
    redundancyProofs.changed(change, after);
    colocations.changed(change, after);
    if (change instanceof CommitRecord record) {
      for (CommitRecord.Effect effect : record.effects()) {
        for (Term predicate : effect.among(byPredicate.keySet())) {
          Places places = byPredicate.get(predicate);
          if (places != null && effect.inserts()) {
            absorb(places, effect, after.layout());
          }
        }
      }
    }
  }

  /** Must be told when changes were missed. */
  public synchronized void jumped(Catalog to) {
    heard = to;
    redundancyProofs.jumped(to);
    colocations.jumped(to);
    byPredicate.clear();
    bytes.set(0);
  }

  public long bytesHeld() {
    return bytes.get() + redundancyProofs.bytesHeld() + colocations.bytesHeld();
  }

  /** Fetching them all again is worth it only for much memory, so a little counts as none. */
  @Override
  public long bytes() {
    return bytesHeld() < MAX_BYTES / 8 ? 0 : bytesHeld();
  }

  @Override
  public synchronized void shed(long excess) {
    if (bytes() > 0) {
      jumped(requireNonNull(heard));
    }
  }

  /** The other proofs that history calls for, which hear of commits through this. */
  public RedundancyProofs redundancyProofs() {
    return redundancyProofs;
  }

  /** The proofs that let stars travel whole, which hear of commits through this. */
  public Colocations colocations() {
    return colocations;
  }

  Probe probe(Term predicate, long version) {
    Places places = byPredicate.get(predicate);
    if (places == null) {
      return Probe.NONE;
    }
    return (shard, keys, count, subjectHashes, objectHashes) -> {
      HeldFilter subjects = places.subjects.of(shard);
      HeldFilter objects = places.objects.of(shard);
      HeldFilter pairs = places.pairs.of(shard);
      if (count > 1 && (isOpen(subjectHashes, keys, count) || isOpen(objectHashes, keys, count))) {
        int passed = subjects == null ? count : subjects.keep(keys, count, subjectHashes, version);
        return objects == null ? passed : objects.keep(keys, passed, objectHashes, version);
      }
      int kept = 0;
      for (int i = 0; i < count; i++) {
        long subject = subjectHashes[keys[i]];
        long object = objectHashes[keys[i]];
        boolean lacks =
            (pairs != null && subject != Region.ANY && object != Region.ANY)
                ? pairs.lacks(KeyHashes.ofPair(subject, object), version)
                : (lacks(subjects, subject, version) || lacks(objects, object, version));
        keys[kept] = keys[i];
        kept += lacks ? 0 : 1;
      }
      return kept;
    };
  }

  /** Whether none of some keys binds a place. */
  private static boolean isOpen(long[] hashes, int[] keys, int count) {
    for (int i = 0; i < count; i++) {
      if (hashes[keys[i]] != Region.ANY) {
        return false;
      }
    }
    return true;
  }

  private static boolean lacks(@Nullable HeldFilter held, long hash, long version) {
    return held != null && hash != Region.ANY && held.lacks(hash, version);
  }

  void wasted(Term predicate, Kind kind, Shard shard) {
    Catalog catalog = heard;
    if (catalog == null || byPredicate.size() > MAX_PREDICATES) {
      return;
    }
    int shards = catalog.layout().shards().size();
    Place place =
        byPredicate
            .computeIfAbsent(
                predicate, _ -> new Places(new Place(shards), new Place(shards), new Place(shards)))
            .of(kind);
    if (shard.id() >= place.filters.length() || place.filters.get(shard.id()) != null) {
      return;
    }
    int waste = place.waste.incrementAndGet(shard.id());
    if (waste % WASTE_THRESHOLD == 0) {
      Counts counts = catalog.counts(shard.store(), predicate);
      int siblings = catalog.layout().shardsOf(shard.store()).size();
      long keys =
          switch (kind) {
            case SUBJECTS -> counts.subjects().distinct() / siblings;
            case OBJECTS -> Math.min(counts.objects().distinct(), counts.triples() / siblings);
            case PAIRS -> counts.triples() / siblings;
          };
      if (waste > keys / KEYS_PER_WASTED_REQUEST) {
        place.waste.set(shard.id(), 0);
        fetch(predicate, kind, shard, keys);
      }
    }
  }

  private synchronized void fetch(Term predicate, Kind kind, Shard shard, long keys) {
    Catalog catalog = requireNonNull(heard);
    Places places = byPredicate.get(predicate);
    if (places == null || !HeldFilter.fits(keys, MAX_BYTES - bytes.get())) {
      return;
    }
    Place place = places.of(kind);
    if (shard.id() >= place.filters.length() || place.filters.get(shard.id()) != null) {
      return;
    }
    HeldFilter held = new HeldFilter(keys);
    place.filters.set(shard.id(), held);
    bytes.addAndGet(held.bytes());
    List<String> replicas = new ArrayList<>(shard.nodes());
    Collections.shuffle(replicas);
    // Every gateway has its own built, so in cells the voters alone would do that for all.
    String node = Collections.min(replicas, Comparator.comparingInt(network::distance));
    network
        .call(
            node,
            Service.KEY_FILTER,
            KeyFilterService.request(catalog, shard.id(), predicate, kind, held.filter().words()),
            FETCH_MILLIS)
        .thenAccept(held.filter()::addAll)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                held.holdsFrom(catalog.version());
              } else {
                drop(place, shard.id(), held);
              }
            });
  }

  private void absorb(Places places, CommitRecord.Effect effect, Layout layout) {
    List<CommitRecord.Key> keys = effect.keys();
    if (keys == null) {
      for (Shard shard : layout.shardsOf(effect.store())) {
        for (Kind kind : Kind.values()) {
          drop(places.of(kind), shard.id(), places.of(kind).of(shard.id()));
        }
      }
      return;
    }
    for (CommitRecord.Key key : keys) {
      if (key.insert()) {
        int shard = layout.shardFor(effect.store(), key.subject()).id();
        add(places.subjects, shard, key.subject());
        add(places.objects, shard, key.object());
        add(places.pairs, shard, KeyHashes.ofPair(key.subject(), key.object()));
      }
    }
  }

  private void add(Place place, int shard, long hash) {
    HeldFilter held = place.of(shard);
    if (held != null && !held.take(hash)) {
      drop(place, shard, held);
    }
  }

  private synchronized void drop(Place place, int shard, @Nullable HeldFilter held) {
    if (held != null && place.filters.compareAndSet(shard, held, null)) {
      bytes.set(Math.max(0, bytes.get() - held.bytes()));
    }
  }
}
