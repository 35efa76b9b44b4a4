package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.rdf.Patch;
import java.util.HashMap;
import java.util.Map;

/**
 * The stores that a patch from the change stream gives its graphs. A graph that is new to this
 * cluster goes to its store of that name, and not to the readers of the default store.
 */
final class PatchHomes implements Patch.Listener, AutoCloseable {
  private static final int ENTRY_BYTES = 100;

  private final Catalog catalog;
  private final Rights rights;
  private final PatchRepair repair;
  private final HeldRefusal refusal;
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final Map<Term, Integer> names = new HashMap<>();
  private GraphHomes prefixes = GraphHomes.EMPTY;

  /** The one that the next headers are about, and how many the present write has named. */
  private int store = GraphHomes.NONE;

  private int stores;
  private GraphHomes released = GraphHomes.EMPTY;

  /** The repair hears of each header too, with its store. */
  PatchHomes(Catalog catalog, Rights rights, PatchRepair repair, HeldRefusal refusal) {
    this.refusal = refusal;
    this.repair = repair;
    this.catalog = catalog;
    this.rights = rights;
  }

  /** A store's id, or {@link GraphHomes#NONE}. Any thread may ask once the patch has been read. */
  int home(Term graph) {
    Integer listed = names.get(graph);
    return listed == null ? prefixes.home(graph) : listed;
  }

  @Override
  public void header(String name, String value) {
    repair.header(name, value, store);
    if (name.equals("store")) {
      // A hidden store and a missing one look alike.
      Store named = catalog.layout().store(value);
      store = named != null && rights.canRead(named.id()) ? named.id() : GraphHomes.NONE;
      stores++;
    } else if (store != GraphHomes.NONE && name.equals("graph")) {
      list(GraphPrefix.parse(value).start());
    } else if (store != GraphHomes.NONE && (name.equals("prefix") || name.equals("released"))) {
      // A write that releases a prefix deletes the graphs under it, which its undoing adds.
      memory.add(ENTRY_BYTES + 3L * value.length());
      GraphHomes.Claim claim = new GraphHomes.Claim(GraphPrefix.parse(value), store);
      released = name.equals("released") ? released.seizing(claim) : released;
      prefixes = prefixes.seizing(claim);
    }
  }

  @Override
  public void adds(Slice graph) {
    if (stores == 1 && store != GraphHomes.NONE) {
      Term name = graph.toTerm();
      int present = catalog.home(name);
      if (released.home(name) == store
          && present != GraphHomes.NONE
          && present != store
          && rights.canRead(present)) {
        refusal.hold(
            new HindsightException(
                ErrorCode.CONFLICT,
                "the patch adds to the graph %s of store %s, but that name has since gone to store %s"
                    .formatted(
                        name,
                        catalog.layout().store(store).name(),
                        catalog.layout().store(present).name())));
      }
      list(name);
    }
  }

  private void list(Term graph) {
    if (catalog.home(graph) == GraphHomes.NONE
        && home(graph) != store
        && names.put(graph, store) == null) {
      memory.add(ENTRY_BYTES + (long) graph.bytes().length);
    }
  }

  @Override
  public void endWrite() {
    store = GraphHomes.NONE;
    stores = 0;
    released = GraphHomes.EMPTY;
  }

  @Override
  public void close() {
    memory.close();
  }
}
