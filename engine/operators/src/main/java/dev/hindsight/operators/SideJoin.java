package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a cross product. Where an order goes on with a pattern that shares no variable
 * with the rows, the members from there to the first pattern that does are run once, on their own,
 * and hashed. So it costs the sum of the two sides, and not their product. A side that nothing
 * reads is kept only as its {@link SideKeys}.
 */
final class SideJoin implements MatchOperator.Watch {
  static final int LEAST_ROWS = 4;
  private static final int MOST_BATCHES = 8;
  private static final int MOST_BATCHES_OF_KEYS = 64;
  private static final int[] NONE_DEAD = {};

  private final ShardRun run;
  private final ConjunctionMembers members;
  private final List<JoinStep> legs;
  private final long present;

  // The rows that have gone into each leg, and those that have come out.
  private final long[] asked;
  private final long[] given;

  /** While it is built, the rows that each leg has had. */
  private final @Nullable TupleSet[] seen;

  private long mostReads;
  private boolean joinedBefore;

  /** The one that read the side. Its rows are counted once, whoever joins them. */
  private SideJoin builder = this;

  private @Nullable JoinTable table;
  private @Nullable SideKeys keys;
  private int[] slots = {};

  private SideJoin(ShardRun run, ConjunctionMembers members, List<JoinStep> legs, long present) {
    this.run = run;
    this.members = members;
    this.legs = legs;
    this.present = present;
    asked = new long[legs.size()];
    given = new long[legs.size()];
    seen = new TupleSet[legs.size()];
  }

  /** Null unless the order begins with such a side. */
  static @Nullable SideJoin of(
      ShardRun run, ConjunctionMembers members, JoinStep first, Batch rows) {
    if (!(members.operators[first.member()] instanceof MatchOperator start
            && start.isApartFrom(rows))
        || first.next() == null) {
      return null;
    }
    long present = members.present(rows);
    List<JoinStep> legs = legsFrom(members, first, present);
    return legs.isEmpty() ? null : new SideJoin(run, members, legs, present);
  }

  /** The steps of the side with which an order begins, after rows that bind some variables. */
  static List<JoinStep> legsFrom(ConjunctionMembers members, JoinStep first, long present) {
    long side = members.mentions(first.member());
    if (present == 0
        || (side & present) != 0
        || !(members.operators[first.member()] instanceof MatchOperator)) {
      return List.of();
    }
    List<JoinStep> legs = new ArrayList<>(List.of(first));
    for (JoinStep step = first.next();
        step != null && members.extendsSide(step.member(), side);
        step = step.next()) {
      legs.add(step);
      side |= members.mentions(step.member());
      if ((side & present) != 0) {
        return legs;
      }
    }
    return List.of();
  }

  /** The reads past which the side is no bargain: half of the cross product's rows. */
  long worthwhileReads(Batch rows) {
    MatchOperator start = (MatchOperator) members.operators[legs.getFirst().member()];
    return start.estimate(run) * rows.size() / 2;
  }

  /** Runs the side, and says whether that took no more than so many look-ups and entries. */
  boolean build(int width, long reads) {
    mostReads = run.probes() + run.entries() + reads;
    boolean isBuilt = follow(0, Batch.unit(width));
    for (int at = 0; at < seen.length; at++) {
      run.release(seen[at] == null ? 0 : seen[at].bytes(0));
      seen[at] = null;
    }
    return isBuilt;
  }

  /**
   * Those rows that are new at a leg, if repeats do not matter and the last leg may have left any.
   */
  private Batch withoutRepeats(int at, Batch rows) {
    if (at == 0
        || legs.get(at - 1).dead().length == 0
        || !members.mayDropRepeats()
        || (seen[at] != null && !run.mayKeep(seen[at].bytes(0)))) {
      return rows;
    }
    int[][] columns = rows.columns(members.slotsOf(members.present(rows)));
    TupleSet known = seen[at] == null ? TupleSet.roomy(columns.length) : seen[at];
    seen[at] = known;
    long held = known.bytes(0);
    int[] fresh = new int[rows.size()];
    int count = known.expect(fresh.length).addNew(columns, fresh);
    run.reserve(known.bytes(0) - held);
    return rows.keep(fresh, count);
  }

