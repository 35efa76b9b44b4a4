package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.prune.RedundancyProofs;
import dev.hindsight.query.prune.ShardRouter;
import dev.hindsight.query.run.RemoteFragment.Sent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Joins batches to a fragment whose keys nothing reads afterwards, so that stores can merge the
 * rows of different keys before those travel.
 *
 * <p>Rows that are equal but for such keys form a group. Each key goes with its row's group and
 * count, and a store answers for each group. Nothing is remembered, so a batch takes the plain way
 * if its groups are nearly as many as its rows, or if keys would be sent again and again.
 */
final class MergingOperator implements Operator {
  private static final int LEAST_ROWS_PER_GROUP = 2;
  private static final int MOST_ROWS_PER_KEY = 2;

  /** The keys that one run has sent. */
  private final class Seen {
    final TupleSet keys = new TupleSet(fragment.keys().length);
    long rows;
    boolean repeats;
  }

  private final Leaves.Dispatch dispatch;
  private final Leaves.Merging merging;
  private final Fragment fragment;
  private final RemoteFragment remote;
  private final ShardRouter router;

  MergingOperator(Catalog catalog, Leaves.Dispatch dispatch, Leaves.Merging merging) {
    this.dispatch = dispatch;
    this.merging = merging;
    fragment = dispatch.fragment();
    remote = new RemoteFragment(dispatch, false);
    router = new ShardRouter(catalog, dispatch.stores(), dispatch.route(), fragment.keys());
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (merging.plain() != null && input.size() < merging.leastRows()) {
      merging.plain().prefetch(run, input);
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Operator plain = merging.plain();
    if (plain != null
        && (input.size() < merging.leastRows()
            || Arrays.stream(fragment.outputs()).anyMatch(slot -> input.column(slot) != null)
            || run.local(this, Seen::new).repeats)) {
      return plain.run(run, input, sink);
    }
    Batch rest = input.without(merging.unread()).without(countSlots());
    int[][] kept = Arrays.stream(rest.columns()).filter(Objects::nonNull).toArray(int[][]::new);
    TupleSet groups = new TupleSet(kept.length);
    int[] numbers = new int[input.size()];
    int[] firstRows = new int[input.size() / (plain == null ? 1 : LEAST_ROWS_PER_GROUP) + 1];
    for (int row = 0; row < numbers.length && groups.size() < firstRows.length; row++) {
      firstRows[groups.size()] = row;
      numbers[row] = groups.add(kept, row);
    }
    if (plain != null && (groups.size() == firstRows.length || keysRepeat((QueryRun) run, input))) {
      return plain.run(run, input, sink);
    }
    run.took(Shortcut.MERGED_KEYS);
    int outer = run.enter(dispatch.firstItem());
    boolean wanted =
        join(
            (QueryRun) run,
            input,
            numbers,
            rest.select(firstRows, groups.size()),
            rows -> merging.arrival().run(run, rows, sink));
    run.leave(outer);
    return wanted;
  }

  /** They follow the group's number among the fragment's numbered slots. */
  private int[] countSlots() {
    return Arrays.copyOfRange(fragment.numbers(), 1, fragment.numbers().length);
  }

  private boolean keysRepeat(QueryRun run, Batch input) {
    Seen seen = run.local(this, Seen::new);
    int before = seen.keys.size();
    int[][] keys = input.columns(fragment.keys());
    seen.keys.addAll(keys, 0, input.size(), new int[input.size()]);
    seen.rows += input.size();
    seen.repeats = seen.rows > (long) MOST_ROWS_PER_KEY * seen.keys.size();
    run.reserve(JoinTable.bytes(keys.length, seen.keys.size() - before));
    long bytes = JoinTable.bytes(keys.length, seen.keys.size());
    if (!run.hasRoomToSpare(bytes)) {
      run.forget(this);
      run.release(bytes);
    }
    return seen.repeats;
  }

  private boolean join(QueryRun run, Batch input, int[] numbers, Batch groups, Sink sink) {
    int[][] keys = input.columns(fragment.keys());
    int[][] numbered = input.columns(countSlots());
    List<int[]> columns = new ArrayList<>(List.of(numbered));
    columns.addFirst(numbers);
    columns.addAll(List.of(keys));
    List<Destination> targets =
        run.destinations(
            router.route(
                run,
                run.query(),
                new Batch(keys, input.size()),
                0,
                -1L,
                remote.dataset(run),
                run.federation().filters(),
                RedundancyProofs.Probe.NONE));
    List<Sent> sent = new ArrayList<>();
    long quiet = remote.quietEntries(run, Long.MAX_VALUE, targets.size());
    for (Destination target : targets) {
      remote.send(run, columns.toArray(int[][]::new), target, false, quiet, sent);
    }
    if (merging.plain() == null && sent.size() > targets.size()) {
      throw new IllegalStateException("keys that must be grouped together took several requests");
    }
    long keysSent = sent.stream().mapToLong(each -> each.keys().length).sum();
    long countedBefore = remote.keysCounted(run);
    int[] groupNumbers = IntStream.range(0, groups.size()).toArray();
    sent.replaceAll(each -> new Sent(each.call(), groupNumbers, false));
    long pageBytes = run.pageBytes();
    try {
      List<List<Page>> pages =
          Objects.requireNonNull(remote.firstPages(run, sent, input.size(), 0, _ -> false));
      LongAnswer answer = new LongAnswer(run, remote, new TupleSet(0), sent, pages);
      boolean wanted = answer.read(found -> extend(run, groups, found, sink));
      // A fragment that is stopped early never says what it read.
      if (!wanted && run.footprint() != null) {
        run.footprint().overflow();
      }
      sent.forEach(each -> each.call().stop());
      remote.countKeysOnce(run, countedBefore, keysSent, input.size());
      if (merging.plain() != null
          && dispatch.firstItem() < 0
          && dispatch.lookup() != null
          && fragment.items().length == 0) {
        // History learns a lone pattern's fan-out from the rows that pass here.
        run.count(dispatch.lookup().item(), 0, answer.unsentEntries());
      }
      return wanted;
    } finally {
      run.dropPages(pageBytes);
    }
  }

  /** Gives the rows of a page the values of their groups. */
  private boolean extend(QueryRun run, Batch groups, Batch found, Sink sink) {
    for (int from = 0; from < found.size(); from += run.batchRows()) {
      Batch some = found.range(from, Math.min(found.size(), from + run.batchRows()));
      Batch rows = groups.select(some.columns()[0], some.size());
      for (int i = 0; i < fragment.outputs().length; i++) {
        rows.columns()[fragment.outputs()[i]] = some.columns()[i + 1];
      }
      if (!sink.accept(rows)) {
        return false;
      }
    }
    return true;
  }
}
