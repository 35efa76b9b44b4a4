package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether what an update read has changed since: by predicate and key against a window of
 * recent records, and by predicate alone for a read that is older than the window. Reads that
 * {@link ChangedPlaces} proves to hold are left out of that.
 */
public final class RecentWrites {
  /** Counted in records, effects and keys. It bounds both the memory and one validation's work. */
  static final int WINDOW_WEIGHT = 100_000;

  private static final int PREDICATE_BUCKETS = 4096;

  /** No predicate has this bucket. */
  private static final int GRAPH_NAMES_BUCKET = 0;

  /** No record has this version. In the encoding, the changed places follow it. */
  private static final long PLACES = 0;

  /** Kept encoded: as objects, each record is twenty things for the collector to copy. */
  private record Written(long version, byte[] record, int weight) {}

  private final ArrayDeque<Written> window = new ArrayDeque<>();
  private final long[] changedByPredicate = new long[PREDICATE_BUCKETS];
  private ChangedPredicates byStore = new ChangedPredicates(0);
  private long forgottenThrough;
  private long everythingChanged;
  private long weight;

  /**
   * Null until a command has come that release 0.2.0 cannot have sent. So all members start it at
   * the same version, whichever of that release's snapshots each began with.
   */
  private @Nullable ChangedPlaces places;

  private ChangedPlaces places() {
    if (places == null) {
      places =
          new ChangedPlaces(
              Math.max(forgottenThrough, window.isEmpty() ? 0 : window.getLast().version));
    }
    return places;
  }

  void add(long version, CommitRecord record) {
    if (places != null || record.reliesOnHomes()) {
      places().add(version, record, changedByPredicate[GRAPH_NAMES_BUCKET] == version);
    }
    for (CommitRecord.Effect effect : record.effects()) {
      changedByPredicate[bucket(Digests.hashOf(effect.predicate()))] = version;
    }
    if (record.wholeStores() != 0) {
      everythingChanged = version;
    }
    byStore.add(version, record);
    remember(version, record);
    while (weight > WINDOW_WEIGHT) {
      Written oldest = window.removeFirst();
      weight -= oldest.weight;
      forgottenThrough = Math.max(forgottenThrough, oldest.version);
    }
  }

  /** Takes a graph to have changed, though no record lists it. */
  public void doubt(long version, Term graph) {
    if (places != null) {
      places.addGraph(version, graph);
    }
  }

  public void changeEverything(long version) {
    forgottenThrough = version;
    everythingChanged = version;
    places = places == null ? null : new ChangedPlaces(version);
    restartByStore(version);
  }

  /** Snapshots have that table from the second level on, so all members start it anew there. */
  void restartByStore(long version) {
    byStore = new ChangedPredicates(version);
  }

  void encodeByStore(Encoder out) {
    byStore.encode(out);
  }

  void decodeByStore(Decoder in) {
    byStore = ChangedPredicates.decode(in);
  }

  void addGraph(long version) {
    changedByPredicate[GRAPH_NAMES_BUCKET] = version;
  }

  boolean changed(ReadSet reads) {
    if (reads.hasAccess() && (reads.entries().isEmpty() || places().isUnchangedFor(reads))) {
      return false;
    }
    OptionalLong growth = reads.leastGrowth();
    if (growth.isEmpty()) {
      return changedAtAll(reads);
    }
    return changedAtAll(reads.strict())
        && (changedAtAll(reads.withoutGrowth())
            || mayHaveGrown(reads, Math.max(1, growth.getAsLong())));
  }

  /** It counts all that a write inserts, if that touches anything that was read. */
  private boolean mayHaveGrown(ReadSet reads, long quads) {
    return reads.version() < forgottenThrough
        || since(reads.version())
                .filter(reads.overlap())
                .mapToLong(record -> inserted(record, quads))
                .sum()
            >= quads;
  }

  private static long inserted(CommitRecord record, long ifUnknown) {
    long quads = record.isVague() ? ifUnknown : 0;
    for (CommitRecord.Effect effect : record.effects()) {
      List<CommitRecord.Key> keys = effect.keys();
      if (keys != null) {
        quads += keys.stream().filter(CommitRecord.Key::insert).count();
      } else if (effect.inserts()) {
        quads += ifUnknown;
      }
    }
    return quads;
  }

  private boolean changedAtAll(ReadSet reads) {
    if (reads.entries().stream().noneMatch(ReadSet::isMark)) {
      return anyChanged(reads);
    }
    List<Region> doubtful = places().doubtful(reads);
    return !doubtful.isEmpty() && anyChanged(reads.with(doubtful));
  }

  private boolean anyChanged(ReadSet reads) {
    if (changedByPredicate[GRAPH_NAMES_BUCKET] > reads.version()
        && reads.entries().contains(ReadSet.GRAPH_NAMES)) {
      return true;
    }
    boolean cleared = everythingChanged > reads.version();
    if (cleared && reads.stores() == ReadSet.ALL_STORES) {
      return !reads.entries().isEmpty();
    }
    if (!cleared
        && reads.entries().stream()
            .filter(entry -> !entry.equals(ReadSet.GRAPH_NAMES))
            .allMatch(
                entry ->
                    entry.predicate() != Region.ANY
                        && changedByPredicate[bucket(entry.predicate())] <= reads.version())) {
      return false;
    }
    if (reads.version() < forgottenThrough) {
      return !reads.hasAccess() || byStore.mayHaveChanged(reads);
    }
    return since(reads.version()).anyMatch(reads.overlap());
  }

  private Stream<CommitRecord> since(long version) {
    return window.reversed().stream()
        .takeWhile(written -> written.version > version)
        .map(written -> CommitRecord.decode(new Decoder(written.record)));
  }

  private void remember(long version, CommitRecord whole) {
    CommitRecord record = whole.withoutNameLists();
    int size = 1 + record.graphs().size() + record.operations().size();
    for (CommitRecord.Effect effect : record.effects()) {
      List<CommitRecord.Key> keys = effect.keys();
      size += 1 + (keys == null ? 2 * Degrees.HEAVIEST : keys.size());
    }
    Encoder out = new Encoder(256);
    record.encode(out);
    window.add(new Written(version, out.toBytes(), size));
    weight += size;
  }

  private static int bucket(long predicateHash) {
    return Math.max(GRAPH_NAMES_BUCKET + 1, (int) predicateHash & (PREDICATE_BUCKETS - 1));
  }

  void encode(Encoder out) {
    out.number(forgottenThrough).number(everythingChanged);
    Arrays.stream(changedByPredicate).forEach(out::number);
    out.number(window.size() + (places == null ? 0 : 1));
    window.forEach(
        written -> out.number(written.version).raw(written.record, 0, written.record.length));
    if (places != null) {
      places.encode(out.number(PLACES));
    }
  }

  static RecentWrites decode(Decoder in) {
    return decode(in, CommitRecord::decode);
  }

  public static RecentWrites decode(Decoder in, Function<Decoder, CommitRecord> records) {
    RecentWrites recent = new RecentWrites();
    recent.forgottenThrough = in.number();
    recent.everythingChanged = in.number();
    Arrays.setAll(recent.changedByPredicate, _ -> in.number());
    for (int left = in.count(); left > 0; left--) {
      long version = in.number();
      if (version == PLACES) {
        recent.places = ChangedPlaces.decode(in);
      } else {
        recent.remember(version, records.apply(in));
      }
    }
    return recent;
  }
}
