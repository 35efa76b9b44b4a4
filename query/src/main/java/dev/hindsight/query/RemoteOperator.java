package dev.hindsight.query;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Batch;
import dev.hindsight.engine.Operator;
import dev.hindsight.engine.Plan;
import dev.hindsight.engine.Run;
import dev.hindsight.engine.Sink;
import dev.hindsight.engine.Table;
import dev.hindsight.engine.TupleSet;
import dev.hindsight.engine.fragment.Fragment;
import dev.hindsight.engine.fragment.Page;
import dev.hindsight.engine.fragment.Requests;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.wire.Fiber;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Joins batches to a fragment that stores run.
 *
 * <p>Each distinct key is sent once, to the shards that may match it, and what comes back is
 * remembered for later batches. An answer too long to remember is joined page by page instead.
 * Either way a triple that several stores hold counts once: in memory by comparing rows, and page
 * by page by asking the stores before it whether they hold the row too.
 */
final class RemoteOperator implements Operator {
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MIN_PAGE_ROWS = 16;
  private static final int BRIEF_TURNS = 8;

  /**
   * A request, the numbers of its keys, and whether rows like its own may come from another store.
   */
  private record Sent(ShardCall call, int[] keys, boolean overlaps) {}

  /** The keys that one run has asked about, and the rows that they gave. */
  private final class Memory {
    final TupleSet keys = new TupleSet(fragment.keys().length);
    final Table rows = new Table(tableSlots);
    final List<Sent> pending = new ArrayList<>();
    boolean mayLackStores;
    int unreadKeys;
    long bytes;
  }

  private final Leaves.Dispatch dispatch;
  private final Fragment fragment;
  private final byte[] fragmentBytes;
  private final Router router;
  private final boolean defaultAsNamed;
  private final boolean isCoverable;

  /** The key's number, from 1, then the outputs. */
  private final int[] tableSlots;

  /**
   * Prepares a fragment.
   *
   * @param defaultAsNamed whether its named graphs are those that make up the default graph
   */
  RemoteOperator(Catalog catalog, Leaves.Dispatch dispatch, boolean defaultAsNamed) {
    this.dispatch = dispatch;
    this.defaultAsNamed = defaultAsNamed;
    fragment = dispatch.fragment();
    fragmentBytes = fragment.toBytes();
    router = new Router(catalog, dispatch.stores(), dispatch.route(), fragment.keys());
    isCoverable = Long.bitCount(dispatch.stores()) > 1 && router.bindsSubject();
    tableSlots =
        IntStream.concat(IntStream.of(dispatch.keySlot()), Arrays.stream(fragment.outputs()))
            .toArray();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    ask((QueryRun) run, memory(run, input), input, -1L, true);
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return join((QueryRun) run, input, -1L, true, sink);
  }

  private boolean join(QueryRun run, Batch input, long stores, boolean covered, Sink sink) {
    Memory memory = memory(run, input);
    Batch keyed = input.with(dispatch.keySlot(), ask(run, memory, input, stores, covered));
    Sink unkeyed = batch -> sink.accept(batch.without(dispatch.keySlot()));
    List<Sent> pending = memory.pending;
    if (pending.isEmpty()) {
      run.count(dispatch.firstItem(), memory.unreadKeys, 0);
      memory.unreadKeys = 0;
      return memory.rows.join(run, keyed, unkeyed);
    }
    List<List<Page>> pages = firstPages(run, pending);
    boolean complete = true;
    for (List<Page> own : pages) {
      complete &= own.getLast().isLast();
    }
    if (!complete) {
      forget(run, memory);
      if (memory.mayLackStores && pending.stream().anyMatch(Sent::overlaps)) {
        // Page by page, a row is left to the first store that holds it, so all must be asked.
        pending.forEach(sent -> sent.call.close());
        return join(run, input, stores, false, sink);
      }
      return stream(run, memory, pages, keyed, unkeyed);
    }
    remember(run, memory, pages);
    return memory.rows.join(run, keyed, unkeyed);
  }

