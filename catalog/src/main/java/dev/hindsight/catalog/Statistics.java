package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The counts of every store and predicate, and the epoch that says when they moved by much. */
final class Statistics {
  static final Statistics EMPTY = new Statistics(0, HashTreePMap.empty(), 0);

  /** Without it, the first few triples of each new predicate would each start an epoch. */
  private static final long LEAST_DRIFT_TRIPLES = 64;

  private static final Tally NOTHING = new Tally(Counts.NONE, 0);

  private record Key(int store, Term predicate) {}

  private record Tally(Counts atEpoch, long triples) {
    Tally(Counts counts) {
      this(counts, counts.triples());
    }

    /** Six numbers, two reals, and a hash and a number for each heavy term. */
    long bytes() {
      return 64
          + 16L * (atEpoch.subjects().heaviest().size() + atEpoch.objects().heaviest().size());
    }

    Counts now() {
      return atEpoch.scaledTo(triples);
    }
  }

  private final long epoch;
  private final PMap<Key, Tally> tallies;
  private final long bytes;

  private Statistics(long epoch, PMap<Key, Tally> tallies, long bytes) {
    this.bytes = bytes;
    this.epoch = epoch;
    this.tallies = tallies;
  }

  long epoch() {
    return epoch;
  }

  /** No less than its tallies take when encoded. Only a new tally or a load raises it. */
  long bytes() {
    return bytes;
  }

  Counts counts(int store, Term predicate) {
    return tallies.getOrDefault(new Key(store, predicate), NOTHING).now();
  }

  /** Whether no epoch between the two was started by this store's count of this predicate. */
  boolean agreesWith(Statistics other, int store, Term predicate) {
    Key key = new Key(store, predicate);
    return tallies.getOrDefault(key, NOTHING).atEpoch
        == other.tallies.getOrDefault(key, NOTHING).atEpoch;
  }

  Statistics after(CommitRecord.Effect effect) {
    Key key = new Key(effect.store(), effect.predicate());
    Tally old = tallies.getOrDefault(key, NOTHING);
    Tally moved = new Tally(old.atEpoch, Math.max(0, old.triples + effect.tripleChange()));
    Counts loaded = effect.loaded();
    if (loaded != null) {
      return with(epoch + 1, key, new Tally(moved.now().plus(loaded)));
    }
    long base = old.atEpoch.triples();
    if (Math.abs(moved.triples - base) > Math.max(LEAST_DRIFT_TRIPLES, base / 4)) {
      return with(epoch + 1, key, new Tally(moved.now()));
    }
    return moved.triples == old.triples ? this : with(epoch, key, moved);
  }

  private Statistics with(long newEpoch, Key key, Tally tally) {
    Tally old = tallies.get(key);
    long growth = tally.bytes() + (old == null ? Catalog.bytes(key.predicate) : -old.bytes());
    return new Statistics(newEpoch, tallies.plus(key, tally), bytes + growth);
  }

  void encode(Encoder out) {
    out.number(epoch).number(tallies.size());
    Map<Key, Tally> sorted =
        new TreeMap<>(Comparator.comparingInt(Key::store).thenComparing(Key::predicate));
    sorted.putAll(tallies);
    sorted.forEach(
        (key, tally) -> {
          tally.atEpoch.encode(out.number(key.store).term(key.predicate));
          out.number(tally.triples);
        });
  }

  static Statistics decode(Decoder in) {
    long epoch = in.number();
    Statistics statistics = new Statistics(epoch, HashTreePMap.empty(), 0);
    for (int left = in.count(); left > 0; left--) {
      statistics =
          statistics.with(
              epoch,
              new Key(in.below(Store.MAX_STORES), in.term()),
              new Tally(Counts.decode(in), in.number()));
    }
    return statistics;
  }
}
