package dev.hindsight.operators;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run on one shard or serving copy, where {@link Plan.Match} can read. It lends its patterns
 * their cursors, and counts and notes what they look up.
 */
public abstract class ShardRun extends InterningRun {
  private static final int[] NO_ROWS = {};

  private static final int LIMIT_PER_BITMAP_BYTE = 8;
  private static final int PROBE_EFFORT = 8;
  private static final int ANNOUNCEMENT_GROWTH = 2;

  private final @Nullable Footprint footprint;
  private final int @Nullable [] defaultGraphs;
  private final int @Nullable [] namedGraphs;

  private int[] spareRows = NO_ROWS;
  private long quietEntries = Long.MAX_VALUE;
  private ShardView.@Nullable Cursor spareCursor;
  private ShardView.@Nullable Cursor briefCursor;
  private @Nullable ListBitmaps listBitmaps;
  private int hashedPredicate = UNBOUND;
  private long predicateHash = Region.ANY;
  private long probes;
  private long entries;

  /** Starts a run. It notes each pattern that it looks up in the footprint, if there is one. */
  protected ShardRun(
      ShardView view,
      Term[] parameters,
      Dataset dataset,
      @Nullable Footprint footprint,
      long nowMillis,
      int items,
      int batchRows,
      long memoryLimitBytes,
      MemoryAccount account) {
    super(view, parameters, nowMillis, items, batchRows, memoryLimitBytes, account);
    this.footprint = footprint;
    defaultGraphs = present(view, dataset.defaultGraphs());
    namedGraphs = present(view, dataset.namedGraphs());
  }

  /** For a part of another run's work, on a fork of its view. */
  ShardRun(ShardRun main, ShardView view, long memoryLimitBytes) {
    super(main, view, memoryLimitBytes);
    footprint = null;
    defaultGraphs = main.defaultGraphs;
    namedGraphs = main.namedGraphs;
  }

  /** Counts the work of a helper that has done so many parts of a scan. */
  final void absorb(ShardRun helper, int parts) {
    absorbCounts(helper);
    probes += helper.probes;
    entries += helper.entries;
    // The scan itself is in the footprint, but not the keys that the helper went on to look up.
    if (footprint != null && helper.probes > parts) {
      footprint.overflow();
    }
  }

  @Override
  protected long overheadBytes() {
    return super.overheadBytes() + (listBitmaps == null ? 0 : listBitmaps.bytes());
  }

  /** Has each pattern that is about to read more entries {@link #announce} them first. */
  public final void announcePast(long quiet) {
    quietEntries = quiet;
  }

  /** Hears how many entries a pattern will read in all. It may wait, or throw. */
  protected void announce(long ofPattern) {}

  /** The entries that a pattern may read unannounced. */
  final long quietEntries() {
    return quietEntries;
  }

  final boolean announces() {
    return quietEntries != Long.MAX_VALUE;
  }

  /** Whether a pattern with about so many matches must say what to {@link #expect}. */
  final boolean isLong(long matches) {
    return matches > quietEntries;
  }

  final void expect(long matches) {
    if (isLong(matches)) {
      quietEntries = ANNOUNCEMENT_GROWTH * matches;
      announce(matches);
    }
  }

  /** A cursor that lets other work run, however many rows it must pass over to find a match. */
  final ShardView.Cursor cursor() {
    ShardView.Cursor cursor = view().cursor();
    cursor.pauseWith(this::checkpoint);
    return cursor;
  }

  /**
   * A {@link #cursor} for use until it is given back. One after the other, a run's patterns share
   * one.
   */
  final ShardView.Cursor borrowCursor() {
    ShardView.Cursor cursor = spareCursor == null ? cursor() : spareCursor;
    spareCursor = null;
    return cursor;
  }

  /** An array of any length and content, for use until it is given back. */
  final int[] borrowRows() {
    int[] rows = spareRows;
    spareRows = NO_ROWS;
    return rows;
  }

  final void giveBack(int[] rows) {
    spareRows = rows.length > spareRows.length ? rows : spareRows;
  }

  /** One that all may use for look-ups that end before anything else runs. */
  final ShardView.Cursor briefCursor() {
    briefCursor = briefCursor == null ? cursor() : briefCursor;
    return briefCursor;
  }

  final void giveBack(ShardView.Cursor cursor) {
    spareCursor = cursor;
  }

  final ListBitmaps listBitmaps() {
    if (listBitmaps == null) {
      listBitmaps = new ListBitmaps(memoryLimitBytes() / LIMIT_PER_BITMAP_BYTE);
    }
    return listBitmaps;
  }

  /** Whether the default graph's lists may be measured and read without {@link #seek}. */
  final boolean seesPlainLists() {
    return readsEveryGraph() && !notesFootprint();
  }

  final boolean readsEveryGraph() {
    return defaultGraphs == null;
  }

  final boolean notesFootprint() {
    return footprint != null && !footprint.isTooLarge();
  }

  /** Says that some keys are about to be sought, whose terms a footprint needs. */
  final void willSeek(int @Nullable [] keys, int from, int size) {
    if (keys != null && notesFootprint()) {
      readAhead(new int[][] {keys}, from, size);
    }
  }

  /** Positions a cursor, or returns false if nothing can match. */
  final boolean seek(ShardView.Cursor cursor, int[] ids, boolean named) {
    if (footprint != null && !footprint.isTooLarge()) {
      if (ids[1] != hashedPredicate || ids[1] < 0) {
        hashedPredicate = ids[1];
        predicateHash = hash(ids[1]);
      }
      footprint.add(
          new Region(
              predicateHash,
              hash(ids[0]),
              ids[0] == UNBOUND ? hash(ids[2]) : Region.ANY,
              Region.ANY));
    }
    return peek(cursor, ids, named);
  }

  /** Like {@link #seek}, for a look-up that no answer depends on. */
  final boolean peek(ShardView.Cursor cursor, int[] ids, boolean named) {
    probes++;
    spend(PROBE_EFFORT);
    int graph = ids[3];
    if ((ids[0] | ids[1] | ids[2] | graph) < 0) {
      return false;
    }
    int[] graphs = named ? namedGraphs : defaultGraphs;
    if (graph != ShardView.ANY) {
      if (graphs != null && Arrays.binarySearch(graphs, graph) < 0) {
        return false;
      }
      graphs = new int[] {graph};
    }
    if (graphs != null && graphs.length == 0) {
      return false;
    }
    if (named) {
      cursor.seekQuads(ids[0], ids[1], ids[2], graphs);
    } else {
      cursor.seekTriples(ids[0], ids[1], ids[2], graphs);
    }
    return true;
  }

  final void scanned(ShardView.Stretch stretch) {
    probes += stretch.lookUps();
    entries += stretch.entriesRead();
    spend((long) PROBE_EFFORT * stretch.lookUps() + stretch.entriesRead());
  }

  final void probed(int count) {
    probes += count;
    spend((long) PROBE_EFFORT * count);
  }

  final void scanned(int count) {
    entries += count;
    spend(count);
  }

  public final long probes() {
    return probes;
  }

  public final long entries() {
    return entries;
  }

  private static int @Nullable [] present(ShardView view, @Nullable List<Term> graphs) {
    return graphs == null ? null : view.findAll(graphs);
  }
}
