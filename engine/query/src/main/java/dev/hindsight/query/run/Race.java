package dev.hindsight.query.run;

import static dev.hindsight.query.run.Federation.ENTRY_MICROS;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.operators.StepClock;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.FreeBlock;
import dev.hindsight.query.plan.Lookup;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query's race around hubs.
 *
 * <p>A replica announces a long list before it reads it, and waits. The run waits too, with all
 * that it has, while a {@link Detours detour} runs on the same snapshot. That gives up at a list
 * nearly as long, and the first run then goes on. So of two hubs only the smaller is read.
 *
 * <p>The first detour is a guess, which costs little. Once the query is to read much, scouts go to
 * the stores, and the order that they find is tried. So what it reads rests on no estimate.
 *
 * <p>Rows may also multiply in the gateway, from lists that are all short. Scouts then go out too,
 * and again each time that the rows have grown fourfold.
 */
final class Race implements ListWatch {
  /** On a slow network, a list is not avoided if reading it takes less than these rounds would. */
  private static final int ROUNDS_OF_A_GUESS = 2;

  private static final int ROUNDS_OF_SCOUTS = 8;

  /** A detour may take this much work, and that of its longest list for each of its steps. */
  private static final double PLAIN_MICROS = 3_000;

  /** A guess that loses less is left to its own account. */
  private static final double DEAR_GUESS_MICROS = 1_500;

  private static final int STEPS = 3;
  private static final double MOST_MICROS = 500_000;

  /** A guess is left at a list of this share of the hub, as it has the earlier steps to make up. */
  private static final double LONGEST_SHARE = 0.75;

  /** A run and its guesses read at most this many times what the run may read without scouts. */
  private static final double GUESSING = 1.6;

  /** Each scouted order that fails has met a hub that the scouts missed. */
  private static final int MAX_SCOUTED_ORDERS = 4;

  /** An order may read this many times what scouts foresaw. */
  private static final int SURPRISE = 2;

  /** Joined rows are a product if there are so many for each index entry that was read. */
  private static final int ROWS_PER_ENTRY = 4;

  private static final int PRODUCT_GROWTH = 4;

  /** What may befall one plan and not another. */
  private static final Set<ErrorCode> MISHAPS =
      EnumSet.of(ErrorCode.MEMORY_LIMIT, ErrorCode.STORE_UNREACHABLE, ErrorCode.OVERLOADED);

  private final QueryEngine engine;
  private final Query query;
  private final PreparedPlan plan;
  private final ResultSink sink;

  /** Null once no more are to be tried. */
  private @Nullable Detours detours;

  /** No guess is made at a list as long as one that the run has gone through. */
  private long accepted;

  /** The entries up to which scouts have agreed with this run. */
  private long foreseen;

  /** The joined rows up to which they have. */
  private long foreseenRows;

  Race(QueryEngine engine, Query query, PreparedPlan plan, ResultSink sink) {
    this.engine = engine;
    this.query = query;
    this.plan = plan;
    this.sink = sink;
    detours = query.transaction() == null ? plan.detours() : null;
    accepted = detours == null || detours.allowsGuesses() ? 0 : Long.MAX_VALUE;
  }

  @Override
  public long quietEntries(Lookup lookup, long read, int shards) {
    return detours == null
        ? Long.MAX_VALUE
        : ListWatch.shareOf(
            Math.min(unguessed(detours, lookup), Math.max(shortList(), unscouted(detours) - read)),
            shards);
  }

  @Override
  public long shortList() {
    return Math.max(
        detours == null ? Detours.shortList(plan.choices()) : detours.shortList(),
        ROUNDS_OF_A_GUESS * engine.entriesPerRound());
  }

  @Override
  public @Nullable RunStats instead(LongList list, QueryRun run) {
    Detours ways = detours;
    if (ways == null || run.work().micros() >= MOST_MICROS) {
      detours = null;
      return null;
    }
    try {
      boolean isMuch = run.entriesRead() + list.entries() > unscouted(ways);
      FreeBlock block = isMuch ? blockOf(list, run) : null;
      long inAll = isMuch && block == null ? Long.MAX_VALUE : (long) (GUESSING * unscouted(ways));
      RunStats guessed = guess(ways, list, run, inAll - run.entriesRead());
      if (guessed != null || !isMuch) {
        return guessed;
      }
      double before = run.work().micros();
      RunStats scouted = block == null ? null : scout(ways, block, list, run, 0);
      if (scouted == null) {
        goOn(ways, list, run, run.work().micros() - before);
      }
      return scouted;
    } catch (HindsightException failure) {
      goOnAfter(failure);
      return null;
    }
  }

  @Override
  public @Nullable RunStats insteadOfProduct(Lookup latest, long rows, QueryRun run) {
    Detours ways = detours;
    if (ways == null
        || rows <= Math.max(foreseenRows, ways.unscoutedRows())
        || rows <= ROWS_PER_ENTRY * run.entriesRead()
        || run.work().micros() >= MOST_MICROS) {
      return null;
    }
    LongList product = new LongList(latest, new int[0], 1, rows);
    FreeBlock block = blockOf(product, run);
    if (block == null) {
      return null;
    }
    boolean isFirst = foreseenRows == 0;
    foreseenRows = PRODUCT_GROWTH * rows;
    try {
      double before = run.work().micros();
      RunStats scouted = scout(ways, block, product, run, rows / STEPS);
      if (scouted == null && isFirst) {
        ways.scoutsAgreed(0, run.work().micros() - before);
      }
      return scouted;
    } catch (HindsightException failure) {
      goOnAfter(failure);
      return null;
    }
  }

