package dev.hindsight.query.run;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.ColumnWriter;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.RowsWriter;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.FragmentRequests;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A fragment that stores run: how it is sent to a shard, and how the first rows are read. */
final class RemoteFragment {
  static final int MAX_REQUEST_BYTES = 1 << 20;

  /** An answer with this much from one shard is long, however few its rows. */
  private static final int LONG_ANSWER_BYTES = 4 << 20;

  private static final int MIN_PAGE_ROWS = 16;
  private static final int BRIEF_TURNS = 8;

  /**
   * A request, the numbers of its keys, and whether rows like its own may come from another store.
   */
  record Sent(StoreCall call, int[] keys, boolean overlaps) {}

  final Leaves.Dispatch dispatch;

  /** Whether its named graphs are those that make up the default graph. */
  final boolean defaultAsNamed;

  /** The slots of a page's columns: the key's number, from 1, then the outputs. */
  final int[] tableSlots;

  private final Fragment fragment;

  /** As requests carry it below cluster level 3, and from then on. Threads may each make them. */
  private volatile byte @Nullable [] plainForm;

  private volatile byte @Nullable [] columnarForm;

  RemoteFragment(Leaves.Dispatch dispatch, boolean defaultAsNamed) {
    this.dispatch = dispatch;
    this.defaultAsNamed = defaultAsNamed;
    fragment = dispatch.fragment();
    tableSlots =
        IntStream.concat(IntStream.of(dispatch.keySlot()), Arrays.stream(fragment.outputs()))
            .toArray();
  }

  Dataset dataset(QueryRun run) {
    Dataset dataset = run.query().dataset();
    return defaultAsNamed ? new Dataset(null, dataset.defaultGraphs()) : dataset;
  }

  /**
   * Sends a shard its keys, in as many requests as they need. It will announce over {@code quiet}
   * entries.
   */
  void send(
      QueryRun run,
      int[][] tuples,
      Destination target,
      boolean overlaps,
      long quiet,
      List<Sent> into) {
    Catalog catalog = run.query().catalog();

    Footprint footprint = run.footprint();
    if (footprint != null) {
      footprint.ask(target.store());
    }
    // Their chains may wait for stores, which must not happen while a buffer is borrowed.
    dispatch.reducers().forEach(reducer -> ReducerFilters.of(run, reducer));
    int width = fragment.keys().length;
    boolean inColumns = catalog.level() >= Release.THIRD_LEVEL;
    int[][] columns = new int[tuples.length][];
    Arrays.setAll(columns, i -> Batch.gather(tuples[i], target.keys(), target.keys().length));
    for (int next = 0; next < target.keys().length; ) {
      int from = next;
      RowsWriter keys =
          inColumns && width > 0
              ? new ColumnWriter(run, fragment.numbers().length, columns.length)
              : new KeyWriter(run);
      while (next < target.keys().length && keys.bytes() < MAX_REQUEST_BYTES) {
        next = keys.add(columns, next, target.keys().length, MAX_REQUEST_BYTES);
      }
      int[] numbers = new int[next - from];
      Arrays.setAll(numbers, i -> target.keys()[from + i] + 1);
      Encoder head = Encoder.SPARES.borrow();

      FragmentRequests.open(
          head,
          new FragmentRequests.Header(
              target.number(),
              catalog.timeline().name(),
              catalog.version(),
              target.lastCommit(catalog),
              firstPageRows(run),
              quiet,
              run.query().deadline().remainingMillis(),
              run.nowMillis(),
              footprint != null,
              catalog.level() >= Release.FOURTH_LEVEL && Fiber.hasComputedMuch(),
              Fiber.isLong() ? Fiber.clientNumber() : 0),
          fragment,
          form(inColumns),
          dataset(run),
          index -> parameter(run, index));
      byte[] request = keys.after(head.number(numbers.length));
      Encoder.SPARES.giveBack(head);
      into.add(
          new Sent(
              StoreCall.open(run, target, fragment, request, (long) width * numbers.length),
              numbers,
              overlaps));
    }
  }

  private byte[] form(boolean inColumns) {
    byte[] known = inColumns ? columnarForm : plainForm;
    if (known == null && inColumns) {
      known = fragment.withColumns().toBytes();
      columnarForm = known;
    } else if (known == null) {
      known = fragment.toBytes();
      plainForm = known;
    }
    return known;
  }

