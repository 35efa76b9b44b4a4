package dev.hindsight.query.run;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.FetchedLists;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.KeyedRows;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.prune.RedundancyProofs;
import dev.hindsight.query.prune.ShardRouter;
import dev.hindsight.query.run.RemoteFragment.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins batches to a fragment that stores run.
 *
 * <p>Each distinct key is sent once, to the shards that may match it, and what comes back is
 * remembered for later batches. Rows that several stores gave count once. An answer too long to
 * remember is a {@link LongAnswer}.
 */
final class RemoteOperator implements Operator {
  /** In batches: the keys and rows that are always remembered, and those while memory is ample. */
  private static final int LEAST_REMEMBERED = 8;

  private static final int MOST_REMEMBERED = 64;

  /** The keys that one run has asked about, and the rows that they gave. */
  private final class Memory {
    final TupleSet keys = new TupleSet(fragment.keys().length);
    final KeyedRows rows = new KeyedRows(dispatch.keySlot(), fragment.outputs().length);
    final List<Sent> pending = new ArrayList<>();

    boolean mayLackStores;
    int unreadKeys;
    long bytes;
  }

  private final Leaves.Dispatch dispatch;
  private final Fragment fragment;
  private final RemoteFragment remote;
  private final ShardRouter router;
  private final boolean isCoverable;

  /** What a run keeps its {@link Memory} under. */
  private final Object memoryKey;

  /**
   * Prepares a fragment.
   *
   * @param defaultAsNamed whether its named graphs are those that make up the default graph
   */
  RemoteOperator(Catalog catalog, Leaves.Dispatch dispatch, boolean defaultAsNamed) {
    this(catalog, dispatch, defaultAsNamed, new Object());
  }

