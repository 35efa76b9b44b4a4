package dev.hindsight.compact;

import dev.hindsight.compact.table.ChangeOrder;
import dev.hindsight.compact.table.Load;
import dev.hindsight.compact.table.Pairs;
import dev.hindsight.compact.table.Sources;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import org.jspecify.annotations.Nullable;

/** Turns the quads of a commit into changes of the tables. */
record ChangeApplier(Dictionary dictionary, Tables tables) {
  /** See {@link CompactStore#apply}. */
  long apply(int store, ShardChange change, @Nullable Load load) {
    synchronized (tables) {
      long version = tables.applied() + 1;
      if (load != null) {
        tables.commit(load, version);
      }
      change.clearedGraphs().forEach(graph -> clear(store, graph, version));
      change.deletes().forEach(quad -> delete(store, quad, version));
      Quad previous = null;
      for (Quad quad : change.inserts()) {
        insert(store, quad, previous, version);
        previous = quad;
      }
      tables.reached(version);
      return version;
    }
  }

  private void clear(int store, Term graph, long version) {
    if (graph.equals(ShardChange.EVERY_GRAPH)) {
      tables.sources.clearStore(store, version, tables.oldestInUse());
      return;
    }
    int source = tables.sources.find(dictionary.find(graph), store);
    if (source != Sources.NONE) {
      tables.sources.clear(source, version, tables.oldestInUse());
    }
  }

  private void delete(int store, Quad quad, long version) {
    int source = tables.sources.find(dictionary.find(quad.graph()), store);
    int predicate = source == Sources.NONE ? 0 : dictionary.find(quad.predicate());
    int number = predicate == 0 ? -1 : tables.current().numberOf(predicate);
    int subject = number < 0 ? 0 : dictionary.find(quad.subject());
    int object = subject == 0 ? 0 : dictionary.find(quad.object());
    if (object != 0) {
      change(number, subject, object, ChangeOrder.ofChange(version, false), source);
    }
  }

  private void insert(int store, Quad quad, @Nullable Quad previous, long version) {
    int graph = dictionary.intern(quad.graph());
    int subject = dictionary.intern(quad.subject());
    int source = tables.sources.plainFor(graph, store, 1, false);
    long time = ChangeOrder.ofChange(version, true);
    change(
        tables.numberFor(dictionary.intern(quad.predicate())),
        subject,
        dictionary.intern(quad.object()),
        time,
        source);
    boolean isListed =
        previous != null
            && previous.subject().equals(quad.subject())
            && previous.graph().equals(quad.graph());
    if (!isListed && tables.sources.isIndexed(graph)) {
      tables.change(Tables.OF_GRAPHS, Pairs.of(graph, subject), time, source);
    }
  }

  private void change(int number, int subject, int object, long time, int source) {
    tables.change(number, Pairs.of(subject, object), time, source);
    tables.change(number + 1, Pairs.of(object, subject), time, source);
  }
}
