package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Job;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.gateway.reasoning.Reasoner;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Writer;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.ToDoubleFunction;

/**
 * The parts that requests work with.
 *
 * @param workers for blocking work; permits bound how much of it there is
 * @param parsers a few threads with deep stacks, for long texts
 */
public record Backend(
    LedgerClient ledger,
    PastCatalogs past,
    HandoverLease handover,
    QueryRunner runner,
    Reasoner reasoner,
    ServingCopy copy,
    ServedCounts served,
    ToDoubleFunction<Query> predictedMicros,
    Writer writer,
    Callers callers,
    Admission admission,
    RunningCalls running,
    Fetcher fetcher,
    Executor workers,
    Executor parsers,
    Path scratch,
    Network network) {

  /** The catalog with which to read a version of the stores in a mask, given a snapshot. */
  public Catalog catalogAt(long version, Catalog now, long stores) {
    if (version == ReadScope.NEWEST) {
      handover.requireCurrent(now);
    }
    return past.at(version, now, stores);
  }

  /** Waits for others' work that a query needs, and for its permit. Says whether it had to. */
  public boolean admit(Query query, Job job) {
    boolean waited = runner.awaitOthers(query);
    return job.runs().weigh(query.shape().id(), predictedMicros.applyAsDouble(query)) || waited;
  }
}
