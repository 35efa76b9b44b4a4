package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The layers of a stack that have rows for a pattern, by place from the oldest, and which of their
 * rows are matches. A row is one unless a newer layer mentions its quad or clears its graph. For
 * triples, only the newest layer that holds one gives it.
 */
final class ActiveLayers {
  /** Counting by correction costs several probes for each newer row, and memory. */
  private static final int ROWS_PER_CORRECTION = 16;

  private static final int MAX_CORRECTIONS = 1 << 18;

  private record Triple(int subject, int predicate, int object) {}

  private final Stack stack;
  private final int floor;

  /** The graphs that any seek may read; null for all. */
  private final LayerCursors reading;

  /** For looking things up meanwhile. */
  private final LayerCursors aside;

  // By place: the level, its rows, and whether it is a bulk delete whose cursor stands on a row.
  private final int[] levels;
  private final Layer.Rows[] rows;
  private final boolean[] standing;

  int count;

  /** Whether triples are sought, and not quads. */
  boolean distinct;

  private int @Nullable [] graphs;
  private int wantedSubject;
  private int wantedPredicate;
  private int wantedObject;

  ActiveLayers(Stack stack, Runnable pause) {
    this.stack = stack;
    floor = stack.floor();
    reading = new LayerCursors(stack, pause);
    aside = new LayerCursors(stack, pause);
    levels = new int[stack.layers.length];
    rows = new Layer.Rows[levels.length];
    standing = new boolean[levels.length];
  }

  void preferObjectOrder() {
    reading.byObject = true;
    aside.byObject = true;
  }

  void seek(boolean distinct, int subject, int predicate, int object, int @Nullable [] graphs) {
    this.distinct = distinct;
    this.graphs = graphs;
    wantedSubject = subject;
    wantedPredicate = predicate;
    wantedObject = object;
    count = 0;
    for (int level = floor; level < levels.length; level++) {
      Layer.Rows found = reading.seek(level, subject, predicate, object);
      if (found != null && graphs != null) {
        found = pick(level, found, graphs);
      }
      if (found != null) {
        levels[count] = level;
        rows[count] = found;
        standing[count] = isSubtracted(count) && found.advance();
        count++;
      }
    }
  }

  /** Reads by graph in place of a scan, if that is quicker. Null if that shows there is no row. */
  private Layer.@Nullable Rows pick(int level, Layer.Rows scan, int[] wanted) {
    LayerLink link = stack.links[level];
    GraphRows few =
        stack.layers[level] instanceof Segment segment
            ? GraphRows.insteadOf(scan, segment, link, wanted)
            : null;
    if (few == null) {
      return scan;
    }
    return few.seek(
            wantedSubject == 0 ? 0 : link.ordinal(wantedSubject),
            wantedPredicate == 0 ? 0 : link.ordinal(wantedPredicate),
            wantedObject == 0 ? 0 : link.ordinal(wantedObject))
        ? few
        : null;
  }

  Layer.Rows rows(int place) {
    return rows[place];
  }

  LayerLink link(int place) {
    return stack.links[levels[place]];
  }

  /** Null for a delta. */
  @Nullable Segment segment(int place) {
    return stack.layers[levels[place]] instanceof Segment segment ? segment : null;
  }

  boolean isSubtracted(int place) {
    return stack.layers[levels[place]] instanceof Segment segment && segment.negated;
  }

  /** Whether a layer cannot give a match. */
  boolean isExcluded(int place) {
    return stack.layers[levels[place]] instanceof Segment segment
        && (segment.negated
            || (segment.graphOrdinals.length == 1
                && !counts(place, link(place).id(segment.graphOrdinals[0]))));
  }

  /** Whether each row of a layer that is not excluded is a match, newer rows and repeats aside. */
  boolean isWhole(int place) {
    return stack.layers[levels[place]] instanceof Segment segment
        && !segment.hasDeletions
        && (segment.graphOrdinals.length == 1
            || (graphs == null && !stack.clearsAbove(levels[place])));
  }

  /** Whether a layer's rows in a graph are wanted, and not cleared. */
  boolean counts(int place, int graph) {
    return (graphs == null || Arrays.binarySearch(graphs, graph) >= 0)
        && stack.shows(levels[place], graph);
  }

  /**
   * Whether a newer bulk delete's cursor stands on a row, and if so moves it on. Segments have one
   * order, so that finds most deleted rows without a look-up.
   */
  boolean isNextSubtracted(int place, int subject, int predicate, int object, int graph) {
    for (int newer = place + 1; newer < count; newer++) {
      if (standing[newer]) {
        LayerLink link = link(newer);
        Layer.Rows row = rows[newer];
        if (link.id(row.object) == object
            && link.id(row.subject) == subject
            && link.id(row.predicate) == predicate
            && link.id(row.graph) == graph) {
          standing[newer] = row.advance();
          return true;
        }
      }
    }
    return false;
  }

