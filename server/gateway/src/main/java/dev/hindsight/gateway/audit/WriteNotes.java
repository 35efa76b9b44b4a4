package dev.hindsight.gateway.audit;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the audit log says that a write changes. Every store is named, however large the write. */
public final class WriteNotes {
  /** Of one list of names. */
  private static final int MOST_BYTES = 256 << 10;

  private WriteNotes() {}

  /** For a write, and the load that commits with it, if any. It takes time for each quad. */
  public static Map<String, Object> of(Write write, @Nullable BulkLoad load, Catalog catalog) {
    Set<Term> graphs = new LinkedHashSet<>();
    write.deletes().forEach(quad -> graphs.add(quad.graph()));
    write.inserts().forEach(quad -> graphs.add(quad.graph()));
    if (load != null) {
      graphs.addAll(load.graphs());
    }
    long stores = write.emptiedStores() | (load == null ? 0 : load.stores());
    for (var some : List.of(graphs, write.clearedGraphs(), write.homes().keySet())) {
      for (Term graph : some) {
        stores |= 1L << write.likelyHome(graph, catalog);
      }
    }
    for (String name : write.homes().values()) {
      Store home = catalog.layout().store(name);
      stores |= home == null ? 0 : home.mask();
    }
    Map<String, Object> notes =
        Json.object(
            "inserted", write.inserts().size() + (load == null ? 0 : load.quads(false)),
            "deleted", write.deletes().size() + (load == null ? 0 : load.quads(true)),
            "stores", namesOf(stores, catalog));
    list(notes, "graphs", graphs);
    if (load != null && !load.knowsAllGraphs()) {
      notes.put("moreGraphs", true);
    }
    if (write.emptiedStores() != 0) {
      notes.put("emptiedStores", Long.bitCount(write.emptiedStores()));
      notes.put("emptied", namesOf(write.emptiedStores(), catalog));
    }
    if (!write.clearedGraphs().isEmpty()) {
      list(notes, "cleared", write.clearedGraphs());
    }
    List<Term> created = new ArrayList<>(write.homes().keySet());
    created.removeIf(graphs::contains);
    if (!created.isEmpty()) {
      list(notes, "placed", created);
    }
    return notes;
  }

  private static List<String> namesOf(long stores, Catalog catalog) {
    List<String> names = new ArrayList<>();
    for (long rest = stores & catalog.layout().allStores(); rest != 0; rest &= rest - 1) {
      names.add(catalog.layout().store(Long.numberOfTrailingZeros(rest)).name());
    }
    return names;
  }

  private static void list(Map<String, Object> notes, String field, Collection<Term> graphs) {
    List<String> names = new ArrayList<>();
    long bytes = 0;
    for (Term graph : graphs) {
      bytes += graph.bytes().length;
      if (bytes > MOST_BYTES) {
        notes.put("moreGraphs", true);
        break;
      }
      names.add(graph.text());
    }
    notes.put(field, names);
    notes.put(field + "Count", graphs.size());
  }
}
