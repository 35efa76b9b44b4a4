package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.TermOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Top-k threshold pushdown. The rows at the end of a join give a {@link Threshold}: the key of the
 * last one that a LIMIT needs. The step that binds the key then drops every worse row, before later
 * steps work on it. It passes on its best rows first, so that the threshold is soon tight.
 *
 * <p>Dropping a row is never needed for a right answer. So it leaves small inputs alone, and gives
 * up on keys that are too long to rank in a few megabytes.
 */
final class Cutoff {
  /** It begins once a part in so many of a full batch has come. */
  private static final int LEAST_PART_OF_BATCH = 16;

  /** With fewer, the key is not fetched early. */
  private static final int ROWS_PER_NEEDED = 4;

  private static final int SLICE_GROWTH = 4;

  /** Of so many batches' least parts, one goes ahead to give a threshold if keys must be parsed. */
  private static final int LEAST_PARTS_FOR_LEAD = 8;

  private static final long MOST_KEY_BYTES = 8 << 20;

  /** After this many batches, the threshold hears of one row in so many. */
  private static final int WATCHED_BATCHES = 8;

  private final Plan.Cutoff plan;
  private final int[] keySlots;
  private final Evaluator key;

  /** The lists of steps that every row takes. Within OPTIONAL or EXISTS, no row may be dropped. */
  private final Set<List<?>> outerSteps = Collections.newSetFromMap(new IdentityHashMap<>(4));

  Cutoff(Plan.Cutoff plan) {
    this.plan = plan;
    keySlots = plan.key().value().slots().distinct().toArray();
    key = Evaluator.memoized(plan.key().value());
    collectSteps(plan.input());
  }

  /** Whether a plan has steps that do more than test and compute, after its first. */
  static boolean joins(Plan plan) {
    return switch (plan) {
      case Plan.Sequence(var stages) when !stages.isEmpty() ->
          joins(stages.getFirst().plan())
              || stages.stream()
                  .skip(1)
                  .anyMatch(
                      it -> !(it.plan() instanceof Plan.Filter || it.plan() instanceof Plan.Bind));
      case Plan.Conjunction _, Plan.Pipeline _ -> true;
      case Plan.Union(var branches) -> branches.stream().anyMatch(Cutoff::joins);
      case Plan.External(Split.Wrapper wrapper) -> joins(wrapper.plan());
      default -> false;
    };
  }

  private void collectSteps(Plan step) {
    switch (step) {
      case Plan.Sequence(var stages) -> {
        outerSteps.add(stages);
        stages.forEach(stage -> collectSteps(stage.plan()));
      }
      case Plan.Conjunction join -> {
        outerSteps.add(join.members());
        join.members().forEach(member -> collectSteps(member.plan()));
      }
      case Plan.Pipeline pipeline -> collectSteps(pipeline.stages());
      case Plan.Union(var branches) -> branches.forEach(this::collectSteps);
      case Plan.External(Split.Wrapper wrapper) -> collectSteps(wrapper.plan());
      default -> {}
    }
  }

  /** One run's progress. It holds ids, so it ends when the run forgets its terms. */
  private final class State {
    final Threshold threshold = new Threshold(plan);

    /** How many of the best rows of a batch go first. */
    long slice = 2L * plan.needed();

    long reached;
    long finished;
    long watched;
    boolean givenUp;
    boolean hasLed;

    /** Whether the threshold has heard of all rows. */
    boolean isFinal;
  }

  private static final class KeysTooLong extends RuntimeException {
    KeysTooLong() {
      super(null, null, false, false);
    }
  }

  boolean isReached(List<?> steps, Batch input, Batch output) {
    return hasKey(output) && !hasKey(input) && outerSteps.contains(steps);
  }

  /**
   * The one slot that some rows lack to be ranked, if they are enough to gain by that and these are
   * steps that every row takes. Otherwise {@link MatchOperator#NO_SLOT}.
   */
  int keyAwaited(Run run, List<?> steps, Batch rows) {
    return keySlots.length == 1
            && rows.size()
                > Math.max(ROWS_PER_NEEDED * plan.needed(), run.batchRows() / LEAST_PART_OF_BATCH)
            && !hasKey(rows)
            && outerSteps.contains(steps)
        ? keySlots[0]
        : MatchOperator.NO_SLOT;
  }

