package dev.hindsight.query.plan;

import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The namespaces that each of some stores has at one end of a predicate. A store that lacks a
 * term's namespace there has no match with that term, and need not be asked.
 */
public final class NamespaceProof {
  /** A place in a triple. */
  public enum End {
    SUBJECT,
    OBJECT
  }

  private final Namespaces[] byStore;

  /** Reads the summary for a mask of stores. A null predicate stands for all. */
  public NamespaceProof(Summary summary, long stores, @Nullable Term predicate, End end) {
    byStore = new Namespaces[Long.SIZE - Long.numberOfLeadingZeros(stores)];
    Arrays.fill(byStore, Namespaces.NONE);
    Collection<Term> predicates =
        predicate != null ? List.of(predicate) : stores == 0 ? List.of() : summary.predicates();
    for (Term each : predicates) {
      for (long rest = stores & summary.stores(each); rest != 0; rest &= rest - 1) {
        int store = Long.numberOfTrailingZeros(rest);
        byStore[store] =
            byStore[store].union(
                end == End.SUBJECT ? summary.subjects(store, each) : summary.objects(store, each));
      }
    }
  }

  /** The mask of the stores that may have a term of a namespace. */
  public long stores(int namespace) {
    return stores(held -> held.contains(namespace));
  }

  /** The mask of the stores that may have a term of any of some namespaces. */
  long stores(Namespaces wanted) {
    return stores(wanted::intersects);
  }

  private long stores(Predicate<Namespaces> test) {
    long stores = 0;
    for (int store = 0; store < byStore.length; store++) {
      stores |= test.test(byStore[store]) ? 1L << store : 0;
    }
    return stores;
  }

  /** The namespaces of all the stores together. */
  Namespaces all() {
    Namespaces all = Namespaces.NONE;
    for (Namespaces held : byStore) {
      all = all.union(held);
    }
    return all;
  }
}
