package dev.hindsight.rdf;

import dev.hindsight.core.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes one file's statements on, and notes whether there was any. */
final class WatchedSink implements QuadSink {
  private final QuadSink next;
  private boolean used;

  WatchedSink(QuadSink next) {
    this.next = next;
  }

  /** To be asked once their threads are done. */
  static boolean gotNothing(List<WatchedSink> sinks) {
    return sinks.stream().noneMatch(sink -> sink.used);
  }

  @Override
  public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    // The sinks of a file's threads may share a cache line.
    if (!used) {
      used = true;
    }
    next.accept(subject, predicate, object, graph);
  }
}
