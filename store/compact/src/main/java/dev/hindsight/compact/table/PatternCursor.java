package dev.hindsight.compact.table;

import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a pattern from the tables. A bound subject reads forward and a bound object backward; a
 * variable predicate takes each table in turn. Small graphs are read by their subjects, which the
 * table of graphs lists.
 */
public final class PatternCursor implements ShardView.Cursor {
  private static final int ANY = ShardView.ANY;

  /** A look-up costs about as much as passing over so many rows. */
  private static final int ROWS_PER_LOOK_UP = 8;

  /** A look-up costs about as much as the {@link KeyFilters} take to rule out so many tables. */
  private static final int TABLES_PER_LOOK_UP = 256;

  private static final int MOST_SUBJECTS = 1 << 18;

  private final Root root;
  private final Visibility visibility;
  private final TableScan scan;
  private @Nullable Probes probes;
  private Runnable pause = () -> {};
  private boolean byObject;
  private ShardView.@Nullable ObjectTest objectTest;
  private int knownPredicate;
  private int knownNumber = -1;
  private long rowsPerTableAsked = -1;

  // What was sought.
  private int subject;
  private int object;
  private boolean quads;
  private int @Nullable [] graphs;
  private boolean backward;
  private int firstTable;
  private int tableCount;

  /** The subjects of the graphs, if the pattern is read by those. */
  private int @Nullable [] subjects;

  /** A step is one table, with one of those subjects. */
  private long step;

  private long steps;
  private int predicateAtHand;

  public PatternCursor(Root root, Visibility visibility) {
    this.root = root;
    this.visibility = visibility;
    scan = new TableScan(root.table(Tables.OF_GRAPHS), visibility, () -> pause.run());
  }

  @Override
  public void preferObjectOrder() {
    byObject = true;
  }

  @Override
  public void skipObjects(ShardView.ObjectTest test) {
    objectTest = test;
  }

  @Override
  public long[] split(int matchesEach) {
    return steps == 1 && subjects == null ? scan.split(matchesEach) : new long[0];
  }

  @Override
  public void restrict(long part) {
    // The parts are a table's, though later writes may have tipped this seek toward subjects.
    readBy(null);
    scan.restrict(part);
  }

  @Override
  public int nextObjects(int[] objects, int[] counts) {
    return backward && steps == 1 && !quads
        ? scan.readKeys(objects, counts)
        : ShardView.Cursor.super.nextObjects(objects, counts);
  }

  @Override
  public void pauseWith(Runnable task) {
    pause = task;
  }

  @Override
  public ShardView.@Nullable Block block() {
    return backward && object == ANY && !quads ? scan.block() : null;
  }

  private int numberOf(int predicate) {
    if (predicate != knownPredicate) {
      knownPredicate = predicate;
      knownNumber = predicate <= 0 ? -1 : root.numberOf(predicate);
    }
    return knownNumber;
  }

  @Override
  public void prepare(
      int[] pattern,
      int @Nullable [] subjectColumn,
      int @Nullable [] objectColumn,
      int from,
      int size) {
    probes = probes == null ? new Probes(visibility, () -> scan) : probes;
    int number = numberOf(pattern[1]);
    if (number < 0) {
      probes.clear();
    } else if (subjectColumn != null || pattern[0] != ANY) {
      probes.lookUp(
          root.table(number), subjectColumn, pattern[0], objectColumn, pattern[2], from, size);
    } else {
      probes.lookUp(root.table(number + 1), objectColumn, pattern[2], null, ANY, from, size);
    }
  }

  @Override
  public ShardView.@Nullable Stretch stretch(int from, boolean oneEach, int mostMatches) {
    return probes == null ? null : probes.stretch(from, oneEach, mostMatches);
  }

  @Override
  public int matchesOf(int row) {
    return probes == null ? -1 : probes.matchesOf(row);
  }

  @Override
  public void readMatches(int row, int index, int[] values, int from, int to) {
    requireNonNull(probes).readMatches(row, index, values, from, to);
  }

  @Override
  public boolean hasMatch(int row, int value) {
    return requireNonNull(probes).hasMatch(row, value);
  }

  @Override
  public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {
    seek(subject, predicate, object, graphs, false);
  }

  @Override
  public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {
    seek(subject, predicate, object, graphs, true);
  }

  private void seek(
      int wantedSubject,
      int predicate,
      int wantedObject,
      int @Nullable [] inGraphs,
      boolean withGraphs) {
    subject = wantedSubject;
    object = wantedObject;
    graphs = inGraphs;
    quads = withGraphs;
    firstTable = predicate == ANY ? Tables.FIRST_OF_PREDICATES : numberOf(predicate);
    tableCount = predicate == ANY ? (root.count() - firstTable) / 2 : firstTable < 0 ? 0 : 1;
    readBy(null);
    if (subject == ANY && inGraphs != null && tableCount > 0) {
      readBy(subjectsIfFew(inGraphs));
    }
  }