  /**
   * Reads until every answer has ended or proved long. Replicas cut pages by time as well as by
   * size, so a short answer may take many. They are asked for in turn, so that all shards work.
   */
  private List<List<Page>> firstPages(QueryRun run, List<Sent> calls) {
    int full = firstPageRows(run);
    // With this many rows in hand from one shard, slower ones are waited for only briefly.
    int enough = dispatch.pageRows() == Long.MAX_VALUE ? full : 1;
    List<List<Page>> pages = new ArrayList<>(calls.size());
    calls.forEach(_ -> pages.add(new ArrayList<>(1)));
    int[] rows = new int[calls.size()];
    int most = 0;
    boolean more = true;
    for (int turn = 0; more && (turn < BRIEF_TURNS || most < enough); turn++) {
      more = false;
      for (int i = 0; i < rows.length; i++) {
        if (turn == 0 || (rows[i] < full && !pages.get(i).getLast().isLast())) {
          Page page = nextPage(run, calls.get(i), full);
          pages.get(i).add(page);
          rows[i] += page.rows();
          most = Math.max(most, rows[i]);
          if (rows[i] < full && !page.isLast()) {
            calls.get(i).call.readAhead(full);
            more = true;
          }
        }
      }
    }
    return pages;
  }

  private Memory memory(Run run, Batch input) {
    Memory memory = run.local(this, Memory::new);
    if (memory.pending.isEmpty()
        && (memory.rows.size() + memory.keys.size() > 8 * run.batchRows()
            || isInTheWay(memory, input))
        && fragment.keys().length > 0) {
      forget(run, memory);
      return run.local(this, Memory::new);
    }
    return memory;
  }

  /** A few new keys, as on each level of a deep path, are not worth indexing all old rows again. */
  private boolean isInTheWay(Memory memory, Batch input) {
    if (memory.rows.size() < 16L * input.size() + 256) {
      return false;
    }
    int[][] columns = input.columns(fragment.keys());
    return IntStream.range(0, input.size()).allMatch(row -> memory.keys.find(columns, row) < 0);
  }

  private void forget(Run run, Memory memory) {
    run.forget(this);
    run.release(memory.bytes);
  }

  /**
   * Sends the keys that are new, and returns each row's key number.
   *
   * @param covered whether to leave out the stores that {@link Covers} allows
   */
  private int[] ask(QueryRun run, Memory memory, Batch input, long stores, boolean covered) {
    int first = memory.keys.size();
    int[][] columns = input.columns(fragment.keys());
    int[] numbers = new int[input.size()];
    memory.keys.expect(input.size());
    for (int row = 0; row < numbers.length; row++) {
      numbers[row] = memory.keys.add(columns, row) + 1;
    }
    if (memory.keys.size() > first) {
      memory.unreadKeys += memory.keys.size() - first;
      Dataset dataset =
          defaultAsNamed
              ? new Dataset(null, run.query().dataset().defaultGraphs())
              : run.query().dataset();
      Covers.Probe covers =
          covered && isCoverable
              ? run.federation().filters().covers().probe(run.query(), dispatch.route())
              : Covers.Probe.NONE;
      memory.mayLackStores |= covers != Covers.Probe.NONE;
      List<Router.Target> targets = router.route(run, memory.keys, first, stores, dataset, covers);
      boolean overlaps =
          !fragment.distinct()
              && targets.size() > 1
              && targets.getFirst().shard().store() != targets.getLast().shard().store();
      for (Router.Target target : targets) {
        send(run, memory, target, dataset, overlaps);
      }
    }
    return numbers;
  }

  private void send(
      QueryRun run, Memory memory, Router.Target target, Dataset dataset, boolean overlaps) {
    Catalog catalog = run.query().catalog();
    Shard shard = target.shard();
    int width = fragment.keys().length;
    Slice slice = new Slice();
    for (int next = 0; next < target.keys().length; ) {
      int from = next;
      Encoder keys = Encoder.SPARES.borrow();
      for (; next < target.keys().length && keys.size() < MAX_REQUEST_BYTES; next++) {
        for (int i = 0; i < width; i++) {
          int id = memory.keys.column(i)[target.keys()[next]];
          if (id == Terms.UNBOUND) {
            keys.number(0);
          } else {
            run.terms().read(id, slice);
            keys.slice(slice);
          }
        }
      }
      int[] numbers = new int[next - from];
      Arrays.setAll(numbers, i -> target.keys()[from + i] + 1);
      Encoder head = Encoder.SPARES.borrow();
      Requests.open(
          head,
          new Requests.Header(
              shard.id(),
              catalog.version(),
              catalog.lastCommit(shard.id()),
              firstPageRows(run),
              run.query().deadline().remainingMillis(),
              run.nowMillis(),
              run.footprint() != null,
              Fiber.isLong()),
          fragment,
          fragmentBytes,
          dataset,
          run);
      byte[] request = head.number(numbers.length).followedBy(keys);
      Encoder.SPARES.giveBack(head);
      Encoder.SPARES.giveBack(keys);
      memory.pending.add(
          new Sent(
              new ShardCall(run, shard, fragment, request, (long) width * numbers.length),
              numbers,
              overlaps));
    }
  }

