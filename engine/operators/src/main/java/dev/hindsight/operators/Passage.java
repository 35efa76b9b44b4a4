package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows on their way through the steps of a join, or of one {@link Branch}, into one sink. It
 * applies each step's {@link Factoring}, and holds the rows that wait to be merged.
 */
abstract class Passage implements IdHolder {
  /** Rows that come in small batches are merged once they are so many times the plan's least. */
  private static final int SMALL_BATCHES = 4;

  /** In look-ups. Rows that cost less must be as many times more. */
  private static final double FULL_WORTH = 8;

  final Run run;
  final ConjunctionMembers members;

  private final Sink sink;

  /** The earliest in the join first. */
  private final List<MergeTable> tables = new ArrayList<>(0);

  private long unmerged;
  private boolean wanted = true;

  Passage(Run run, ConjunctionMembers members, Sink sink) {
    this.run = run;
    this.members = members;
    this.sink = sink;
  }

  /** Joins rows to the step's member alone, and has the result {@link #follow} the next step. */
  abstract boolean join(JoinStep step, Batch rows);

  /** A passage for a branch of the same join. */
  abstract Passage into(Sink branchSink);

  /** Whether the whole join is to start again, so that all that is under way is void. */
  abstract boolean isAbandoned();

  /** Hears that rows are about to take a step, or something in its place. */
  void approaching(JoinStep step, Batch rows) {}

  /** See {@link Sink#destination}. Each run of a branch has its own. */
  final Object destination() {
    return requireNonNullElse(sink.destination(), this);
  }

  /** Takes rows through a branch's steps, and says whether they all got to its end. */
  final boolean through(Branch branch, Batch rows) {
    return finish(join(branch.first(), rows));
  }

  /** Passes on the rows that wait, if all has gone well so far, and gives their memory back. */
  final boolean finish(boolean soFar) {
    wanted &= soFar;
    giveUpIds();
    return wanted;
  }

  @Override
  public final void giveUpIds() {
    while (!tables.isEmpty()) {
      MergeTable table = tables.removeFirst();
      wanted = wanted && table.flush();
      table.release();
    }
  }

  @Override
  public final boolean gathers() {
    return !tables.isEmpty();
  }

  /** Returns false if the sink wants no more, or the join is abandoned. */
  final boolean follow(@Nullable JoinStep step, Batch rows) {
    if (step == null) {
      return sink.accept(rows);
    }
    Factoring factoring = step.factoring();
    MergeTable table = factoring != null && factoring.merges() ? tableAt(step, rows) : null;
    return wanted && (table == null ? factor(step, rows) : table.add(step, rows));
  }

  /**
   * Has the output of one of some steps {@link #follow} the next, past any {@link Cutoff} whose key
   * that step has bound.
   */
  final boolean passOn(List<?> steps, Batch input, Batch output, @Nullable JoinStep next) {
    Cutoff cutoff = run.cutoffAfter(steps, input, output);
    if (cutoff == null && next != null && !members.isFixed) {
      return follow(keyFirst(next, run.keyAwaited(steps, output), output), output);
    }
    return (cutoff == null || next == null)
        ? follow(next, output)
        : cutoff.admit(run, output, rows -> follow(next, rows), () -> flushFrom(next));
  }

  /**
   * An order in which the pattern that gives rows their sort key comes at once, if it can run and
   * dear steps stand before it. Those then get only the rows that a {@link Cutoff} leaves.
   */
  private JoinStep keyFirst(JoinStep step, int keySlot, Batch rows) {
    boolean isWorthIt = false;
    for (JoinStep at = step; keySlot != MatchOperator.NO_SLOT && at != null; at = at.next()) {
      if (members.operators[at.member()] instanceof MatchOperator pattern
          && pattern.slot(2) == keySlot) {
        if (isWorthIt
            && pattern.isPlain()
            && pattern.isGiven(rows, 0)
            && members.isReady(at.member(), step.placed())
            && at.expectedFanOut(members) <= Components.MULTIPLYING) {
          run.took(Shortcut.SORT_KEY_FIRST);
          return step.advancing(at, members);
        }
        break;
      }
      isWorthIt |=
          members.operators[at.member()] instanceof MatchOperator
              ? at.expectedFanOut(members) > Components.MULTIPLYING
              : members.inlineRows(at.member()) == 0;
    }
    return step;
  }

  /** Passes on the rows that wait at a step, or after it. */
  private boolean flushFrom(JoinStep step) {
    for (int at = 0; wanted && at < tables.size(); at++) {
      if (Long.bitCount(tables.get(at).placed()) >= Long.bitCount(step.placed())) {
        wanted = tables.get(at).flush() && wanted;
      }
    }
    return wanted;
  }

  private @Nullable MergeTable tableAt(JoinStep step, Batch rows) {
    int at = 0;
    for (;
        at < tables.size()
            && Long.bitCount(tables.get(at).placed()) <= Long.bitCount(step.placed());
        at++) {
      if (tables.get(at).placed() == step.placed()) {
        return tables.get(at);
      }
    }
    unmerged += rows.size();
    if (areFew(
        Math.max(rows.size(), unmerged / SMALL_BATCHES),
        requireNonNull(step.factoring()).worth())) {
      return null;
    }
    tables.add(at, new MergeTable(this, step));
    return tables.get(at);
  }

  /**
   * Whether rows that each cost so many look-ups could not repay a table, even if all were equal.
   */
  private boolean areFew(long rows, double worth) {
    return rows * Math.min(1, worth / FULL_WORTH) < members.merging().leastRows();
  }

  /** Takes rows that are not to be merged, or have been, through a step or what stands for it. */
  final boolean factor(JoinStep step, Batch rows) {
    approaching(step, rows);
    Factoring factoring = step.factoring();
    if (factoring == null || members.merging().leastRows() == Integer.MAX_VALUE) {
      return join(step, rows);
    }
    Factoring.Apart apart = factoring.apart();
    if (apart != null && (apart.areManyValued() || rows.size() >= members.merging().leastRows())) {
      return Zip.join(this, step, apart, rows);
    }
    Factoring.Unread unread = factoring.unread();
    if (unread != null && unread.isLengthOfList()) {
      Batch counted = ListLengths.join((ShardRun) run, members, step, rows);
      return counted.size() == 0 || follow(step.next(), counted);
    }
    if (unread == null || areFew(rows.size(), unread.worth())) {
      return join(step, rows);
    }
    return BranchCounts.join(this, step, unread, rows);
  }

  /** Takes rows on from the end of the unread branch that begins at a step. */
  final boolean followPast(JoinStep step, Factoring.Unread unread, Batch rows) {
    JoinStep next = step;
    for (int left = Long.bitCount(unread.branch().mask); left > 0; left--) {
      next = requireNonNull(next).next();
    }
    Batch rest = rows.without(unread.branch().dead);
    return (next == null || unread.leavesRepeats()) ? follow(next, rest) : factor(next, rest);
  }
}