  /** Starts on some subjects, or with null on the pattern as it is. */
  private void readBy(int @Nullable [] few) {
    subjects = few;
    backward = few == null && subject == ANY && (object != ANY || byObject);
    steps = few == null ? tableCount : (long) tableCount * few.length;
    begin(0);
  }

  /** Null unless asking about each is quicker than passing over the rows of other graphs. */
  private int @Nullable [] subjectsIfFew(int[] inGraphs) {
    for (int graph : inGraphs) {
      if (!visibility.sources().isIndexed(graph)) {
        return null;
      }
    }
    long most =
        Math.min(
            MOST_SUBJECTS,
            tableCount > 1 && object == ANY
                ? rowsPerTableAsked() / ROWS_PER_LOOK_UP
                : estimateSteps() / ROWS_PER_LOOK_UP / tableCount);
    long count = inGraphs.length;
    for (int i = 0; i < inGraphs.length && count <= most; i++) {
      scan.seek(root.table(Tables.OF_GRAPHS), inGraphs[i], inGraphs[i], ANY, false, null);
      count += scan.estimate();
    }
    if (count > most) {
      return null;
    }
    int[] found = new int[(int) count];
    int size = 0;
    for (int graph : inGraphs) {
      scan.seek(root.table(Tables.OF_GRAPHS), graph, graph, ANY, false, null);
      size = scan.read(null, found, null, size, found.length);
    }
    Arrays.sort(found, 0, size);
    return IntStream.range(0, size)
        .filter(i -> i == 0 || found[i] != found[i - 1])
        .map(i -> found[i])
        .toArray();
  }

  /** The rows of all tables, over the number of those in which a subject will be sought. */
  private long rowsPerTableAsked() {
    if (rowsPerTableAsked < 0) {
      long rows = 0;
      long asked = 1L + tableCount / TABLES_PER_LOOK_UP;
      for (int number = firstTable; number < root.count(); number += 2) {
        long own = root.table(number).rowsAndChanges(-1L);
        rows += own;
        asked += own > KeyFilters.MOST_TOLD_APART ? 1 : 0;
      }
      rowsPerTableAsked = rows / asked;
    }
    return rowsPerTableAsked;
  }

  private void begin(long next) {
    step = next;
    if (tableCount > 1) {
      passTablesWithoutKey();
    }
    if (step < steps) {
      Table table = root.table(numberAtHand());
      int key = keyAtHand();
      predicateAtHand = table.predicate;
      scan.seek(
          table, key, key == ANY ? Integer.MAX_VALUE : key, backward ? ANY : object, quads, graphs);
      scan.keyTest = backward && key == ANY ? objectTest : null;
    }
  }

  private void passTablesWithoutKey() {
    int end = firstTable + 2 * tableCount + (backward ? 1 : 0);
    while (step < steps && keyAtHand() != ANY) {
      int found = root.keyFilters.next(keyAtHand(), numberAtHand(), end);
      step += (found - numberAtHand()) / 2;
      if (found < end) {
        return;
      }
    }
  }

  private int numberAtHand() {
    return firstTable + 2 * (int) (step == 0 ? 0 : step % tableCount) + (backward ? 1 : 0);
  }

  private int keyAtHand() {
    return subjects != null ? subjects[(int) (step / tableCount)] : backward ? object : subject;
  }

  @Override
  public int next(
      int @Nullable [] subjectsInto,
      int @Nullable [] predicates,
      int @Nullable [] objects,
      int @Nullable [] graphsInto,
      int from,
      int to) {
    int at = from;
    while (at < to && step < steps) {
      int end =
          scan.read(
              backward ? objects : subjectsInto,
              backward ? subjectsInto : objects,
              quads ? graphsInto : null,
              at,
              to);
      if (predicates != null) {
        Arrays.fill(predicates, at, end, predicateAtHand);
      }
      at = end;
      if (at < to) {
        begin(step + 1);
      }
    }
    return at - from;
  }

  @Override
  public long estimate() {
    return steps == 1 ? scan.estimate() : estimateSteps();
  }

  private long estimateSteps() {
    long count = 0;
    for (begin(0); step < steps; begin(step + 1)) {
      count += scan.estimate();
    }
    begin(0);
    return count;
  }

  @Override
  public void skip(long matches) {
    for (long left = matches; step < steps && (left -= scan.skip(left)) > 0; ) {
      begin(step + 1);
    }
  }

  @Override
  public long skipAll() {
    long count = 0;
    for (; step < steps; begin(step + 1)) {
      count += scan.skipAll();
    }
    return count;
  }
}
