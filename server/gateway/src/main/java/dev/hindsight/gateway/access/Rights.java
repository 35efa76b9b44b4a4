package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;

/** A caller's rights, as masks of stores. */
public record Rights(String name, long read, long write, long admin) {
  public static final long ALL = -1L;

  public boolean canRead(int store) {
    return (read >>> store & 1) != 0;
  }

  /** Whether it has {@code read} on {@code *}. A list of all present stores is not the same. */
  public boolean readsAll() {
    return read == ALL;
  }

  public boolean includes(Rights other) {
    return ((other.read & ~read) | (other.write & ~write) | (other.admin & ~admin)) == 0;
  }

  public boolean canWrite(int store) {
    return (write >>> store & 1) != 0;
  }

  /** Refuses the request unless the condition holds. What is needed must name no hidden store. */
  public void require(boolean condition, String needed) {
    if (!condition) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN, "the token '" + name + "' lacks the right to " + needed);
    }
  }

  public void requireAdmin() {
    require(admin == ALL, "administer every store");
  }

  /** The store with this name. To a limited token, a hidden store and a missing one look alike. */
  public Store writableStore(Layout layout, String storeName) {
    Store store = layout.store(storeName);
    require(store == null ? write == ALL : canWrite(store.id()), "write to store " + storeName);
    if (store == null) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + storeName);
    }
    return store;
  }

  /** Checks a write to a graph that, if it is new, will live in the given store. */
  public void requireWrite(Catalog catalog, Term graph, Store newHome) {
    if (write == ALL) {
      return;
    }
    int home = catalog.home(graph);
    boolean misspelt = home < 0 && graph.text().startsWith(Store.GRAPH_PREFIX);
    if (misspelt || !canWrite(home < 0 ? newHome.id() : home)) {
      require(false, "write to the graph " + nameOf(catalog, graph));
    }
  }

  public HindsightException noGraph(Catalog catalog, Term graph) {
    return new HindsightException(
        ErrorCode.NOT_FOUND, "there is no graph " + nameOf(catalog, graph));
  }

  /**
   * The default graph is named after a store that the caller may not know of. The graphs of all
   * hidden and missing stores get the same words, so that no guess at that name is confirmed.
   */
  private String nameOf(Catalog catalog, Term graph) {
    int home = catalog.home(graph);
    return readsAll() || !GraphHomes.isOwn(graph) || (home >= 0 && canRead(home))
        ? graph.toString()
        : "of that store (the default graph is the first store's)";
  }
}
