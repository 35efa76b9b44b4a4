package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/** Puts the shards' commits of one request together as whole writes, in order. */
final class Merger {
  /** Shared by the pages of all shards. */
  private static final int PAGES_BYTES = 4 << 20;

  private static final int LEAST_PAGE_BYTES = 4 << 10;
  private static final int MOST_PAGE_BYTES = 256 << 10;

  private final Range range;
  private final PatchAnswer answer;
  private final boolean namesClears;
  private final int pageBytes;
  private final PriorityQueue<ShardCursor> cursors =
      new PriorityQueue<>(
          Comparator.<ShardCursor>comparingLong(cursor -> cursor.head().version())
              .thenComparingInt(cursor -> cursor.shard().id()));

  Merger(Range range, List<ShardCursor> shards, PatchAnswer answer, boolean namesClears) {
    this.range = range;
    this.namesClears = namesClears;
    this.answer = answer;
    pageBytes = Math.clamp(PAGES_BYTES / (shards.size() + 1), LEAST_PAGE_BYTES, MOST_PAGE_BYTES);
    queue(shards);
  }

  private void queue(List<ShardCursor> shards) {
    shards.forEach(cursor -> cursor.prefetch(pageBytes));
    for (ShardCursor cursor : shards) {
      if (cursor.awaitHead()) {
        cursors.add(cursor);
      }
    }
  }

  /** Writes the next versions, as far as these notes go. */
  void write(CommitNotes notes) {
    Headers headers = new Headers(notes, range, namesClears);
    for (long version;
        (version = Math.min(headers.nextNoted(), nextCommit())) <= notes.through();
        Fiber.maybeYield()) {
      List<ShardCursor> parts = new ArrayList<>(2);
      long stores = 0;
      while (nextCommit() == version) {
        parts.add(cursors.remove());
        stores |= 1L << parts.getLast().shard().store();
      }
      headers.write(version, stores, answer);
      if (namesClears && !parts.isEmpty()) {
        range.requireNamedClears(version);
        writeClears(parts);
      }
      writeQuads(parts);
      parts.forEach(ShardCursor::pop);
      queue(parts);
    }
  }

  private long nextCommit() {
    return cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().head().version();
  }

  /** Every shard of a store clears the same graphs, so one speaks for all. */
  private void writeClears(List<ShardCursor> parts) {
    Set<Store> stores = new HashSet<>();
    for (ShardCursor part : parts) {
      Store store = range.catalog().layout().store(part.shard().store());
      if (!stores.add(store)) {
        continue;
      }
      Term replaced = part.head().replaced();
      if (replaced != null) {
        answer.header(
            "replaced",
            Term.string(
                replaced.equals(ShardChange.EVERY_GRAPH)
                    ? store.name()
                    : store.name() + " " + new GraphPrefix(replaced)));
      }
      for (Term graph : part.head().clearedGraphs()) {
        if (graph.equals(ShardChange.EVERY_GRAPH)) {
          answer.header("emptied", Term.string(store.name()));
        } else {
          answer.header("cleared", graph);
        }
      }
    }
  }

  /** All deletes come first, since a graph that changes its home leaves one store for another. */
  private void writeQuads(List<ShardCursor> parts) {

    answer.beginWrite();
    for (boolean added : new boolean[] {false, true}) {
      for (ShardCursor part : parts) {
        part.write(added, answer);
      }
    }
    answer.endWrite();
  }
}
