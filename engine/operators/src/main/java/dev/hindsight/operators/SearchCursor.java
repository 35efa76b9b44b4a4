package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import dev.hindsight.text.index.Candidates;
import dev.hindsight.text.index.IndexSnapshot;
import dev.hindsight.text.index.Searchable;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A cursor for a pattern whose objects must pass some {@link TextConditions}. In place of a scan it
 * looks up the candidates of a text index, in the same view, so versions, graphs and rights count
 * as ever. Whatever else it reads, it reports as a reason to build such an index.
 */
final class SearchCursor implements ShardView.Cursor {
  private static final int LOOK_UP_EFFORT = 16;

  private final ShardRun run;
  private final Searchable view;
  private final TextConditions conditions;
  private final ShardView.Cursor rows;
  private @Nullable LongConsumer tests;

  private int predicate;
  private int @Nullable [] graphs;
  private boolean quads;

  /** Null unless the index is read. */
  private @Nullable Candidates candidates;

  private @Nullable IntSupplier objects;
  private boolean isAtObject;
  private boolean hasServed;

  /**
   * The scan of a {@code text:query} is reported whole when it begins. Searches that time out read
   * little, and need an index most.
   */
  private boolean isReportedWhole;

  private long unreported;
  private boolean hasSplit;

  SearchCursor(ShardRun run, Searchable view, TextConditions conditions, ShardView.Cursor rows) {
    this.run = run;
    this.view = view;
    this.conditions = conditions;
    this.rows = rows;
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
      int subject, int predicate, int object, int @Nullable [] graphs, boolean quads) {
    this.predicate = predicate;
    this.graphs = graphs;
    this.quads = quads;
    objects = null;
    isAtObject = false;
    boolean isScan = subject == ShardView.ANY && object == ShardView.ANY;
    candidates = isScan ? fromIndex() : null;
    isReportedWhole = isScan && conditions.isSearch();
    if (candidates == null) {
      seekRows(subject, object);
      unreported = isReportedWhole ? rows.estimate() : 0;
    }
  }

  private @Nullable Candidates fromIndex() {
    IndexSnapshot index = view.textIndex(predicate);
    if (index == null) {
      return null;
    }
    int wanted = conditions.bestRows(run);
    if (wanted == 0) {
      return conditions.candidates(run, index);
    }
    int[] subjects = new int[wanted];
    return conditions.best(
        run,
        index,
        object -> {
          seekRows(ShardView.ANY, object);
          return rows.next(subjects, null, null, null, 0, wanted);
        });
  }

  private void seekRows(int subject, int object) {
    if (quads) {
      rows.seekQuads(subject, predicate, object, graphs);
    } else {
      rows.seekTriples(subject, predicate, object, graphs);
    }
  }

  @Override
  public int next(
      int @Nullable [] subjects,
      int @Nullable [] predicates,
      int @Nullable [] objectsInto,
      int @Nullable [] graphsInto,
      int from,
      int to) {
    if (candidates == null) {
      int count = rows.next(subjects, predicates, objectsInto, graphsInto, from, to);
      tested(count);
      return count;
    }
    if (!hasServed) {
      hasServed = true;
      view.served(predicate);
    }
    int at = from;
    while (at < to) {
      if (!isAtObject) {
        int object = nextObject();
        if (object == Candidates.END) {
          break;
        }
        seekRows(ShardView.ANY, object);
      }
      at += rows.next(subjects, predicates, objectsInto, graphsInto, at, to);
      isAtObject = at == to;
    }
    return at - from;
  }

  private int nextObject() {
    run.spend(LOOK_UP_EFFORT);
    objects = objects == null ? requireNonNull(candidates).read() : objects;
    return objects.getAsInt();
  }

  private void tested(int count) {
    long triples =
        !isReportedWhole ? count : unreported > 0 && conditions.isFirstScan(run) ? unreported : 0;
    unreported = 0;
    if (triples > 0) {
      tests = tests == null ? view.textIndexes().testsOf(view.indexScope(predicate)) : tests;
      tests.accept(triples);
    }
  }

  /** From an index it may be too low, since it counts each object once. */
  @Override
  public long estimate() {
    return candidates == null ? rows.estimate() : candidates.most();
  }

  @Override
  public void skip(long matches) {
    if (candidates == null) {
      rows.skip(matches);
      return;
    }
    for (long left = matches; left > 0 && nextObject() != Candidates.END; left--) {
      isAtObject = false;
    }
  }

  @Override
  public long skipAll() {
    throw new UnsupportedOperationException(
        "matches that are yet to be filtered are never counted");
  }

  @Override
  public long[] split(int matchesEach) {
    hasSplit = true;
    return candidates == null ? rows.split(matchesEach) : new long[0];
  }

  /** The parts are those of a scan, though an index may have been finished since it was split. */
  @Override
  public void restrict(long part) {
    if (candidates != null) {
      candidates = null;
      seekRows(ShardView.ANY, ShardView.ANY);
    }
    // The cursor that cut the scan reports it for all parts.
    unreported = hasSplit ? unreported : 0;
    rows.restrict(part);
  }

  @Override
  public void preferObjectOrder() {
    rows.preferObjectOrder();
  }

  @Override
  public void prepare(
      int[] pattern, int @Nullable [] subjects, int @Nullable [] objects, int from, int size) {
    predicate = pattern[1];
    rows.prepare(pattern, subjects, objects, from, size);
  }

  @Override
  public ShardView.@Nullable Stretch stretch(int from, boolean oneEach, int mostMatches) {
    ShardView.Stretch stretch = rows.stretch(from, oneEach, mostMatches);
    tested(stretch == null ? 0 : stretch.mostMatches());
    return stretch;
  }

  @Override
  public int matchesOf(int row) {
    return rows.matchesOf(row);
  }

  @Override
  public void readMatches(int row, int index, int[] values, int from, int to) {
    rows.readMatches(row, index, values, from, to);
  }

  @Override
  public boolean hasMatch(int row, int value) {
    return rows.hasMatch(row, value);
  }
}
