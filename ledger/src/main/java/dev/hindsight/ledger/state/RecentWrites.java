package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Decides whether what an update read has changed since: by predicate and key against a window of
 * recent records, and by predicate alone for a read that is older than the window.
 */
final class RecentWrites {
  /** Counted in records, effects and keys. It bounds both the memory and one validation's work. */
  static final int WINDOW_WEIGHT = 100_000;

  private static final int PREDICATE_BUCKETS = 4096;

  /** No predicate has this bucket. */
  private static final int GRAPH_NAMES_BUCKET = 0;

  /** Kept encoded: as objects, each record is twenty things for the collector to copy. */
  private record Written(long version, byte[] record, int weight) {}

  private final ArrayDeque<Written> window = new ArrayDeque<>();
  private final long[] changedByPredicate = new long[PREDICATE_BUCKETS];
  private long forgottenThrough;
  private long everythingChanged;
  private long weight;

  void add(long version, CommitRecord record) {
    for (CommitRecord.Effect effect : record.effects()) {
      changedByPredicate[bucket(effect.predicate().hash())] = version;
    }
    if (record.wholeStores() != 0) {
      everythingChanged = version;
    }
    remember(version, record);
    while (weight > WINDOW_WEIGHT) {
      Written oldest = window.removeFirst();
      weight -= oldest.weight;
      forgottenThrough = Math.max(forgottenThrough, oldest.version);
    }
  }

  void changeEverything(long version) {
    forgottenThrough = version;
    everythingChanged = version;
  }

  void addGraph(long version) {
    changedByPredicate[GRAPH_NAMES_BUCKET] = version;
  }

  boolean changed(ReadSet reads) {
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
                    entry.predicate() != ReadSet.ANY
                        && changedByPredicate[bucket(entry.predicate())] <= reads.version())) {
      return false;
    }
    if (reads.version() < forgottenThrough) {
      return true;
    }
    return window.reversed().stream()
        .takeWhile(written -> written.version > reads.version())
        .map(written -> CommitRecord.decode(new Decoder(written.record)))
        .anyMatch(reads.overlap());
  }

  private void remember(long version, CommitRecord record) {
    int size = 1 + record.graphs().size();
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
    out.list(
        window,
        (_, written) -> out.number(written.version).raw(written.record, 0, written.record.length));
  }

  static RecentWrites decode(Decoder in) {
    RecentWrites recent = new RecentWrites();
    recent.forgottenThrough = in.number();
    recent.everythingChanged = in.number();
    Arrays.setAll(recent.changedByPredicate, _ -> in.number());
    for (int left = in.count(); left > 0; left--) {
      recent.remember(in.number(), CommitRecord.decode(in));
    }
    return recent;
  }
}
