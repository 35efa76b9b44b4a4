package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a pattern across the layers of a stack. A row is a match unless a newer layer mentions
 * its quad or clears its graph. For triples, only the newest layer that holds one gives it, and
 * only once. Mostly a single layer has rows for a pattern, and they are copied out unexamined.
 */
final class StackCursor implements ShardView.Cursor {
  /** Counting by correction costs several probes for each newer row, and memory. */
  private static final int ROWS_PER_CORRECTION = 16;

  private static final int MAX_CORRECTIONS = 1 << 18;

  private record Triple(int subject, int predicate, int object) {}

  private final Stack stack;
  private final int floor;

  /** The graphs that any seek may read; null for all. */
  private final @Nullable GraphFilter readable;

  /** By level: the rows being read, then a second set for looking things up meanwhile. */
  private final Layer.@Nullable Rows[] cursors;

  /** The levels that have rows for the pattern, ascending. */
  private final int[] active;

  /** By level, what takes the place of its cursor where a few graphs among many are read. */
  private @Nullable GraphRows @Nullable [] picked;

  /** By active level: whether it is a bulk delete whose cursor stands on a row. */
  private final boolean[] standing;

  private int activeCount;
  private int position;
  private boolean started;
  private boolean copying;

  /** Whether the current layer's rows are all matches but for the triples that they repeat. */
  private boolean copyingTriples;

  /** The predicate that was sought last, and its ordinal in each layer, or 0 if that lacks it. */
  private int linkedPredicate;

  private final int[] ownPredicates;
  private boolean distinct;
  private boolean byObject;
  private Runnable pause = () -> {};
  private int @Nullable [] graphs;
  private int wantedSubject;
  private int wantedPredicate;
  private int wantedObject;

  /** While layers are counted from the newest down, the triples that those so far mention. */
  private @Nullable SeenTriples seen;

  private int checkedGraph;
  private boolean checkedGraphCounts;

  // The last match from the current layer.
  private int subject;
  private int predicate;
  private int object;
  private int graph;

  StackCursor(Stack stack, @Nullable GraphFilter readable) {
    this.readable = readable;
    this.stack = stack;
    floor = stack.floor();
    cursors = new Layer.Rows[2 * stack.layers.length];
    active = new int[stack.layers.length];
    standing = new boolean[active.length];
    ownPredicates = new int[active.length];
  }

  @Override
  public void preferObjectOrder() {
    byObject = true;
  }

  @Override
  public void pauseWith(Runnable pause) {
    this.pause = pause;
  }

  @Override
  public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {
    seek(true, subject, predicate, object, graphs);
  }

  @Override
  public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {
    seek(false, subject, predicate, object, graphs);
  }

  private void seek(
      boolean distinct, int subject, int predicate, int object, int @Nullable [] graphs) {
    this.distinct = distinct;
    this.graphs = graphs;
    wantedSubject = subject;
    wantedPredicate = predicate;
    wantedObject = object;
    if (predicate != linkedPredicate) {
      linkedPredicate = predicate;
      for (int level = 0; level < active.length; level++) {
        ownPredicates[level] = predicate == 0 ? 0 : stack.links[level].ordinal(predicate);
      }
    }
    picked = null;
    activeCount = 0;
    for (int level = floor; level < active.length; level++) {
      Layer.Rows rows = seekLevel(level, false, subject, predicate, object);
      if (rows != null && graphs != null) {
        rows = pick(level, rows, graphs);
      }
      if (rows != null) {
        active[activeCount++] = level;
        standing[level] = isSubtracted(level) && rows.advance();
      }
    }
    started = false;
    enter(0);
  }

  /** Reads by graph in place of a scan, if that is quicker. Null if that shows there is no row. */
  private Layer.@Nullable Rows pick(int level, Layer.Rows scan, int[] wanted) {
    LayerLink link = stack.links[level];
    GraphRows rows =
        stack.layers[level] instanceof Segment segment
            ? GraphRows.insteadOf(scan, segment, link, wanted)
            : null;
    if (rows == null) {
      return scan;
    }
    picked = picked == null ? new GraphRows[active.length] : picked;
    picked[level] = rows;
    return rows.seek(
            wantedSubject == 0 ? 0 : link.ordinal(wantedSubject),
            ownPredicates[level],
            wantedObject == 0 ? 0 : link.ordinal(wantedObject))
        ? rows
        : null;
  }

