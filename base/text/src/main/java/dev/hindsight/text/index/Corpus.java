package dev.hindsight.text.index;

import java.util.function.IntConsumer;

/** The data that is indexed. A term has one id for as long as it is open. For any thread. */
public interface Corpus {
  /** Runs some work during which it is not freed, unless it is closed already. */
  void whileOpen(Runnable work);

  /** Knows every id that has been given out so far. */
  TermReader terms();

  /** Whether an id has been given out. */
  boolean has(int id);

  /** About how many triples a scan of the scope reads. */
  long triples(IndexScope scope);

  /**
   * Passes a scope's present objects to one, and all that come later to the other.
   *
   * @return the version from which on the two together have them all
   */
  long watch(IndexScope scope, IntConsumer present, ObjectWatcher later);

  void unwatch(ObjectWatcher watcher);
}
