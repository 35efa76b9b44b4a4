package dev.hindsight.query.prune;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.operators.KeyFilter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the subjects that two or more of a set of stores have been seen to hold, by their
 * hashes. It keeps a filter of each store's subjects, and lists one that another store's filter may
 * hold too. For any thread.
 */
public final class SharedSubjects {
  /** Past so many, the filter that lists them is too large to go with every request. */
  static final int MOST_SHARED = 1 << 17;

  /** An unshared subject that passes the filter only takes the slower way. */
  private static final int LISTING_BITS_PER_KEY = 14;

  private static final int BYTES_PER_SHARED = 56;

  /** The shared subjects at one moment, as a filter and as the parameter that carries it. */
  public record Listing(KeyFilter filter, Term parameter, boolean isEmpty) {}

  final long stores;

  /** Each has its subjects noted, whether or not its scan has ended. */
  final Set<Term> predicates = new HashSet<>();

  private final @Nullable HeldFilter[] byStore = new HeldFilter[Store.MAX_STORES];
  private final Set<Long> shared = new HashSet<>();
  private volatile @Nullable Listing listing;
  private long filterBytes;
  private boolean overflowed;

  /** The capacities are by store. */
  SharedSubjects(long stores, long[] capacities) {
    this.stores = stores;
    for (int store : Store.idsIn(stores).toArray()) {
      HeldFilter filter = new HeldFilter(capacities[store]);
      byStore[store] = filter;
      filterBytes += filter.bytes();
    }
  }

  /** Lists every subject that was shared at any version which has been heard of. */
  public Listing listing() {
    Listing known = listing;
    return known != null ? known : newListing();
  }

  private synchronized Listing newListing() {
    KeyFilter filter = new KeyFilter(KeyFilter.wordsFor(shared.size(), LISTING_BITS_PER_KEY));
    shared.forEach(filter::add);
    Listing made = new Listing(filter, Term.wrap(filter.toBytes()), shared.isEmpty());
    listing = made;
    return made;
  }

  /** Notes that a store has a subject, and says whether another may have it too. */
  synchronized boolean note(int store, long subject) {
    overflowed |= !requireNonNull(byStore[store]).take(subject);
    for (long rest = stores & ~(1L << store); rest != 0; rest &= rest - 1) {
      if (requireNonNull(byStore[Long.numberOfTrailingZeros(rest)]).filter().mayHold(subject)) {
        return true;
      }
    }
    return false;
  }

  synchronized void add(long subject) {
    if (shared.add(subject)) {
      listing = null;
    }
  }

  /** Whether a store has so many more subjects than expected that most would pass its filter. */
  synchronized boolean hasOverflowed() {
    return overflowed;
  }

  /** By store, about how many subjects have been noted. */
  synchronized long[] outgrown() {
    return Arrays.stream(byStore)
        .mapToLong(filter -> filter == null ? 0 : filter.added())
        .toArray();
  }

  synchronized int size() {
    return shared.size();
  }

  synchronized long bytes() {
    return filterBytes + (long) BYTES_PER_SHARED * shared.size();
  }

  /** By store, the most subjects that the catalog counts for any of some predicates. */
  static long[] counted(Catalog catalog, long stores, Set<Term> predicates) {
    long[] subjects = new long[Store.MAX_STORES];
    for (int store : Store.idsIn(stores).toArray()) {
      for (Term predicate : predicates) {
        subjects[store] =
            Math.max(subjects[store], catalog.counts(store, predicate).subjects().distinct());
      }
    }
    return subjects;
  }
}