  private Layer.@Nullable Rows seekLevel(
      int level, boolean aside, int subject, int predicate, int object) {
    LayerLink link = stack.links[level];
    int ownPredicate =
        predicate == linkedPredicate
            ? ownPredicates[level]
            : predicate == 0 ? 0 : link.ordinal(predicate);
    if (ownPredicate == 0 && predicate != 0) {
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
    Layer.Rows rows = rows(level, aside);
    return rows.seek(ownSubject, ownPredicate, ownObject) ? rows : null;
  }

  private Layer.Rows rows(int level, boolean aside) {
    GraphRows few = aside || picked == null ? null : picked[level];
    if (few != null) {
      return few;
    }
    int index = aside ? active.length + level : level;
    Layer.Rows rows = cursors[index];
    if (rows == null) {
      rows = stack.layers[level].rows();
      cursors[index] = rows;
      rows.pause = pause;
      if (rows instanceof SegmentRows sorted) {
        sorted.scansBackward = byObject;
      }
    }
    return rows;
  }

  /** Moves to one of the active layers, or past those that cannot give a match. */
  private void enter(int first) {
    position = first;
    while (position < activeCount && isExcluded(active[position])) {
      position++;
    }
    subject = 0;
    checkedGraph = 0;
    boolean whole = position == activeCount - 1 && isWhole(active[position]);
    copyingTriples = whole && repeats(active[position]);
    copying = whole && !copyingTriples;
  }

  /** The id of a segment's graph, if it has just one, or 0. */
  private int onlyGraph(int level) {
    return stack.layers[level] instanceof Segment segment && segment.graphOrdinals.length == 1
        ? stack.links[level].id(segment.graphOrdinals[0])
        : 0;
  }

  private boolean isSubtracted(int level) {
    return stack.layers[level] instanceof Segment segment && segment.negated;
  }

  private boolean isExcluded(int level) {
    int only = onlyGraph(level);
    return isSubtracted(level) || (only != 0 && !counts(level, only));
  }

  private boolean repeats(int level) {
    return distinct && ((Segment) stack.layers[level]).repeatsTriples;
  }

  /** Whether each row of a layer that is not excluded is a match, newer rows and repeats aside. */
  private boolean isWhole(int level) {
    if (!(stack.layers[level] instanceof Segment segment) || segment.hasDeletions) {
      return false;
    }
    if (segment.graphOrdinals.length == 1) {
      return true;
    }
    for (int newer = level + 1; newer < active.length; newer++) {
      if (stack.layers[newer].hasClears()) {
        return false;
      }
    }
    return graphs == null && readable == null;
  }

  /** Whether a layer's rows in a graph are wanted, and not cleared. */
  private boolean counts(int level, int graph) {
    return (graphs == null || Arrays.binarySearch(graphs, graph) >= 0)
        && (readable == null || readable.test(graph))
        && !stack.clears(level + 1, active.length, graph);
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
    while (at < to && position < activeCount) {
      if (copying || (copyingTriples && graphs == null && subject == 0)) {
        int level = active[position];
        SegmentRows rows = (SegmentRows) rows(level, false);
        int end =
            copying
                ? rows.fill(subjects, predicates, objects, graphs, at, to)
                : rows.fillTriples(subjects, predicates, objects, at, to);
        LayerLink link = stack.links[level];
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
    int level = active[position];
    LayerLink link = stack.links[level];
    Layer.Rows rows = rows(level, false);
    while (rows.advance()) {
      int rowGraph = link.id(rows.graph);
      if (rowGraph != checkedGraph) {
        checkedGraph = rowGraph;
        checkedGraphCounts = counts(level, rowGraph);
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
      if (isNextSubtracted(rowSubject, rowPredicate, rowObject, rowGraph)) {
        continue;
      }
      boolean repeated =
          distinct
              && (stack.layers[level] instanceof Segment
                  ? rowSubject == subject && rowObject == object && rowPredicate == predicate
                  : firstHeldGraph(position, rowSubject, rowPredicate, rowObject) != rowGraph);
      if (!repeated
          && !((seen == null
                  ? isContested(rowSubject, rowObject)
                  : seen.add(rowSubject, rowPredicate, rowObject))
              && isHidden(position, rowSubject, rowPredicate, rowObject, rowGraph))) {
        subject = rowSubject;
        predicate = rowPredicate;
        object = rowObject;
        graph = rowGraph;
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a newer bulk delete's cursor stands on a row, and if so moves it on. Segments have one
   * order, so that finds most deleted rows without a look-up.
   */
  private boolean isNextSubtracted(int subject, int predicate, int object, int graph) {
    for (int newer = position + 1; newer < activeCount; newer++) {
      int level = active[newer];
      if (standing[level]) {
        LayerLink link = stack.links[level];
        Layer.Rows rows = rows(level, false);
        if (link.id(rows.object) == object
            && link.id(rows.subject) == subject
            && link.id(rows.predicate) == predicate
            && link.id(rows.graph) == graph) {
          standing[level] = rows.advance();
          return true;
        }
      }
    }
    return false;
  }

  /** A quick test that most rows fail: whether some newer layer knows both of a row's ends. */
  private boolean isContested(int subject, int object) {
    for (int newer = position + 1; newer < activeCount; newer++) {
      LayerLink link = stack.links[active[newer]];
      if (link.mayHave(subject) && link.mayHave(object)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a newer layer overrides a row, or gives its triple instead. */
  private boolean isHidden(int place, int subject, int predicate, int object, int graph) {
    for (int newer = place + 1; distinct && newer < activeCount; newer++) {
      if (firstHeldGraph(newer, subject, predicate, object) != 0) {
        return true;
      }
    }
    return isOverridden(place, subject, predicate, object, graph);
  }

  private boolean isOverridden(int place, int subject, int predicate, int object, int graph) {
    for (int newer = place + 1; newer < activeCount; newer++) {
      if (stack.mention(active[newer], subject, predicate, object, graph) != Layer.Mention.NONE) {
        return true;
      }
    }
    return false;
  }

  /** The first wanted graph in which an active layer's row for a triple stands, or 0. */
  private int firstHeldGraph(int place, int subject, int predicate, int object) {
    int level = active[place];
    Layer.Rows rows =
        isSubtracted(level) ? null : seekLevel(level, true, subject, predicate, object);
    while (rows != null && rows.advance()) {
      int held = stack.links[level].id(rows.graph);
      if (!rows.deleted
          && counts(level, held)
          && !isOverridden(place, subject, predicate, object, held)) {
        return held;
      }
    }
    return 0;
  }

  @Override
  public long estimate() {
    long count = 0;
    for (int place = position; place < activeCount; place++) {
      count += isSubtracted(active[place]) ? 0 : rows(active[place], false).remaining();
    }
    return count;
  }

  @Override
  public void skip(long matches) {
    for (long left = matches; left > 0 && position < activeCount; enter(position + 1)) {
      Layer.Rows rows = rows(active[position], false);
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
    if (!started && position < activeCount && !copying && canCountDownward()) {
      return countDownward();
    }
    long count = 0;
    for (; position < activeCount; enter(position + 1)) {
      if (copying) {
        count += rows(active[position], false).skipAll();
      } else if (!started && isWorthCorrecting()) {
        SegmentRows rows = (SegmentRows) rows(active[position], false);
        count += (distinct ? rows.skipTriples() : rows.skipAll()) - hiddenMatches();
      } else {
        while (advance()) {
          count++;
        }
      }
    }
    return count;
  }

  private boolean canCountDownward() {
    return position < activeCount - 1
        && Arrays.stream(active, 0, activeCount).noneMatch(this::isSubtracted)
        && !isWorthCorrecting();
  }

  /**
   * The segments of a load share most of their terms, so each row would be looked up in every newer
   * one. From the newest down, a filter says of nearly all rows that no newer layer has them.
   */
  private long countDownward() {
    seen = new SeenTriples(IntStream.range(position, activeCount).mapToLong(this::rowCount).sum());
    long count = 0;
    try {
      for (int place = activeCount - 1, oldest = position; place >= oldest; place--) {
        enter(place);
        while (position == place && advance()) {
          count++;
        }
      }
    } finally {
      seen = null;
    }
    position = activeCount;
    return count;
  }

  /** Whether to count the current layer's rows whole, less the few that newer rows hide. */
  private boolean isWorthCorrecting() {
    if (!isWhole(active[position])) {
      return false;
    }
    long allowed = Math.min(MAX_CORRECTIONS, rowCount(position) / ROWS_PER_CORRECTION);
    for (int newer = position + 1; newer < activeCount && allowed >= 0; newer++) {
      allowed -= rowCount(newer);
    }
    return allowed >= 0;
  }

  private Layer.Rows seekAgain(int place) {
    return requireNonNull(
        seekLevel(active[place], true, wantedSubject, wantedPredicate, wantedObject));
  }

  private long rowCount(int place) {
    return seekAgain(place).skipAll();
  }

  private long hiddenMatches() {
    Set<Triple> mentioned = new HashSet<>();
    for (int newer = position + 1; newer < activeCount; newer++) {
      LayerLink link = stack.links[active[newer]];
      for (Layer.Rows rows = seekAgain(newer); rows.advance(); ) {
        mentioned.add(
            new Triple(link.id(rows.subject), link.id(rows.predicate), link.id(rows.object)));
      }
    }
    int level = active[position];
    long hidden = 0;
    for (Triple triple : mentioned) {
      rows(level, true).pace();
      Layer.Rows rows = seekLevel(level, true, triple.subject, triple.predicate, triple.object);
      int all = 0;
      int lost = 0;
      for (; rows != null && rows.advance(); all++) {
        int held = stack.links[level].id(rows.graph);
        lost += isHidden(position, triple.subject, triple.predicate, triple.object, held) ? 1 : 0;
      }
      hidden += !distinct ? lost : all > 0 && lost == all ? 1 : 0;
    }
    return hidden;
  }
}
