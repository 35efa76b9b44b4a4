package dev.hindsight.query.run;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.prune.RedundancyProofs;
import dev.hindsight.storage.ShardView;
import dev.hindsight.wire.Fiber;
import java.util.function.LongConsumer;

/** Finds the triples of a predicate that one store has and another lacks, in little memory. */
final class Difference {
  private static final long DEADLINE_MILLIS = 240_000;
  private static final int SUBJECT = 0;
  private static final int OBJECT = 1;
  private static final int KEY = 2;
  private static final int SLOTS = 4;
  private static final int[] NOTHING = {};
  private static final int[] BOTH = {SUBJECT, OBJECT};

  private final Federation federation;
  private final Query query;
  private final RedundancyProofs.Pair pair;

  /** The cause is the query that called for this. Nothing of it bears on the result. */
  Difference(Federation federation, Query cause, Catalog catalog, RedundancyProofs.Pair pair) {
    this.federation = federation;
    this.pair = pair;
    query =
        new Query(
            cause.shape(),
            new Term[0],
            Dataset.EVERYTHING,
            catalog,
            Query.ALL_STORES,
            Deadline.afterMillis(DEADLINE_MILLIS),
            true,
            false,
            null);
  }

  /** Passes the hash of each such triple's subject. Call it in a fiber of its own. */
  boolean subjects(LongConsumer hashes) {
    Fiber.becomeLong();
    RemoteOperator scan = remote(pair.repeating(), NOTHING, BOTH);
    RemoteOperator check = remote(pair.covering(), BOTH, NOTHING);
    var unlimited = new Budget(Double.POSITIVE_INFINITY, _ -> 0);
    try (QueryRun run =
        new QueryRun(
            federation, query, ShardView.empty(), 0, 0, unlimited, ResultSink.DISCARD, false)) {
      return scan.run(
          run,
          Batch.unit(SLOTS),
          triples -> {
            boolean[] held = check.matched(run, triples, -1L);
            for (int row = 0; row < held.length; row++) {
              if (!held[row]) {
                hashes.accept(run.hash(triples.value(SUBJECT, row)));
              }
            }
            return true;
          });
    }
  }

  private RemoteOperator remote(int store, int[] keys, int[] outputs) {
    Operand subject = new Operand.Variable(SUBJECT);
    Operand predicate = new Operand.Constant(pair.predicate());
    Operand object = new Operand.Variable(OBJECT);
    Plan match = new Plan.Match(subject, predicate, object, null, false);
    return new RemoteOperator(
        query.catalog(),
        new Leaves.Dispatch(
            new Fragment(match, SLOTS, NOTHING, NOTHING, keys, outputs, false),
            1L << store,
            new Pattern(subject, predicate, object, null),
            KEY,
            keys.length == 0),
        false);
  }
}
