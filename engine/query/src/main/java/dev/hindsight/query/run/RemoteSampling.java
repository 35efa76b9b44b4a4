package dev.hindsight.query.run;

import dev.hindsight.operators.RemoteOrderSearch;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.FreeBlock;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run's scouting of a block, which finds the order for this query's own constants. */
final class RemoteSampling {
  /** How much cheaper than going on a new start must look, since samples err. */
  private static final double MARGIN = 1.3;

  /**
   * The {@link #MARGIN} where even the best order costs so many look-ups. Scouts know nothing of
   * the filters, merges and aggregates that stores apply to such a plan, and each of those may
   * halve its cost.
   */
  private static final double HEAVY_MARGIN = 3;

  private static final double HEAVY_COST = 5_000;

  /** What the rounds of a new start cost, in look-ups for each blind row of the plan. */
  private static final double START_COST = 4;

  /**
   * A better order.
   *
   * @param onward about what going on would cost, in look-ups
   */
  record Advice(RemoteOrderSearch.Order order, double onward) {}

  final FreeBlock block;

  private final RemoteOrderSearch scouts;
  private final int[] planned;
  private final double startCost;
  private double leastCost;

  RemoteSampling(FreeBlock block, QueryRun run, int blindRows, long entries) {
    this.block = block;
    scouts =
        new RemoteOrderSearch(
            block.forScouts(),
            run,
            block.terrain(run.sources(), new GatewayLeaves(run.query().catalog())),
            entries);
    planned = IntStream.range(0, block.members()).toArray();
    startCost = START_COST * blindRows;
  }

  /** Hears of a list that the first run has met. */
  void met(LongList list) {
    met(block.choices(), planned, list);
  }

  /** Hears of a list that a run in another order has met. */
  void met(Choices plan, int[] order, LongList list) {
    if (block.method(plan, list.lookup().item()) != Choices.Method.BIND) {
      return; // A list that is fetched to check rows against adds no rows.
    }
    long suspects =
        IntStream.concat(IntStream.of(list.lookup().item()), Arrays.stream(list.items()))
            .map(block::member)
            .filter(member -> member >= 0)
            .mapToLong(member -> 1L << member)
            .reduce(0, (some, more) -> some | more);
    scouts.met(order, suspects, list.entries());
  }

  /** A clearly better way than to go on through the list, if there is one. */
  @Nullable Advice around(LongList list) {
    RemoteOrderSearch.Order best = scouts.best(planned[0]);
    if (best == null) {
      return null;
    }
    leastCost = best.cost();
    double price = (best.cost() < HEAVY_COST ? MARGIN : HEAVY_MARGIN) * best.cost() + startCost;
    double onward =
        Math.max(
            (double) list.entries(),
            scouts.costFrom(planned, block.member(list.lookup().item()), 4 * price));
    return price < onward && !Arrays.equals(best.members(), planned)
        ? new Advice(best, onward)
        : null;
  }

  /** What the best order seemed to cost, in look-ups. */
  double leastCost() {
    return leastCost;
  }
}
