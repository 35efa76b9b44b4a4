package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.table.Root;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.text.index.Corpus;
import dev.hindsight.text.index.IndexScope;
import dev.hindsight.text.index.ObjectWatcher;
import dev.hindsight.text.index.TermReader;
import java.util.function.IntConsumer;

/** A store as its text indexes see it. A predicate's objects are the keys of its backward table. */
record TableCorpus(Dictionary dictionary, Tables tables, ReferenceCount referenceCount)
    implements Corpus {
  @Override
  public void whileOpen(Runnable work) {
    referenceCount.whileOpen(work);
  }

  @Override
  public TermReader terms() {
    return dictionary.snapshot()::read;
  }

  @Override
  public boolean has(int id) {
    return dictionary.has(id);
  }

  @Override
  public long triples(IndexScope scope) {
    Root root = tables.current();
    int number = root.numberOf(scope.predicate());
    return number < 0 ? 0 : root.table(number).rowsAndChanges(scope.stores());
  }

  @Override
  public long watch(IndexScope scope, IntConsumer present, ObjectWatcher later) {
    int backward = tables.current().numberOf(scope.predicate()) + 1;
    Root root;
    long version;
    synchronized (tables) {
      version = tables.applied();
      root = requireNonNull(tables.hold(version));
      tables.watchers.add(backward, later, scope.stores());
    }
    try {
      root.table(backward).forEachKey(scope.stores(), tables.sources, present);
      return version;
    } finally {
      root.release();
    }
  }

  @Override
  public void unwatch(ObjectWatcher watcher) {
    tables.watchers.remove(watcher);
  }
}
