package dev.hindsight.compact;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.table.Root;
import dev.hindsight.compact.table.Tables;
import dev.hindsight.compact.terms.Dictionary;
import dev.hindsight.text.index.Corpus;
import dev.hindsight.text.index.ObjectWatcher;
import dev.hindsight.text.index.TermReader;
import java.util.function.IntConsumer;

/** A store as its text indexes see it. A predicate's objects are the keys of its backward table. */
record TableCorpus(Dictionary dictionary, Tables tables, Lifetime lifetime) implements Corpus {
  @Override
  public void whileOpen(Runnable work) {
    lifetime.whileOpen(work);
  }

  @Override
  public TermReader terms() {
    return dictionary.snapshot()::read;
  }

  @Override
  public long triples(int predicate) {
    Root root = tables.current();
    int number = root.numberOf(predicate);
    return number < 0 ? 0 : root.table(number).rowsAndChanges();
  }

  @Override
  public long watch(int predicate, IntConsumer present, ObjectWatcher later) {
    Root root;
    long version;
    synchronized (tables) {
      version = tables.applied();
      root = requireNonNull(tables.hold(version));
      tables.watchers.put(backward(predicate), later);
    }
    try {
      root.table(backward(predicate)).forEachKey(present);
      return version;
    } finally {
      root.release();
    }
  }

  @Override
  public void unwatch(int predicate, ObjectWatcher watcher) {
    tables.watchers.remove(backward(predicate), watcher);
  }

  private int backward(int predicate) {
    return tables.current().numberOf(predicate) + 1;
  }
}