  private Term parameter(QueryRun run, int index) {
    for (Leaves.Reducer reducer : dispatch.reducers()) {
      if (reducer.parameter() == index) {
        return ReducerFilters.of(run, reducer);
      }
    }
    int[] all = fragment.parameters();
    return dispatch.subjects().needFilter() && index == all[all.length - 1]
        ? run.sharedSubjects(dispatch.stores()).parameter()
        : run.parameter(index);
  }

  /**
   * Reads until every answer has ended or proved long. Replicas cut pages by time as well as by
   * size, so a short answer may take many. They are asked for in turn, so that all shards work.
   *
   * @param mostRows once all answers together have so many, any that has filled a page is long
   * @return null if too many entries are announced
   */
  @Nullable List<List<Page>> firstPages(
      QueryRun run, List<Sent> calls, int keyCount, int mostRows, LongPredicate tooLong) {
    int pageRows = firstPageRows(run);
    boolean isLimited = dispatch.pageRows() != Long.MAX_VALUE;
    List<List<Page>> pages = new ArrayList<>(calls.size());
    calls.forEach(_ -> pages.add(new ArrayList<>(1)));
    int[] rows = new int[calls.size()];
    long[] bytes = new long[calls.size()];
    boolean[] isOpen = new boolean[calls.size()];
    Arrays.fill(isOpen, true);
    long allRows = 0;
    // With enough rows in hand from one shard, slower ones are waited for only briefly.
    boolean hasEnough = false;
    boolean more = true;
    for (int turn = 0; more && (turn < BRIEF_TURNS || !hasEnough); turn++) {
      more = false;
      long announced = 0;
      long read = 0;
      for (int i = 0; i < rows.length; i++) {
        if (isOpen[i]) {
          Page page = nextPage(run, calls.get(i), pageRows);
          pages.get(i).add(page);
          run.holdPages(run.pageBytes() + page.bytes());
          bytes[i] += page.bytes();
          rows[i] += page.rows();
          allRows += page.rows();
          boolean isLong =
              bytes[i] >= LONG_ANSWER_BYTES || (rows[i] >= pageRows && allRows >= mostRows);
          hasEnough |= isLong || (isLimited && rows[i] > 0);
          announced += page.announced();
          read += page.announced() == 0 ? page.entries() : 0;
          isOpen[i] = !isLong && !page.isLast();
          more |= isOpen[i];
          if (isOpen[i] && page.announced() == 0) {
            calls.get(i).call.readAhead(pageRows);
          }
        }
      }
      if (announced > 0) {
        if (tooLong.test(announced + read)) {
          return null;
        }
        if (dispatch.lookup() != null) {
          run.announced(
              new LongList(dispatch.lookup(), fragment.items(), keyCount, announced + read));
        }
        for (int i = 0; i < rows.length; i++) {
          if (isOpen[i]) {
            calls.get(i).call.readAhead(pageRows);
          }
        }
      }
    }
    return pages;
  }

  /** The keys that shards have counted for the fragment's first step so far. */
  long keysCounted(QueryRun run) {
    return dispatch.firstItem() < 0 ? 0 : run.rowsIn()[dispatch.firstItem()];
  }

  /** Each shard that got a key has counted it, unless its join began with another pattern. */
  void countKeysOnce(QueryRun run, long countedBefore, long keysSent, int keys) {
    long counted = keysCounted(run) - countedBefore;
    run.count(dispatch.firstItem(), Math.round((double) counted / keysSent * keys) - counted, 0);
  }

  /** What each of some shards may read unannounced. Under a LIMIT no list is read whole. */
  long quietEntries(QueryRun run, long most, int shards) {
    return dispatch.pageRows() != Long.MAX_VALUE || shards == 0
        ? Long.MAX_VALUE
        : Math.min(ListWatch.shareOf(most, shards), run.quietEntries(dispatch.lookup(), shards));
  }

  int firstPageRows(QueryRun run) {
    return (int)
        Math.min(
            run.federation().limits().pageRows(),
            Math.max(MIN_PAGE_ROWS, 4 * Math.min(dispatch.pageRows(), Integer.MAX_VALUE)));
  }

  Page nextPage(QueryRun run, Sent sent, int rows) {
    Page page = sent.call.page(rows);
    run.received(page, fragment.outputs().length);
    if (!page.isLast()) {
      // Rows that have not been joined yet still show why a run is over its budget.
      run.checkLimits();
    }
    return page;
  }
}