  /** Operators with the same memory key share their rows, so any key must give them the same. */
  RemoteOperator(
      Catalog catalog, Leaves.Dispatch dispatch, boolean defaultAsNamed, Object memoryKey) {
    this.memoryKey = memoryKey;
    this.dispatch = dispatch;
    remote = new RemoteFragment(dispatch, defaultAsNamed);
    fragment = dispatch.fragment();

    router = new ShardRouter(catalog, dispatch.stores(), dispatch.route(), fragment.keys());
    isCoverable =
        Long.bitCount(dispatch.stores()) > 1
            && !dispatch.subjects().areDisjoint()
            && router.bindsSubject();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    QueryRun query = (QueryRun) run;
    if (query.calls().mayAskAhead()) {
      ask(query, memory(query), input, -1L, true, query.shortList());
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int outer = run.enter(dispatch.firstItem());
    boolean wanted = join((QueryRun) run, input, -1L, true, sink);
    run.leave(outer);
    return wanted;
  }

  Leaves.Dispatch dispatch() {
    return dispatch;
  }

  boolean hasAsked(Run run) {
    return run.existing(memoryKey) != null;
  }

  /** Leaves the rows to another operator if they would take more than so many entries. */
  boolean runUnlessLonger(QueryRun run, Batch input, Sink sink, long entries, Operator other) {
    return join(run, input, -1L, true, sink, Math.max(entries, run.shortList()), other);
  }

  /**
   * The rows of each key of a batch. Null if they would take more than so many entries, or are too
   * many to remember.
   */
  @Nullable FetchedLists lists(QueryRun run, Batch input, long entries) {
    long mostEntries = Math.max(entries, run.shortList());
    Memory memory = memory(run);
    int[] numbers = ask(run, memory, input, -1L, true, mostEntries);
    long pageBytes = run.pageBytes();
    try {
      if (!memory.pending.isEmpty()) {
        List<List<Page>> pages =
            remote.firstPages(
                run,
                memory.pending,
                Math.max(1, memory.unreadKeys),
                longRows(run, input),
                announced -> announced > mostEntries);
        if (pages == null || !areComplete(pages)) {
          discard(run);
          return null;
        }
        remember(run, memory, pages, input);
      }
      memory.unreadKeys = 0;
      return new FetchedLists(memory.rows, numbers);
    } finally {
      run.dropPages(pageBytes);
    }
  }

  private static boolean areComplete(List<List<Page>> pages) {
    for (List<Page> own : pages) {
      if (!own.getLast().isLast()) {
        return false;
      }
    }
    return true;
  }

  /** Ends the run's requests, and forgets its rows. */
  private void discard(Run run) {
    if (run.existing(memoryKey) instanceof Memory memory) {
      memory.pending.forEach(sent -> sent.call().close());
      forget(run, memory);
    }
  }

  private boolean join(QueryRun run, Batch input, long stores, boolean covered, Sink sink) {
    return join(run, input, stores, covered, sink, Long.MAX_VALUE, this);
  }

  private boolean join(
      QueryRun run,
      Batch input,
      long stores,
      boolean covered,
      Sink sink,
      long mostEntries,
      Operator otherwise) {
    long pageBytes = run.pageBytes();
    try {
      return joinPages(run, input, stores, covered, sink, mostEntries, otherwise);
    } finally {
      run.dropPages(pageBytes);
    }
  }

  private boolean joinPages(
      QueryRun run,
      Batch input,
      long stores,
      boolean covered,
      Sink sink,
      long mostEntries,
      Operator otherwise) {
    Memory memory = memory(run);
    int sentAhead = memory.unreadKeys;
    int[] numbers = ask(run, memory, input, stores, covered, mostEntries);
    Sink counting =
        batch -> {
          run.joined(dispatch.lookup(), batch.size());
          return sink.accept(batch);
        };
    List<Sent> pending = memory.pending;
    if (pending.isEmpty()) {
      run.count(dispatch.firstItem(), memory.unreadKeys, 0);
      memory.unreadKeys = 0;
      return memory.rows.join(run, input, numbers, fragment.outputs(), counting);
    }
    // Keys that were sent ahead, and whose rows have since been dropped, are not worth a long list.
    LongPredicate tooLong =
        entries ->
            entries > mostEntries
                || (sentAhead > 0
                    && entries > run.shortList()
                    && Arrays.stream(numbers).distinct().count() < memory.unreadKeys);
    List<List<Page>> pages =
        remote.firstPages(
            run, pending, Math.max(1, memory.unreadKeys), longRows(run, input), tooLong);
    if (pages == null) {
      discard(run);
      return otherwise == this
          ? join(run, input, stores, covered, sink)
          : otherwise.run(run, input, sink);
    }
    if (!areComplete(pages)) {

      forget(run, memory);
      if (memory.mayLackStores && pending.stream().anyMatch(Sent::overlaps)) {
        // Page by page, a row is left to the first store that holds it, so all must be asked.
        pending.forEach(sent -> sent.call().close());
        return join(run, input, stores, false, sink);
      }
      // A fragment that is stopped early never says what it read.
      if (run.footprint() != null) {
        run.footprint().overflow();
      }
      boolean wanted =
          memory.rows.join(run, input, numbers, fragment.outputs(), counting)
              && new LongAnswer(run, remote, memory.keys, pending, pages)
                  .join(
                      input.with(dispatch.keySlot(), numbers),
                      batch -> counting.accept(batch.without(dispatch.keySlot())));
      pending.forEach(sent -> sent.call().stop());
      return wanted;
    }
    remember(run, memory, pages, input);

    return memory.rows.join(run, input, numbers, fragment.outputs(), counting);
  }

  /** The rows from all shards past which an answer is joined as it comes, and forgotten. */
  private int longRows(QueryRun run, Batch input) {
    int most = MOST_REMEMBERED * run.batchRows();
    boolean mayWait =
        !dispatch.forgets()
            && dispatch.pageRows() == Long.MAX_VALUE
            && run.firstMatches(input) == null
            && run.hasRoomToSpare(JoinTable.bytes(remote.tableSlots.length, most));
    return mayWait ? most : 0;
  }

  private Memory memory(QueryRun run) {
    Memory memory = run.local(memoryKey, Memory::new);
    if (memory.pending.isEmpty() && isFull(run, memory) && fragment.keys().length > 0) {
      forget(run, memory);
      return run.local(memoryKey, Memory::new);
    }
    return memory;
  }

  private static boolean isFull(QueryRun run, Memory memory) {
    int held = memory.rows.size() + memory.keys.size();
    return held > LEAST_REMEMBERED * run.batchRows()
        && (held > MOST_REMEMBERED * run.batchRows() || !run.hasRoomToSpare(memory.bytes));
  }

  private void forget(Run run, Memory memory) {
    run.forget(memoryKey);
    run.release(memory.bytes);
  }

  /**
   * Sends the keys that are new, and returns each row's key number.
   *
   * @param covered whether to leave out the stores that {@link RedundancyProofs} allows
   * @param quiet the most entries that may be read unannounced
   */
  private int[] ask(
      QueryRun run, Memory memory, Batch input, long stores, boolean covered, long quiet) {
    int first = memory.keys.size();
    int[][] columns = input.columns(fragment.keys());
    int[] numbers = new int[input.size()];
    if (columns.length == 0) {
      memory.keys.add(columns, 0);
    } else {
      memory.keys.expect(input.size()).addAll(columns, 0, numbers.length, numbers);
    }
    for (int row = 0; row < numbers.length; row++) {
      numbers[row]++;
    }
    if (memory.keys.size() > first) {
      memory.unreadKeys += memory.keys.size() - first;
      Dataset dataset = remote.dataset(run);
      RedundancyProofs.Probe covers =
          covered && isCoverable
              ? run.federation().filters().redundancyProofs().probe(run.query(), dispatch.route())
              : RedundancyProofs.Probe.NONE;
      memory.mayLackStores |= covers != RedundancyProofs.Probe.NONE;
      List<ShardRouter.Target> targets =
          router.route(
              run,
              run.query(),
              memory.keys.rows(),
              first,
              stores,
              dataset,
              run.federation().filters(),
              covers);

      send(run, memory, run.destinations(targets), quiet);
    }
    return numbers;
  }

  private void send(QueryRun run, Memory memory, List<Destination> targets, long quiet) {
    boolean overlaps =
        !fragment.distinct()
            && !dispatch.subjects().areDisjoint()
            && targets.size() > 1
            && targets.getFirst().store() != targets.getLast().store();
    long ofEach = remote.quietEntries(run, quiet, targets.size());
    for (Destination target : targets) {
      remote.send(run, memory.keys.rows().columns(), target, overlaps, ofEach, memory.pending);
    }
  }

  private void remember(QueryRun run, Memory memory, List<List<Page>> pages, Batch input) {
    int total = 0;
    boolean overlaps = false;
    int answering = 0;
    for (int i = 0; i < pages.size(); i++) {
      int before = total;
      for (Page page : pages.get(i)) {
        total += page.rows();
      }
      Sent sent = memory.pending.get(i);
      overlaps |= sent.overlaps();
      answering += total > before ? 1 : 0;
      if (pages.get(i).size() == 1 && pages.get(i).getFirst().entries() == 0 && total == before) {
        for (Shard shard : sent.call().shards()) {
          router.wasted(run.query(), run.federation().filters(), shard);
        }
      }
    }
    StepCounts counts = overlaps && answering > 1 ? new StepCounts(run, dispatch) : null;
    int[][] columns = new int[remote.tableSlots.length][total];
    int at = 0;
    long countedBefore = remote.keysCounted(run);
    long keysSent = 0;
    int[] sourceEnds = new int[pages.size()];
    for (int i = 0; i < pages.size(); i++) {
      int[] keys = memory.pending.get(i).keys();

      for (Page page : pages.get(i)) {
        page.read(run, keys, keys.length, columns, at, run.footprint());
        at += page.rows();
      }

      keysSent += keys.length;
      sourceEnds[i] = at;
    }
    remote.countKeysOnce(run, countedBefore, keysSent, memory.unreadKeys);
    memory.unreadKeys = 0;
    int kept = memory.rows.add(columns, sourceEnds, memory.keys.size(), counts != null);
    if (counts != null) {
      counts.keep((double) kept / total);
      if (isCoverable && kept < total) {
        noteRepeats(run, memory.pending, pages, kept);
      }
    }
    memory.pending.clear();
    long bytes = KeyedRows.bytes(input, fragment.outputs(), kept);
    memory.bytes += bytes;
    run.reserve(bytes);
  }

  /** Tells history if one store gave all the distinct rows, and others only some of them again. */
  private void noteRepeats(QueryRun run, List<Sent> calls, List<List<Page>> pages, int distinct) {
    int[] rowsByStore = new int[Long.SIZE - Long.numberOfLeadingZeros(dispatch.stores())];
    for (int i = 0; i < calls.size(); i++) {
      for (Page page : pages.get(i)) {
        rowsByStore[calls.get(i).call().store()] += page.rows();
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
      Federation federation = run.federation();
      Query cause = run.query();
      federation
          .filters()
          .redundancyProofs()
          .repeated(
              cause,
              dispatch.route(),
              repeating,
              covering,
              new ProofScans(federation, cause)::unrepeated);
    }
  }

  /** For each row, whether one of some stores has a match. Nothing is remembered. */
  boolean[] matched(QueryRun run, Batch rows, long stores) {
    int origin = fragment.slots() - 1;
    boolean[] held = new boolean[rows.size()];
    run.seeking(
        null,
        () ->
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
                }));
    discard(run);
    return held;
  }
}