  private boolean follow(int at, Batch all) {
    if (at > 0) {
      given[at - 1] += all.size();
    }
    run.passed(all.size());
    if (at == legs.size()) {
      return hold(all);
    }
    Batch batch = withoutRepeats(at, all);
    if (batch.size() == 0) {
      return true;
    }
    asked[at] += batch.size();
    JoinStep step = legs.get(at);
    Operator operator = members.operators[step.member()];
    // The last binds what the rows would have given it, and the join needs all of that.
    boolean isLast = at == legs.size() - 1;
    int[] dead = isLast ? NONE_DEAD : step.dead();
    if (!(operator instanceof MatchOperator pattern)) {
      boolean walks = members.walks(step.member());
      return operator.run(
          run,
          batch,
          // A path may give many rows from few edges.
          kept -> (!walks || spends(kept.size())) && follow(at + 1, kept.without(dead)));
    }
    long left = mostReads - run.probes() - run.entries() - batch.size();
    return left >= 0
        && batch.size()
            == pattern.join(
                run,
                batch,
                !isLast && step.needsOneMatch(),
                dead,
                left,
                this,
                null,
                found -> follow(at + 1, found));
  }

  private boolean spends(int rows) {
    mostReads -= rows;
    return run.probes() + run.entries() <= mostReads;
  }

  private boolean hold(Batch batch) {
    long placed = last().placed() | 1L << last().member();
    long side = members.mentionsOf(placed & ~legs.getFirst().placed());
    if (members.needsOnlyKeys(side, present, legs.getFirst().placed(), placed)) {
      int countSlot = members.isCounted() ? members.merging().countSlot() : Plan.Group.UNCOUNTED;
      keys = keys == null ? new SideKeys(run, members.slotsOf(side & present), countSlot) : keys;
      keys.add(batch);
      return given[legs.size() - 1] <= mostRows(run.batchRows(), true) && run.mayKeep(keys.bytes());
    }
    if (table == null) {
      slots =
          IntStream.range(0, batch.columns().length)
              .filter(slot -> batch.column(slot) != null)
              .toArray();
      table = new JoinTable(slots);
    }
    table.addAll(batch.columns(slots), batch.size());
    run.reserve(JoinTable.bytes(slots.length, batch.size()));
    return table.size() <= mostRows(run.batchRows(), false);
  }

  static int mostRows(int batchRows, boolean onlyKeys) {
    return (onlyKeys ? MOST_BATCHES_OF_KEYS : MOST_BATCHES) * batchRows;
  }

  /** The leg that ends the side. */
  JoinStep last() {
    return legs.getLast();
  }

  /**
   * Joins the rows to a side that was built. History hears of the rows that each leg would have
   * had.
   */
  boolean join(Batch rows, Sink sink) {
    run.took(Shortcut.SIDE_JOIN);
    long times = !members.countsAnywhere() ? rows.size() : builder.joinedBefore ? 0 : 1;
    builder.joinedBefore = true;
    for (int at = 0; at < legs.size(); at++) {
      run.count(
          legs.get(at).counter(), asked[at] * times, at + 1 < legs.size() ? given[at] * times : 0);
    }
    if (keys != null) {
      run.took(Shortcut.SIDE_KEYS);
      Batch kept = keys.keep(rows, last().dead());
      run.count(last().counter(), 0, keys.matches());
      run.passed(kept.size());
      return kept.pushTo(sink);
    }
    JoinTable side = table;
    if (side == null) {
      return true;
    }
    return side.join(
        run,
        rows,
        joined -> {
          run.count(last().counter(), 0, joined.size());
          run.passed(joined.size());
          return sink.accept(joined.without(last().dead()));
        });
  }

  void uncount() {
    joinedBefore = false;
  }

  /** Takes over the rows of a built side, if that has the same members in the same places. */
  boolean adopt(SideJoin built) {
    if (present != built.present || !placesOf(legs).equals(placesOf(built.legs))) {
      return false;
    }
    builder = built;
    table = built.table;
    keys = built.keys;
    slots = built.slots;
    System.arraycopy(built.asked, 0, asked, 0, asked.length);
    System.arraycopy(built.given, 0, given, 0, given.length);
    return true;
  }

  private static List<Long> placesOf(List<JoinStep> steps) {
    return steps.stream().flatMap(step -> Stream.of(step.placed(), (long) step.member())).toList();
  }

  /** Gives its memory back. A join that is under way may still end. */
  void release() {
    run.release(table == null ? 0 : JoinTable.bytes(slots.length, table.size()));
    run.release(keys == null ? 0 : keys.bytes());
  }

  @Override
  public long exceeded(int row, long ofRow, long inAll) {
    return -1;
  }

  @Override
  public boolean mayTake() {
    return false;
  }

  @Override
  public boolean takes(int row, long ofRow) {
    return false;
  }
}
