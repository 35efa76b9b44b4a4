package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.FirstMatches;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.run.RemoteFragment.Sent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An answer too long to remember, joined page by page. A row that several stores hold is left to
 * the first of them, by noting the rows that have come or, if those are too many or their terms may
 * be forgotten, by asking the stores before whether they hold it too.
 */
final class LongAnswer {
  /** In batches. */
  private static final int MOST_NOTED_ROWS = 128;

  private final QueryRun run;
  private final RemoteFragment remote;
  private final Leaves.Dispatch dispatch;
  private final Fragment fragment;
  private final TupleSet keys;
  private final List<Sent> calls;
  private final List<List<Page>> firstPages;
  private @Nullable RemoteOperator checker;

  /** Every row that has come, or null. */
  private @Nullable TupleSet noted;

  private long notedBytes;
  private long unsentEntries;

  /** The calls come in the order of their stores, each with the pages that it has given so far. */
  LongAnswer(
      QueryRun run,
      RemoteFragment remote,
      TupleSet keys,
      List<Sent> calls,
      List<List<Page>> firstPages) {
    this.run = run;
    this.remote = remote;
    this.keys = keys;
    this.calls = calls;
    this.firstPages = firstPages;
    dispatch = remote.dispatch;
    fragment = dispatch.fragment();
    noted = dispatch.forgets() ? null : new TupleSet(remote.tableSlots.length);
  }

  /** Joins the rows to a batch whose keys are numbered, and says whether more are wanted. */
  boolean join(Batch keyed, Sink sink) {
    FirstMatches exists = run.firstMatches(keyed);
    JoinTable[] table = {new JoinTable(remote.tableSlots)};
    Sink joining =
        found -> {
          JoinTable gathered = table[0];
          gathered.addAll(found.columns(), found.size());
          if (exists != null && gathered.size() < exists.partnersWanted(keyed)) {
            return true;
          }
          table[0] = new JoinTable(remote.tableSlots);
          return gathered.join(run, keyed, sink);
        };
    return read(joining) && table[0].join(run, keyed, sink);
  }

  /**
   * Pushes each page's rows, as their keys' numbers and then the outputs, and says whether more are
   * wanted.
   */
  boolean read(Sink sink) {
    boolean wanted = true;
    long remindedNanos = Time.nanos();
    for (int i = 0; wanted && i < firstPages.size(); i++) {
      Sent sent = calls.get(i);
      long earlierStores = (1L << sent.call().store()) - 1;
      Deque<Page> pages = new ArrayDeque<>(firstPages.set(i, List.of()));
      for (int rows = remote.firstPageRows(run); wanted && !pages.isEmpty(); ) {
        Page page = pages.removeFirst();
        boolean more = pages.isEmpty() && !page.isLast();
        int maxRows = run.pageRows();
        rows = (int) Math.min(maxRows, 8L * rows);
        if (more && rows == maxRows) {
          sent.call().readAhead(rows);
        }
        int[][] columns = new int[remote.tableSlots.length][page.rows()];
        StepCounts counts = new StepCounts(run, dispatch);
        page.read(run, sent.keys(), sent.keys().length, columns, 0, run.footprint());
        unsentEntries += page.entries() - page.rows();
        Batch found = new Batch(columns, page.rows());
        if (sent.overlaps() && found.size() > 0) {
          found = withoutRepeats(found, earlierStores);
          counts.keep((double) found.size() / page.rows());
        }
        wanted = found.pushTo(sink);
        if (dispatch.forgets()) {
          run.forgetTermsIfMany();
        }
        if (wanted && more) {
          pages.add(remote.nextPage(run, sent, rows));
        }
        if (wanted && Time.nanos() - remindedNanos > run.federation().limits().keepAliveNanos()) {
          keepAlive(i + 1);
          remindedNanos = Time.nanos();
        }
      }
    }
    stopNoting();
    return wanted;
  }

  /** How many more index entries the stores have read than they have sent rows. */
  long unsentEntries() {
    return Math.max(0, unsentEntries);
  }

  /** Takes a row from each later call, since a replica drops a result that nobody reads. */
  private void keepAlive(int from) {
    for (int i = from; i < calls.size(); i++) {
      if (!firstPages.get(i).getLast().isLast()) {
        firstPages.get(i).add(remote.nextPage(run, calls.get(i), 1));
      }
    }
  }

  private Batch withoutRepeats(Batch found, long earlierStores) {
    TupleSet seen = noted;
    if (seen == null) {
      return (dispatch.stores() & earlierStores) == 0 ? found : withoutHeld(found, earlierStores);
    }
    Batch fresh = seen.addNew(found);
    long bytes = JoinTable.bytes(remote.tableSlots.length, fresh.size());
    notedBytes += bytes;
    if (seen.size() > MOST_NOTED_ROWS * run.batchRows() || !run.hasRoomToSpare(notedBytes)) {
      notedBytes -= bytes;
      stopNoting();
    } else {
      run.reserve(bytes);
    }
    return fresh;
  }

  private void stopNoting() {
    noted = null;
    run.release(notedBytes);
    notedBytes = 0;
  }

  /** Those of a page's rows that none of some stores holds. */
  private Batch withoutHeld(Batch found, long stores) {
    int[][] columns = new int[fragment.slots()][];
    for (int i = 0; i < fragment.keys().length; i++) {
      int[] values = keys.column(i);
      columns[fragment.keys()[i]] =
          IntStream.range(0, found.size()).map(row -> values[found.value(0, row) - 1]).toArray();
    }
    for (int i = 1; i < remote.tableSlots.length; i++) {
      if (isMatched(remote.tableSlots[i])) {
        columns[remote.tableSlots[i]] = found.columns()[i];
      }
    }
    checker = checker == null ? newChecker() : checker;
    StepCounts unchecked = new StepCounts(run, dispatch);
    boolean[] held = checker.matched(run, new Batch(columns, found.size()), stores);
    unchecked.restore();
    return found.where(row -> !held[row]);
  }

  /** What a BIND adds follows from the match, and an expression must not find it bound early. */
  private boolean isMatched(int slot) {
    return requireNonNull(dispatch.route()).places().contains(new Operand.Variable(slot));
  }

  /**
   * This answer's fragment with whole matches as its keys, which so asks whether a store holds
   * them.
   */
  private RemoteOperator newChecker() {
    int[] whole =
        IntStream.concat(
                Arrays.stream(fragment.keys()),
                Arrays.stream(fragment.outputs()).filter(this::isMatched))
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
    return new RemoteOperator(run.query().catalog(), dispatch.with(check), remote.defaultAsNamed);
  }
}
