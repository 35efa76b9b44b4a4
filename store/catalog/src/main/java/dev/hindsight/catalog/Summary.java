package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * A superset of what each store holds, and so a proof of what it does not. A catalog keeps the same
 * object until the summary changes, so what is derived from it can be cached by identity.
 *
 * <p>A predicate may be listed by its name, by one of its {@link Digests}, or by both.
 */
public final class Summary {
  static final Summary EMPTY =
      new Summary(HashTreePMap.empty(), 0, Longs.ZEROS, 0, 0, new Object());

  private static final Entry ABSENT = new Entry(0, new Namespaces[0], new Namespaces[0]);

  /** Stands for the predicates that an {@linkplain #opened open} store may once have held. */
  private static final Term FORGOTTEN = Digests.shortOf(Term.iri("urn:x-forgotten"));

  /** The arrays have one element for each store in the mask, in order. */
  private record Entry(long stores, Namespaces[] subjects, Namespaces[] objects) {
    int rank(int store) {
      return Long.bitCount(stores & ((1L << store) - 1));
    }

    boolean has(int store) {
      return (stores >>> store & 1) != 0;
    }

    Namespaces get(Namespaces[] side, int store) {
      return has(store) ? side[rank(store)] : Namespaces.NONE;
    }

    Namespaces[] put(Namespaces[] side, int store, Namespaces value) {
      List<Namespaces> copy = new ArrayList<>(Arrays.asList(side));
      if (has(store)) {
        copy.set(rank(store), value);
      } else {
        copy.add(rank(store), value);
      }
      return copy.toArray(Namespaces[]::new);
    }
  }

  private final PMap<Term, Entry> entries;
  private final long bytes;

  /** Shared by the summaries that have grown from one first entry. */
  private final Object origin;

  /** By store, how often its part has changed. */
  private final Longs changes;

  private final long concealed;

  /** The mask of the stores of which it rules out nothing. */
  private final long open;

  /** The last answer of {@link #opened}. */
  private volatile @Nullable Summary lastOpened;

  private Summary(
      PMap<Term, Entry> entries,
      long bytes,
      Longs changes,
      long concealed,
      long open,
      Object origin) {
    this.open = open;
    this.concealed = concealed;
    this.changes = changes;
    this.origin = origin;
    this.entries = entries;
    this.bytes = bytes;
  }

  /** No less than its entries take when encoded. */
  long bytes() {
    return bytes;
  }

  /** Every predicate that any store may hold, or its digest. */
  public Set<Term> predicates() {
    return entries.keySet();
  }

  /** The mask of the stores that may hold the predicate. */
  public long stores(Term predicate) {
    return entry(predicate).stores | underDigest(predicate).stores | open;
  }

  /** The mask of the stores that have predicates whose names are not listed. */
  public long concealed() {
    return concealed;
  }

  /** Whether it has just this name, or this digest, for a store. */
  public boolean lists(int store, Term predicate) {
    return entry(predicate).has(store);
  }

  private Entry underDigest(Term predicate) {
    return concealed == 0 ? ABSENT : entry(Digests.shortOf(predicate));
  }

  public Namespaces subjects(int store, Term predicate) {
    return namespaces(store, predicate, Entry::subjects);
  }

  public Namespaces objects(int store, Term predicate) {
    return namespaces(store, predicate, Entry::objects);
  }

  private Namespaces namespaces(int store, Term predicate, Function<Entry, Namespaces[]> side) {
    if ((open >>> store & 1) != 0) {
      return Namespaces.ANY;
    }
    Entry entry = entry(predicate);
    Entry other = underDigest(predicate);
    return entry.get(side.apply(entry), store).union(other.get(side.apply(other), store));
  }

  /** True only if both say the same of a predicate, as they do until it gains something. */
  public boolean agreesWith(Summary other, Term predicate) {
    return open == other.open
        && entry(predicate) == other.entry(predicate)
        && underDigest(predicate) == other.underDigest(predicate);
  }

  /** The same within some stores. */
  public boolean agreesWith(Summary other, Term predicate, long stores) {
    return agreesWith(other, predicate)
        || Store.idsIn(stores & (stores(predicate) | other.stores(predicate)))
            .allMatch(
                store ->
                    subjects(store, predicate) == other.subjects(store, predicate)
                        && objects(store, predicate) == other.objects(store, predicate));
  }