  /** Throws a detour's failure, unless the first run may well not meet it. */
  private void goOnAfter(HindsightException failure) {
    if (!MISHAPS.contains(failure.code()) || failure instanceof Refusal || !sink.reset()) {
      throw failure;
    }
    detours = null;
  }

  /** The entries that the run may read in all before scouts are sent. */
  private long unscouted(Detours ways) {
    return Math.max(
        Math.max(foreseen, ways.unscouted()), ROUNDS_OF_SCOUTS * engine.entriesPerRound());
  }

  private long unguessed(Detours ways, Lookup lookup) {
    return Math.max(
        Math.max(accepted, ways.harmless(lookup)), ROUNDS_OF_A_GUESS * engine.entriesPerRound());
  }

  /** Its scouts hold the run's ids, so it is kept with what the run drops when it forgets those. */
  private @Nullable RemoteSampling expeditionOf(QueryRun run) {
    return (RemoteSampling) run.existing(this);
  }

  private @Nullable FreeBlock blockOf(LongList list, QueryRun run) {
    RemoteSampling remoteSampling = expeditionOf(run);
    int item = list.lookup().item();
    return remoteSampling != null && remoteSampling.block.member(item) >= 0
        ? remoteSampling.block
        : FreeBlock.around(plan.blocks(), plan.choices(), item);
  }

  private @Nullable RunStats guess(Detours ways, LongList list, QueryRun run, long most) {
    if (most < shortList() || list.entries() <= unguessed(ways, list.lookup())) {
      return null;
    }
    Detours.Detour detour = ways.around(query, list.lookup(), list.keys(), list.entries());
    PreparedPlan other = detour.plan;
    if (other == null || !detour.isOpen() || other.id().equals(plan.id())) {
      return null;
    }
    accepted = 2 * list.entries();
    double sunk = run.work().micros();
    // Each row of its longest list will be looked up again.
    long longest = Math.min(most / 2, (long) (LONGEST_SHARE * list.entries()));
    RunStats tried =
        detour(other, new DetourBudget(longest, Math.min(most, STEPS * longest), shortList()), run);
    double spent = tried.work().micros();
    double hub = ENTRY_MICROS * list.entries();
    detour.account(tried.finished() ? hub - Math.max(sunk, spent) : -spent, hub);
    if (tried.finished() && SURPRISE * tried.work().entries() < list.entries()) {
      ways.savedMuch(hub);
    } else if (!tried.finished() && spent > DEAR_GUESS_MICROS && !ways.guessLost(spent)) {
      accepted = Long.MAX_VALUE;
    }
    return tried.finished() ? tried : null;
  }

  /** An order may read a list of {@code allowed} entries even where scouts foresaw none. */
  private @Nullable RunStats scout(
      Detours ways, FreeBlock block, LongList list, QueryRun run, long allowed) {
    RemoteSampling earlier = expeditionOf(run);
    if (earlier != null && earlier.block != block) {
      run.forget(this);
    }
    RemoteSampling remoteSampling =
        run.local(
            this, () -> new RemoteSampling(block, run, plan.choices().blindRows(), list.entries()));
    remoteSampling.met(list);
    int[] failed = {};
    for (int tried = 0; tried < MAX_SCOUTED_ORDERS && run.work().micros() < MOST_MICROS; tried++) {
      RemoteSampling.Advice advice = remoteSampling.around(list);
      if (advice == null || Arrays.equals(advice.order().members(), failed)) {
        break;
      }
      PreparedPlan other = ways.scouted(block, advice.order(), query.catalog());
      long longest =
          shortList()
              + (long)
                  Math.min(
                      Math.max((double) allowed, SURPRISE * advice.order().cost()), MOST_MICROS);
      DetourBudget detourBudget = new DetourBudget(longest, STEPS * longest, shortList());
      RunStats stats = detour(other, detourBudget, run);
      if (stats.finished()) {
        double saved = advice.onward() - (double) stats.work().entries();
        if (2 * saved > advice.onward()) {
          ways.scoutsSaved(other, list, ENTRY_MICROS * saved);
        } else {
          ways.scoutsAgreed((long) advice.onward(), stats.work().micros());
        }
        return stats;
      }
      failed = advice.order().members();
      LongList missed = detourBudget.lostAt();
      if (missed == null || block.member(missed.lookup().item()) < 0) {
        break;
      }
      remoteSampling.met(other.choices(), advice.order().members(), missed);
    }
    return null;
  }

  private void goOn(Detours ways, LongList list, QueryRun run, double spentMicros) {
    boolean isFirst = foreseen == 0;
    RemoteSampling remoteSampling = expeditionOf(run);
    double ahead =
        Math.max((double) list.entries(), remoteSampling == null ? 0 : remoteSampling.leastCost());
    foreseen = run.entriesRead() + (long) (SURPRISE * Math.min(ahead, MOST_MICROS));
    if (isFirst) {
      ways.scoutsAgreed(foreseen, spentMicros);
    }
  }

  private RunStats detour(PreparedPlan other, DetourBudget detourBudget, QueryRun first) {
    double micros =
        Math.min(
            MOST_MICROS - first.work().micros(),
            PLAIN_MICROS + STEPS * ENTRY_MICROS * detourBudget.longest);
    StepClock clock = sink.clock();
    if (clock != null) {
      clock.forgetJoins();
    }
    RunStats stats = engine.run(query, other, new Budget(micros, _ -> 0), sink, detourBudget);
    if (clock != null && stats.finished()) {
      clock.detoured(other.choices().items());
    } else if (clock != null) {
      clock.forgetJoins();
    }
    first.absorb(stats);
    return stats;
  }
}