  private int firstPageRows(QueryRun run) {
    return (int)
        Math.min(
            run.federation().limits().pageRows(),
            Math.max(MIN_PAGE_ROWS, 4 * Math.min(dispatch.pageRows(), Integer.MAX_VALUE)));
  }

  private Page nextPage(QueryRun run, Sent sent, int rows) {
    Page page = sent.call.page(rows);
    run.received(page, fragment.outputs().length);
    if (!page.isLast()) {
      // Rows that have not been joined yet still show why a run is over its budget.
      run.checkLimits();
    }
    return page;
  }

  private void remember(QueryRun run, Memory memory, List<List<Page>> pages) {
    int total = 0;
    boolean overlaps = false;
    int answering = 0;
    for (int i = 0; i < pages.size(); i++) {
      int before = total;
      for (Page page : pages.get(i)) {
        total += page.rows();
      }
      Sent sent = memory.pending.get(i);
      overlaps |= sent.overlaps;
      answering += total > before ? 1 : 0;
      if (pages.get(i).size() == 1 && pages.get(i).getFirst().entries() == 0) {
        router.wasted(run, sent.call.shard());
      }
    }
    int[][] columns = new int[tableSlots.length][total];
    int at = 0;
    for (int i = 0; i < pages.size(); i++) {
      int[] keys = memory.pending.get(i).keys;
      for (Page page : pages.get(i)) {
        page.read(run, keys, keys.length, columns, at, run.footprint());
        at += page.rows();
      }
      // Replicas count a key once for each shard that got it.
      run.count(dispatch.firstItem(), -keys.length, 0);
    }
    run.count(dispatch.firstItem(), memory.unreadKeys, 0);
    memory.unreadKeys = 0;
    Batch rows = new Batch(columns, total);
    if (overlaps && answering > 1) {
      TupleSet seen = new TupleSet(columns.length).expect(total);
      rows = rows.where(row -> seen.addIfNew(columns, row));
      if (isCoverable && rows.size() < total) {
        noteRepeats(run, memory.pending, pages, rows.size());
      }
    }
    memory.pending.clear();
    memory.rows.addAll(rows.columns(), rows.size());
    long bytes = Table.bytes(columns.length, rows.size());
    memory.bytes += bytes;
    run.reserve(bytes);
  }

  /** Tells history if one store gave all the distinct rows, and others only some of them again. */
  private void noteRepeats(QueryRun run, List<Sent> calls, List<List<Page>> pages, int distinct) {
    int[] rowsByStore = new int[Long.SIZE - Long.numberOfLeadingZeros(dispatch.stores())];
    for (int i = 0; i < calls.size(); i++) {
      for (Page page : pages.get(i)) {
        rowsByStore[calls.get(i).call.shard().store()] += page.rows();
      }
    }
    int covering = -1;
    long repeating = 0;
    for (int store = 0; store < rowsByStore.length; store++) {
      if (rowsByStore[store] == distinct) {
        covering = store;
      } else if (rowsByStore[store] > 0) {
        repeating |= 1L << store;
      }
    }
    if (covering >= 0) {
      run.federation().filters().covers().repeated(run, dispatch.route(), repeating, covering);
    }
  }