  private boolean hasKey(Batch rows) {
    for (int slot : keySlots) {
      if (rows.column(slot) == null) {
        return false;
      }
    }
    return true;
  }

  /** Forgets the rows of an earlier run of the plan. */
  void reset(Run run) {
    if (run.existing(this) instanceof State state) {
      state.threshold.release(run);
      run.forget(this);
    }
  }

  /**
   * Passes on those rows that may be needed, of a step that has bound the key.
   *
   * @param flush has the later steps pass on what they hold back, and says if more is wanted
   */
  boolean admit(Run run, Batch rows, Sink later, BooleanSupplier flush) {
    State state = run.local(this, State::new);
    state.reached += rows.size();
    if (!isActive(run, state)) {
      return later.accept(rows);
    }
    // A later step may still bind what is unbound.
    for (int slot : keySlots) {
      int[] column = rows.columns()[slot];
      if (JoinTable.anyUnbound(column, rows.size())) {
        return rows.where(row -> column[row] != Terms.UNBOUND)
                .pushTo(own -> admit(run, own, later, flush))
            && later.accept(rows.where(row -> column[row] == Terms.UNBOUND));
      }
    }
    int lead = lead(run, state, rows);
    if (lead > 0 && (!later.accept(rows.range(0, lead)) || !flush.getAsBoolean())) {
      return false;
    }
    for (Batch rest = rows.range(lead, rows.size()); rest.size() > 0; ) {
      state = run.local(this, State::new);
      boolean slices = rest.size() > 2 * state.slice;
      Ranked ranked = slices || state.threshold.isKnown() ? contenders(run, state, rest) : null;
      if (ranked == null || ranked.rows.size() <= 2 * state.slice) {
        return (ranked == null ? rest : ranked.rows).pushTo(later);
      }
      int[] ranks = ranked.ranks;
      long worst = OrderOperator.worstWanted(ranks, 1, (int) state.slice);
      state.slice *= SLICE_GROWTH;
      rest = ranked.rows.where(row -> ranks[row] > worst);
      if (!later.accept(ranked.rows.where(row -> ranks[row] <= worst)) || !flush.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  /** Passes on those rows that may be needed, at the end of the plan, and learns from them. */
  boolean finish(Run run, Batch rows, Sink sink) {
    // A sort of plain rows drops the worse ones itself.
    State state =
        plan.identity().length > 0 ? run.local(this, State::new) : (State) run.existing(this);
    if (state == null) {
      return sink.accept(rows);
    }
    int lead = lead(run, state, rows);
    if (lead > 0) {
      return finish(run, rows.range(0, lead), sink)
          && finish(run, rows.range(lead, rows.size()), sink);
    }
    state.finished += rows.size();
    long mostWatched =
        (long) WATCHED_BATCHES * run.batchRows()
            + Math.max(state.reached, state.finished) / WATCHED_BATCHES;
    boolean watches = plan.exact() ? !state.isFinal : state.watched <= mostWatched;
    Ranked ranked =
        isActive(run, state) && (watches || state.threshold.isKnown())
            ? contenders(run, state, rows)
            : null;
    if (ranked == null) {
      return sink.accept(rows);
    }
    if (watches) {
      state.watched += ranked.rows.size();
      try {
        state.threshold.add(run, ranked.keys, ranked.rows, keys -> ranks(run, keys));
      } catch (KeysTooLong _) {
        state.givenUp = true;
      }
    }
    return ranked.rows.pushTo(sink);
  }

  /** Hears that every row which may be needed has been through {@link #finish}. */
  void settle(Run run) {
    State state = run.local(this, State::new);
    state.isFinal = true;
    state.slice = Integer.MAX_VALUE;
    try {
      state.threshold.cut(keys -> ranks(run, keys));
    } catch (KeysTooLong _) {
      state.givenUp = true;
    }
  }

  private boolean isActive(Run run, State state) {
    return !state.givenUp
        && (plan.exact() || Math.max(state.reached, state.finished) > leastRows(run));
  }

  private long leastRows(Run run) {
    return Math.max(2L * plan.needed(), run.batchRows() / LEAST_PART_OF_BATCH);
  }

  /**
   * How many of the first rows should go ahead, once in a run. Keys that have no quick ranks, such
   * as names from stores, are far cheaper to compare with a threshold than to sort.
   */
  private int lead(Run run, State state, Batch rows) {
    long lead = leastRows(run) + 1;
    if (state.hasLed
        || state.givenUp
        || state.threshold.isKnown()
        || rows.size() < LEAST_PARTS_FOR_LEAD * lead
        || !(plan.key().value() instanceof Operand.Variable)) {
      return 0;
    }
    state.hasLed = true;
    int[] keys = Arrays.copyOf(rows.columns(keySlots)[0], (int) lead);
    return TermOrder.quickRanks(run.terms(), keys) == null ? keys.length : 0;
  }

  /** Rows with the ids of their keys, and ranks in which the best is lowest. */
  private record Ranked(Batch rows, int[] keys, int[] ranks) {}

  /** The rows that are no worse than the threshold; null if it has given up. */
  private @Nullable Ranked contenders(Run run, State state, Batch rows) {
    try {
      int[] keys = keys(run, rows);
      Ranked ranked;
      if (state.threshold.isKnown()) {
        keys[rows.size()] = state.threshold.key();
        ranked = reachingLast(run, rows, keys);
      } else {
        keys = Arrays.copyOf(keys, rows.size());
        ranked = new Ranked(rows, keys, ranks(run, keys));
      }
      if (ranked.rows.size() < rows.size()) {
        run.took(Shortcut.CUTOFF);
      }
      return ranked;
    } catch (KeysTooLong _) {
      state.givenUp = true;
      return null;
    }
  }

  /** The rows whose keys are no worse than the one that follows all of theirs. */
  private Ranked reachingLast(Run run, Batch rows, int[] keys) {
    int size = rows.size();
    int sign = plan.key().descending() ? -1 : 1;
    int[] quick = TermOrder.quickRanks(run.terms(), keys);
    int[] kept = new int[size];
    int count = 0;
    if (quick != null) {
      for (int row = 0; row < size; row++) {
        kept[count] = row;
        count += sign * (quick[row] - quick[size]) <= 0 ? 1 : 0;
      }
      run.spend(size);
    } else {
      IntUnaryOperator against = TermOrder.comparedWith(run.terms(), keys[size]);
      for (int row = 0; row < size; row++) {
        kept[count] = row;
        count += sign * Integer.signum(against.applyAsInt(keys[row])) <= 0 ? 1 : 0;
        run.spend(OrderOperator.EFFORT_TO_RANK);
      }
    }
    int[] own = Batch.gather(keys, kept, count);
    int[] ranks = quick == null ? ranks(run, own) : bestLowest(Batch.gather(quick, kept, count));
    return new Ranked(rows.keep(kept, count), own, ranks);
  }

  /** The id of each row's key, and one place more. */
  private int[] keys(Run run, Batch rows) {
    if (plan.key().value() instanceof Operand.Variable) {
      return Arrays.copyOf(rows.columns(keySlots)[0], rows.size() + 1);
    }
    int[] keys = new int[rows.size() + 1];
    long before = run.termBytes();
    for (int row = 0; row < rows.size(); row++) {
      keys[row] = key.value(run, rows.columns(), row);
      run.spend(key.effort());
      if (run.termBytes() - before > MOST_KEY_BYTES
          || run.termBytes() > run.memoryLimitBytes() / 8) {
        throw new KeysTooLong();
      }
    }
    return keys;
  }

  private int[] ranks(Run run, int[] keys) {
    run.spend(keys.length);
    int[] ranks =
        TermOrder.looseRanks(
            run.terms(),
            keys,
            bytes -> {
              run.deadline().check();
              if (bytes > MOST_KEY_BYTES) {
                throw new KeysTooLong();
              }
            });
    return bestLowest(ranks);
  }

  private int[] bestLowest(int[] ranks) {
    if (!plan.key().descending()) {
      return ranks;
    }
    int[] reversed = new int[ranks.length];
    Arrays.setAll(reversed, row -> -ranks[row]);
    return reversed;
  }
}
