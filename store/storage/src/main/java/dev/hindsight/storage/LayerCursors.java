package dev.hindsight.storage;

import org.jspecify.annotations.Nullable;

/** A cursor for each layer of a stack, made when it is first needed, and sought by ids. */
final class LayerCursors {
  private final Stack stack;
  private final Runnable pause;
  private final Layer.@Nullable Rows[] cursors;

  /** By level: the predicate that was sought last, and its ordinal or 0. */
  private final int[] predicates;

  private final int[] ownPredicates;

  /** Whether a segment's pattern with neither end is read by object. Set it before any seek. */
  boolean byObject;

  LayerCursors(Stack stack, Runnable pause) {
    this.stack = stack;
    this.pause = pause;
    cursors = new Layer.Rows[stack.layers.length];
    predicates = new int[cursors.length];
    ownPredicates = new int[cursors.length];
  }

  /** A layer's cursor before the rows of a pattern, or null if it has none. */
  Layer.@Nullable Rows seek(int level, int subject, int predicate, int object) {
    LayerLink link = stack.links[level];
    int key = subject != 0 ? subject : object;
    if (predicate != 0
        && key != 0
        && !link.mayHaveList(key, KeyMarks.hash(predicate, subject == 0, key))) {
      return null;
    }
    if (predicate != predicates[level]) {
      predicates[level] = predicate;
      ownPredicates[level] = predicate == 0 ? 0 : link.ordinal(predicate);
    }
    if (ownPredicates[level] == 0 && predicate != 0) {
      return null;
    }
    int ownSubject = subject == 0 ? 0 : link.ordinal(subject);
    if (ownSubject == 0 && subject != 0) {
      return null;
    }
    int ownObject = object == 0 ? 0 : link.ordinal(object);
    if (ownObject == 0 && object != 0) {
      return null;
    }
    Layer.Rows rows = at(level);
    return rows.seek(ownSubject, ownPredicates[level], ownObject) ? rows : null;
  }

  Layer.Rows at(int level) {
    Layer.Rows rows = cursors[level];
    if (rows == null) {
      rows = stack.layers[level].rows();
      cursors[level] = rows;
      rows.pause = pause;
      if (rows instanceof SegmentRows sorted) {
        sorted.scansBackward = byObject;
      }
    }
    return rows;
  }
}