  private boolean stream(
      QueryRun run, Memory memory, List<List<Page>> firstPages, Batch keyed, Sink sink) {
    // A fragment that is stopped early never says what it read.
    if (run.footprint() != null) {
      run.footprint().overflow();
    }
    boolean wanted = memory.rows.join(run, keyed, sink);
    int maxRows = run.federation().limits().pageRows();
    RemoteOperator checker = null;
    long remindedNanos = System.nanoTime();
    for (int i = 0; wanted && i < firstPages.size(); i++) {
      Sent sent = memory.pending.get(i);
      long earlierStores = (1L << sent.call.shard().store()) - 1;
      Deque<Page> pages = new ArrayDeque<>(firstPages.set(i, List.of()));
      for (int rows = firstPageRows(run); wanted && !pages.isEmpty(); ) {
        Page page = pages.removeFirst();
        boolean more = pages.isEmpty() && !page.isLast();
        rows = (int) Math.min(maxRows, 8L * rows);
        if (more && rows == maxRows) {
          sent.call.readAhead(rows);
        }
        int[][] columns = new int[tableSlots.length][page.rows()];
        page.read(run, sent.keys, sent.keys.length, columns, 0, run.footprint());
        Batch found = new Batch(columns, page.rows());
        if (sent.overlaps && (dispatch.stores() & earlierStores) != 0 && found.size() > 0) {
          checker = checker == null ? checker(run) : checker;
          found = checker.withoutHeld(run, this, memory.keys, found, earlierStores);
        }
        Table table = new Table(tableSlots);
        table.addAll(found.columns(), found.size());
        wanted = table.join(run, keyed, sink);
        if (dispatch.forgets()) {
          run.forgetTermsIfMany();
        }
        if (wanted && more) {
          pages.add(nextPage(run, sent, rows));
        }
        if (wanted
            && System.nanoTime() - remindedNanos > run.federation().limits().keepAliveNanos()) {
          keepAlive(run, memory.pending, firstPages, i + 1);
          remindedNanos = System.nanoTime();
        }
      }
    }
    memory.pending.forEach(sent -> sent.call.stop());
    return wanted;
  }

  /** Takes a row from each later call, since a replica drops a result that nobody reads. */
  private void keepAlive(QueryRun run, List<Sent> calls, List<List<Page>> pages, int from) {
    for (int i = from; i < calls.size(); i++) {
      if (!pages.get(i).getLast().isLast()) {
        pages.get(i).add(nextPage(run, calls.get(i), 1));
      }
    }
  }

  /** The same fragment with whole rows as its keys, which so asks whether a store holds them. */
  private RemoteOperator checker(QueryRun run) {
    int[] whole =
        IntStream.concat(Arrays.stream(fragment.keys()), Arrays.stream(fragment.outputs()))
            .sorted()
            .distinct()
            .toArray();
    Fragment check =
        new Fragment(
            fragment.plan(),
            fragment.slots(),
            fragment.items(),
            fragment.parameters(),
            whole,
            new int[0],
            true);
    return new RemoteOperator(
        run.query().catalog(),
        new Leaves.Dispatch(
            check,
            dispatch.stores(),
            dispatch.route(),
            dispatch.keySlot(),
            Plan.Stage.UNCOUNTED,
            Long.MAX_VALUE,
            false),
        defaultAsNamed);
  }

  /** Those of another operator's rows that none of some stores holds. */
  private Batch withoutHeld(
      QueryRun run, RemoteOperator source, TupleSet keys, Batch found, long stores) {
    int[][] columns = new int[fragment.slots()][];
    for (int i = 0; i < source.fragment.keys().length; i++) {
      int[] values = keys.column(i);
      columns[source.fragment.keys()[i]] =
          IntStream.range(0, found.size()).map(row -> values[found.value(0, row) - 1]).toArray();
    }
    for (int i = 1; i < source.tableSlots.length; i++) {
      columns[source.tableSlots[i]] = found.columns()[i];
    }
    boolean[] held = matched(run, new Batch(columns, found.size()), stores);
    return found.where(row -> !held[row]);
  }

  /** For each row, whether one of some stores has a match. Nothing is remembered. */
  boolean[] matched(QueryRun run, Batch rows, long stores) {
    int origin = fragment.slots() - 1;
    boolean[] held = new boolean[rows.size()];
    join(
        run,
        rows.numbered(origin),
        stores,
        false,
        matches -> {
          for (int row = 0; row < matches.size(); row++) {
            held[matches.value(origin, row) - 1] = true;
          }
          return true;
        });
    if (run.existing(this) instanceof Memory memory) {
      forget(run, memory);
    }
    return held;
  }
}
