package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.pcollections.ConsPStack;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PStack;

/** The counts of every store and predicate, and the epoch that says when they moved by much. */
final class Statistics {
  static final Statistics EMPTY = empty(0);

  private record Key(int store, Term predicate) {}

  /** {@code slot} is where its running count is, so that most commits change no map. */
  private record Tally(Counts atEpoch, int slot) {

    /** Six numbers, two reals, and a hash and a number for each heavy term. */
    long bytes() {
      return 64
          + 16L * (atEpoch.subjects().heaviest().size() + atEpoch.objects().heaviest().size());
    }
  }

  private final long epoch;
  private final PMap<Key, Tally> tallies;
  private final Longs triples;
  private final long bytes;

  /** The slots of forgotten predicates, each with a count of zero. */
  private final PStack<Integer> freeSlots;

  private Statistics(
      long epoch, PMap<Key, Tally> tallies, Longs triples, long bytes, PStack<Integer> freeSlots) {
    this.freeSlots = freeSlots;
    this.triples = triples;
    this.bytes = bytes;
    this.epoch = epoch;
    this.tallies = tallies;
  }

  private static Statistics empty(long epoch) {
    return new Statistics(epoch, HashTreePMap.empty(), Longs.ZEROS, 0, ConsPStack.empty());
  }

  long epoch() {
    return epoch;
  }

  /** No less than its tallies take when encoded. Only a new tally or a load raises it. */
  long bytes() {
    return bytes;
  }

  Counts counts(int store, Term predicate) {
    Tally tally = tally(new Key(store, predicate));
    return tally.atEpoch.scaledTo(triples.get(tally.slot));
  }

  /** One that is not there yet has the next free slot. */
  private Tally tally(Key key) {
    Tally tally = tallies.get(key);
    return tally == null
        ? new Tally(Counts.NONE, freeSlots.isEmpty() ? tallies.size() : freeSlots.getFirst())
        : tally;
  }

  /** Whether no epoch between the two was started by this store's count of this predicate. */
  boolean agreesWith(Statistics other, int store, Term predicate) {
    Key key = new Key(store, predicate);
    return tally(key).atEpoch == other.tally(key).atEpoch;
  }

  Statistics after(CommitRecord.Effect effect) {
    Key key = new Key(effect.store(), effect.predicate());
    Tally old = tally(key);
    long before = triples.get(old.slot);
    long now = Math.max(0, before + effect.tripleChange());
    Counts loaded = effect.loaded();
    if (loaded != null) {
      Counts sum = old.atEpoch.scaledTo(now).plus(loaded);
      return with(epoch + 1, key, sum, sum.triples());
    }
    if (old.atEpoch.isMovedBy(Math.abs(now - old.atEpoch.triples()))) {
      return with(epoch + 1, key, old.atEpoch.scaledTo(now), now);
    }
    if (now == before) {
      return this;
    }
    return tallies.containsKey(key)
        ? new Statistics(epoch, tallies, triples.with(old.slot, now), bytes, freeSlots)
        : with(epoch, key, old.atEpoch, now);
  }

  /** With nothing in some stores. */
  Statistics emptied(long stores) {
    Statistics rest = this;
    for (Key key : tallies.keySet()) {
      if ((stores >>> key.store & 1) != 0) {
        rest = rest.with(epoch + 1, key, Counts.NONE, 0);
      }
    }
    return rest;
  }

  /** Without some of a store's predicates, in a new epoch. It shares the other tallies. */
  Statistics without(int store, List<Term> predicates) {
    Statistics rest = new Statistics(epoch + 1, tallies, triples, bytes, freeSlots);
    for (Term predicate : predicates) {
      rest = rest.without(new Key(store, predicate));
    }
    return rest;
  }

  private Statistics without(Key key) {
    Tally old = tallies.get(key);
    return old == null
        ? this
        : new Statistics(
            epoch,
            tallies.minus(key),
            triples.with(old.slot, 0),
            bytes - old.bytes() - Catalog.bytes(key.predicate),
            freeSlots.plus(old.slot));
  }

  private Statistics with(long newEpoch, Key key, Counts atEpoch, long now) {
    Tally old = tally(key);
    Tally tally = new Tally(atEpoch, old.slot);
    boolean known = tallies.containsKey(key);
    return new Statistics(
        newEpoch,
        tallies.plus(key, tally),
        triples.with(tally.slot, now),
        bytes + tally.bytes() + (known ? -old.bytes() : Catalog.bytes(key.predicate)),
        known || freeSlots.isEmpty() ? freeSlots : freeSlots.subList(1));
  }

  void encode(Encoder out) {
    out.number(epoch).number(tallies.size());
    Map<Key, Tally> sorted =
        new TreeMap<>(Comparator.comparingInt(Key::store).thenComparing(Key::predicate));
    sorted.putAll(tallies);
    sorted.forEach(
        (key, tally) -> {
          tally.atEpoch.encode(out.number(key.store).term(key.predicate));
          out.number(triples.get(tally.slot));
        });
  }

  static Statistics decode(Decoder in) {
    long epoch = in.number();
    Statistics statistics = empty(epoch);
    for (int left = in.count(); left > 0; left--) {
      statistics =
          statistics.with(
              epoch,
              new Key(in.below(Store.MAX_STORES), in.term()),
              Counts.decode(in),
              in.number());
    }
    return statistics;
  }
}
