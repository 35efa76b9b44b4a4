package dev.hindsight.query.run;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Leaves;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.prune.RedundancyProofs;
import dev.hindsight.wire.Fiber;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Reads the stores for the proofs that history calls for, in little memory. Call each scan in a
 * fiber of its own.
 *
 * @param cause the query that called for them. Nothing of it bears on a result.
 */
record ProofScans(Federation federation, Query cause) {
  private static final long DEADLINE_MILLIS = 240_000;
  private static final int SUBJECT = 0;
  private static final int OBJECT = 1;
  private static final int KEY = 2;
  private static final int SLOTS = 4;
  private static final int[] NOTHING = {};
  private static final int[] BOTH = {SUBJECT, OBJECT};

  /** Passes the subject's hash for each triple that one store has and another lacks. */
  boolean unrepeated(Catalog catalog, RedundancyProofs.Pair pair, LongConsumer hashes) {
    RemoteOperator scan = remote(catalog, pair.repeating(), pair.predicate(), NOTHING, BOTH);
    RemoteOperator check = remote(catalog, pair.covering(), pair.predicate(), BOTH, NOTHING);
    try (QueryRun run = start(catalog)) {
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

  /**
   * Passes the hash of each of a store's subjects of a predicate, for as long as they are wanted.
   */
  boolean subjects(Catalog catalog, int store, Term predicate, LongPredicate hashes) {
    RemoteOperator scan = remote(catalog, store, predicate, NOTHING, new int[] {SUBJECT});
    try (QueryRun run = start(catalog)) {
      return scan.run(
          run,
          Batch.unit(SLOTS),
          rows ->
              IntStream.range(0, rows.size())
                  .allMatch(row -> hashes.test(run.hash(rows.value(SUBJECT, row)))));
    }
  }

  private QueryRun start(Catalog catalog) {
    Fiber.becomeLong();
    Query query =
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
    var unlimited = new Budget(Double.POSITIVE_INFINITY, _ -> 0);
    return new QueryRun(
        federation, query, ShardView.empty(), 0, 0, unlimited, ResultSink.DISCARD, false);
  }

  private static RemoteOperator remote(
      Catalog catalog, int store, Term name, int[] keys, int[] outputs) {
    Operand subject = new Operand.Variable(SUBJECT);
    Operand predicate = new Operand.Constant(name);
    Operand object = new Operand.Variable(OBJECT);
    Plan match = new Plan.Match(subject, predicate, object, null, false);
    boolean dropsObject = keys.length + outputs.length < BOTH.length;
    return new RemoteOperator(
        catalog,
        new Leaves.Dispatch(
            new Fragment(match, SLOTS, NOTHING, NOTHING, keys, outputs, dropsObject),
            1L << store,
            new Pattern(subject, predicate, object, null),
            KEY,
            keys.length == 0),
        false);
  }
}