  /** Whether one of the same origin says the same of all predicates in some stores. */
  public boolean agreesWith(Summary other, long stores) {
    return Store.idsIn(stores).allMatch(store -> changes.get(store) == other.changes.get(store));
  }

  Summary widened(int store, Term predicate, Namespaces subjects, Namespaces objects) {
    Entry old = entry(predicate);
    Namespaces oldSubjects = old.get(old.subjects, store);
    Namespaces oldObjects = old.get(old.objects, store);
    Namespaces allSubjects = oldSubjects.union(subjects);
    Namespaces allObjects = oldObjects.union(objects);
    if (allSubjects == oldSubjects && allObjects == oldObjects) {
      return this;
    }
    long before = old.has(store) ? bytes(predicate, oldSubjects, oldObjects) : 0;
    return new Summary(
        entries.plus(
            predicate,
            new Entry(
                old.stores | 1L << store,
                old.put(old.subjects, store, allSubjects),
                old.put(old.objects, store, allObjects))),
        bytes - before + bytes(predicate, allSubjects, allObjects),
        changes.with(store, changes.get(store) + 1),
        concealed | (Digests.isDigest(predicate) ? 1L << store : 0),
        open,
        entries.isEmpty() ? new Object() : origin);
  }

  /** Without some of a store's predicates. It has a new origin, since it has not just grown. */
  Summary without(int store, List<Term> predicates) {
    Summary rest = this;
    for (Term predicate : predicates) {
      Entry old = rest.entry(predicate);
      long freed =
          Store.idsIn(old.stores)
              .mapToLong(
                  each -> bytes(predicate, old.get(old.subjects, each), old.get(old.objects, each)))
              .sum();
      rest =
          new Summary(
              rest.entries.minus(predicate),
              rest.bytes - freed,
              rest.changes,
              rest.concealed,
              open,
              new Object());
      for (int other : Store.idsIn(old.stores & ~(1L << store)).toArray()) {
        rest =
            rest.widened(
                other, predicate, old.get(old.subjects, other), old.get(old.objects, other));
      }
    }
    return rest;
  }

  /** The same, except that some stores may hold anything. It is never encoded. */
  Summary opened(long stores) {
    Summary known = stores == open ? this : lastOpened;
    if (known == null || known.open != stores) {
      Summary wide = this;
      for (int store : Store.idsIn(stores).toArray()) {
        wide = wide.widened(store, FORGOTTEN, Namespaces.ANY, Namespaces.ANY);
      }
      known = new Summary(wide.entries, bytes, wide.changes, wide.concealed, stores, new Object());
      lastOpened = known;
    }
    return known;
  }

  /**
   * False for one that has lost a predicate, was opened, is of a rebuilt ledger, or was read anew.
   */
  public boolean hasSameOrigin(Summary other) {
    return origin == other.origin;
  }

  /** The predicates whose entries it does not share with another. It takes a while. */
  public Stream<Term> unsharedWith(Summary other) {
    return entries.entrySet().stream()
        .filter(each -> each.getValue() != other.entry(each.getKey()))
        .map(Map.Entry::getKey);
  }

  private static long bytes(Term predicate, Namespaces subjects, Namespaces objects) {
    return Catalog.bytes(predicate) + subjects.bytes() + objects.bytes();
  }

  private Entry entry(Term predicate) {
    Entry entry = entries.get(predicate);
    return entry == null ? ABSENT : entry;
  }

  void encode(Encoder out) {
    out.number(entries.size());
    new TreeMap<>(entries)
        .forEach(
            (predicate, entry) -> {
              out.term(predicate).number(entry.stores);
              for (int rank = 0; rank < entry.subjects.length; rank++) {
                entry.subjects[rank].encode(out);
                entry.objects[rank].encode(out);
              }
            });
  }

  static Summary decode(Decoder in) {
    Summary summary = EMPTY;
    for (int left = in.count(); left > 0; left--) {
      Term predicate = in.term();
      for (long rest = in.number(); rest != 0; rest &= rest - 1) {
        summary =
            summary.widened(
                Long.numberOfTrailingZeros(rest),
                predicate,
                Namespaces.decode(in),
                Namespaces.decode(in));
      }
    }
    return summary;
  }
}