  /** A quick test that most rows fail: whether some newer layer knows both of a row's ends. */
  boolean isContested(int place, int subject, int object) {
    for (int newer = place + 1; newer < count; newer++) {
      if (link(newer).mayHave(subject) && link(newer).mayHave(object)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a newer layer overrides a row, or gives its triple instead. */
  boolean isHidden(int place, int subject, int predicate, int object, int graph) {
    for (int newer = place + 1; distinct && newer < count; newer++) {
      if (firstHeldGraph(newer, subject, predicate, object) != 0) {
        return true;
      }
    }
    return isOverridden(place, subject, predicate, object, graph);
  }

  private boolean isOverridden(int place, int subject, int predicate, int object, int graph) {
    for (int newer = place + 1; newer < count; newer++) {
      if (stack.mention(levels[newer], subject, predicate, object, graph) != Layer.Mention.NONE) {
        return true;
      }
    }
    return false;
  }

  /** The first wanted graph in which a layer's row for a triple stands, or 0. */
  int firstHeldGraph(int place, int subject, int predicate, int object) {
    Layer.Rows row =
        isSubtracted(place) ? null : aside.seek(levels[place], subject, predicate, object);
    while (row != null && row.advance()) {
      int held = link(place).id(row.graph);
      if (!row.deleted
          && counts(place, held)
          && !isOverridden(place, subject, predicate, object, held)) {
        return held;
      }
    }
    return 0;
  }

  /** No fewer than a layer's rows for the pattern in the wanted graphs, matching or not. */
  long rowCount(int place) {
    Layer.Rows again = seekAgain(place);
    return again instanceof GraphRows ? again.remaining() : again.skipAll();
  }

  private Layer.Rows seekAgain(int place) {
    Layer.Rows scan =
        requireNonNull(aside.seek(levels[place], wantedSubject, wantedPredicate, wantedObject));
    return graphs == null ? scan : requireNonNull(pick(levels[place], scan, graphs));
  }

  /** Whether the index by graph can count a layer's matches, newer rows aside. */
  private boolean isCountedByGraph(int place) {
    return stack.layers[levels[place]] instanceof Segment segment
        && segment.graphIndex != null
        && !segment.hasDeletions
        && graphs != null
        && wantedSubject == 0
        && wantedObject == 0
        && (!distinct || graphs.length == 1 || !segment.repeatsTriples);
  }

  /** Whether to count a layer's rows whole, less the few that newer rows hide. */
  boolean isWorthCorrecting(int place) {
    if (!isWhole(place) && !isCountedByGraph(place)) {
      return false;
    }
    long allowed = Math.min(MAX_CORRECTIONS, rowCount(place) / ROWS_PER_CORRECTION);
    for (int newer = place + 1; newer < count && allowed >= 0; newer++) {
      allowed -= rowCount(newer);
    }
    return allowed >= 0;
  }

  /** Counts the matches of a layer that is worth correcting, and has not been read from. */
  long countCorrected(int place) {
    long all;
    if (isWhole(place)) {
      SegmentRows whole = (SegmentRows) rows[place];
      all = distinct ? whole.skipTriples() : whole.skipAll();
    } else {
      LayerLink link = link(place);
      all =
          GraphRows.count(
              requireNonNull(segment(place)),
              Arrays.stream(requireNonNull(graphs))
                  .distinct()
                  .filter(graph -> counts(place, graph))
                  .map(link::ordinal),
              wantedPredicate == 0 ? 0 : link.ordinal(wantedPredicate),
              rows[place].pause);
    }
    return all - hiddenMatches(place);
  }

  /** How many of a layer's matches the newer ones hide. */
  private long hiddenMatches(int place) {
    Set<Triple> mentioned = new HashSet<>();
    for (int newer = place + 1; newer < count; newer++) {
      LayerLink link = link(newer);
      for (Layer.Rows row = seekAgain(newer); row.advance(); ) {
        mentioned.add(
            new Triple(link.id(row.subject), link.id(row.predicate), link.id(row.object)));
      }
    }
    long hidden = 0;
    for (Triple triple : mentioned) {
      aside.at(levels[place]).pace();
      Layer.Rows row = aside.seek(levels[place], triple.subject, triple.predicate, triple.object);
      int all = 0;
      int lost = 0;
      while (row != null && row.advance()) {
        int held = link(place).id(row.graph);
        if (counts(place, held)) {
          all++;
          lost += isHidden(place, triple.subject, triple.predicate, triple.object, held) ? 1 : 0;
        }
      }
      hidden += !distinct ? lost : all > 0 && lost == all ? 1 : 0;
    }
    return hidden;
  }
}
