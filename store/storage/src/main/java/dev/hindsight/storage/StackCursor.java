package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches any pattern across the {@link ActiveLayers} of a stack, from the oldest up. Mostly a
 * single layer has rows for it, and they are copied out unexamined.
 */
final class StackCursor implements ShardView.Cursor {
  private final ActiveLayers active;
  private Runnable pause = () -> {};
  private int position;
  private boolean started;
  private boolean copying;

  /** Whether the current layer's rows are all matches but for the triples that they repeat. */
  private boolean copyingTriples;

  /** While layers are counted from the newest down, the triples that those so far mention. */
  private @Nullable SeenTriples seen;

  private int checkedGraph;
  private boolean checkedGraphCounts;

  // The last match from the current layer.
  private int subject;
  private int predicate;
  private int object;
  private int graph;

  StackCursor(Stack stack) {
    active = new ActiveLayers(stack, () -> pause.run());
  }

  @Override
  public void preferObjectOrder() {
    active.preferObjectOrder();
  }

  @Override
  public void pauseWith(Runnable pause) {
    this.pause = pause;
  }

  @Override
  public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {
    active.seek(true, subject, predicate, object, graphs);
    started = false;
    enter(0);
  }

  @Override
  public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {
    active.seek(false, subject, predicate, object, graphs);
    started = false;
    enter(0);
  }

  /** Moves to one of the active layers, or past those that cannot give a match. */
  private void enter(int first) {
    position = first;
    while (position < active.count && active.isExcluded(position)) {
      position++;
    }
    subject = 0;
    checkedGraph = 0;
    boolean whole = position == active.count - 1 && active.isWhole(position);
    copyingTriples =
        whole && active.distinct && requireNonNull(active.segment(position)).repeatsTriples;
    copying = whole && !copyingTriples;
  }

  @Override
  public int next(
      int @Nullable [] subjects,
      int @Nullable [] predicates,
      int @Nullable [] objects,
      int @Nullable [] graphs,
      int from,
      int to) {
    started = true;
    int at = from;
    while (at < to && position < active.count) {
      if (copying || (copyingTriples && graphs == null && subject == 0)) {
        SegmentRows rows = (SegmentRows) active.rows(position);
        int end =
            copying
                ? rows.fill(subjects, predicates, objects, graphs, at, to)
                : rows.fillTriples(subjects, predicates, objects, at, to);
        LayerLink link = active.link(position);
        link.translate(subjects, at, end);
        link.translate(predicates, at, end);
        link.translate(objects, at, end);
        link.translate(graphs, at, end);
        return end - from;
      } else if (advance()) {
        set(subjects, at, subject);
        set(predicates, at, predicate);
        set(objects, at, object);
        set(graphs, at++, graph);
      } else {
        enter(position + 1);
      }
    }
    return at - from;
  }

  private static void set(int @Nullable [] column, int index, int id) {
    if (column != null) {
      column[index] = id;
    }
  }

  /** Finds the current layer's next match. */
  private boolean advance() {
    LayerLink link = active.link(position);
    Layer.Rows rows = active.rows(position);
    while (rows.advance()) {
      int rowGraph = link.id(rows.graph);
      if (rowGraph != checkedGraph) {
        checkedGraph = rowGraph;
        checkedGraphCounts = active.counts(position, rowGraph);
      }
      if (seen != null && rows.deleted) {
        seen.add(link.id(rows.subject), link.id(rows.predicate), link.id(rows.object));
      }
      if (rows.deleted || !checkedGraphCounts) {
        continue;
      }
      int rowSubject = link.id(rows.subject);
      int rowPredicate = link.id(rows.predicate);
      int rowObject = link.id(rows.object);
      if (active.isNextSubtracted(position, rowSubject, rowPredicate, rowObject, rowGraph)) {
        continue;
      }
      boolean repeated =
          active.distinct
              && (active.segment(position) != null
                  ? rowSubject == subject && rowObject == object && rowPredicate == predicate
                  : active.firstHeldGraph(position, rowSubject, rowPredicate, rowObject)
                      != rowGraph);
      if (!repeated
          && !((seen == null
                  ? active.isContested(position, rowSubject, rowObject)
                  : seen.add(rowSubject, rowPredicate, rowObject))
              && active.isHidden(position, rowSubject, rowPredicate, rowObject, rowGraph))) {
        subject = rowSubject;
        predicate = rowPredicate;
        object = rowObject;
        graph = rowGraph;
        return true;
      }
    }
    return false;
  }

  @Override
  public long estimate() {
    long count = 0;
    for (int place = position; place < active.count; place++) {
      count += active.isSubtracted(place) ? 0 : active.rows(place).remaining();
    }
    return count;
  }

  @Override
  public void skip(long matches) {
    for (long left = matches; left > 0 && position < active.count; enter(position + 1)) {
      Layer.Rows rows = active.rows(position);
      long here = rows.remaining();
      if (left < here) {
        rows.skip(left);
        return;
      }
      left -= here;
    }
  }

  @Override
  public long skipAll() {
    if (!started && position < active.count && !copying && canCountDownward()) {
      return countDownward();
    }
    long count = 0;
    for (; position < active.count; enter(position + 1)) {
      if (copying) {
        count += active.rows(position).skipAll();
      } else if (!started && active.isWorthCorrecting(position)) {
        count += active.countCorrected(position);
      } else {
        while (advance()) {
          count++;
        }
      }
    }
    return count;
  }

  private boolean canCountDownward() {
    return position < active.count - 1
        && IntStream.range(0, active.count).noneMatch(active::isSubtracted)
        && !active.isWorthCorrecting(position);
  }

  /**
   * The segments of a load share most of their terms, so each row would be looked up in every newer
   * one. From the newest down, a filter says of nearly all rows that no newer layer has them.
   */
  private long countDownward() {
    seen =
        new SeenTriples(IntStream.range(position, active.count).mapToLong(active::rowCount).sum());
    long count = 0;
    try {
      for (int place = active.count - 1, oldest = position; place >= oldest; place--) {
        enter(place);
        while (position == place && advance()) {
          count++;
        }
      }
    } finally {
      seen = null;
    }
    position = active.count;
    return count;
  }
}
