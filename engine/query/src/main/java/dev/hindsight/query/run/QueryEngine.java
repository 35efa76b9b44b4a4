package dev.hindsight.query.run;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Release;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.ForeignFeatures;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.Transaction;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.PlanBuilder;
import dev.hindsight.query.plan.PlannedShortcuts;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Sources;
import dev.hindsight.query.plan.Star;
import dev.hindsight.query.prune.Colocations;
import dev.hindsight.query.prune.KeyFilters;
import dev.hindsight.query.prune.SourceProofs;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import io.netty.util.concurrent.EventExecutor;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs plans. One engine serves all threads of a gateway. */
public final class QueryEngine {
  /** Runs that no other replica can take up start again, this often at most. */
  private static final int MAX_ATTEMPTS = 3;

  /**
   * Sizes. None of them changes a result.
   *
   * @param batchRows the rows that pass between operators at a time
   * @param pageRows the rows that a replica sends at a time
   * @param queryBytes the memory that one query may hold
   * @param totalBytes the memory that all queries may hold together
   * @param keepAliveNanos how often a long result reminds the shards whose turn has not come
   * @param spillBytes the memory past which a query sorts, groups and removes repeats on disk
   * @param leastRoundNanos what a round trip is taken to cost, unless the network shows more
   */
  public record Limits(
      int batchRows,
      int pageRows,
      long queryBytes,
      long totalBytes,
      long keepAliveNanos,
      long spillBytes,
      long leastRoundNanos) {
    public Limits(
        int batchRows,
        int pageRows,
        long queryBytes,
        long totalBytes,
        long keepAliveNanos,
        long spillBytes) {
      this(batchRows, pageRows, queryBytes, totalBytes, keepAliveNanos, spillBytes, 0);
    }

    public Limits(
        int batchRows, int pageRows, long queryBytes, long totalBytes, long keepAliveNanos) {
      this(batchRows, pageRows, queryBytes, totalBytes, keepAliveNanos, queryBytes / 2);
    }

    public static final Limits DEFAULT =
        new Limits(
            8192,
            32_768,
            Runtime.getRuntime().maxMemory() / 4,
            Runtime.getRuntime().maxMemory() / 2,
            TimeUnit.SECONDS.toNanos(30));
  }

  private final Federation federation;
  private final WorkTotals totals = new WorkTotals();
  private final LongAdder wholeStarRuns = new LongAdder();
  private final LongAdder movedRuns = new LongAdder();

  public QueryEngine(Network network, Endpoints endpoints) {
    this(network, endpoints, Limits.DEFAULT);
  }

  public QueryEngine(Network network, Endpoints endpoints, Limits limits) {
    this(network, endpoints, limits, Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** An engine that keeps its notes on long results in the folder {@code scratch}. */
  public QueryEngine(Network network, Endpoints endpoints, Limits limits, Path scratch) {
    this(
        network,
        endpoints,
        limits,
        scratch,
        () -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * An engine whose queries follow a shard that moves while they run.
   *
   * @param layouts gives the layout as it is now, or nothing. It does not fail
   */
  public QueryEngine(
      Network network,
      Endpoints endpoints,
      Limits limits,
      Path scratch,
      Supplier<CompletableFuture<Optional<Layout>>> layouts) {
    federation =
        new Federation(
            network,
            endpoints,
            limits,
            new ReplicaSelector(network),
            layouts,
            new KeyFilters(network),
            MemoryAccount.PROCESS.share(limits.totalBytes()),
            scratch);
  }

  long entriesPerRound() {
    return federation.entriesPerRound();
  }

  /** The key filters that history has called for. They stay unused until they hear of commits. */
  public KeyFilters keyFilters() {
    return federation.filters();
  }

  /** The work of all runs so far, by metric name. */
  public Map<String, Number> metrics() {
    Map<String, Number> all = new HashMap<>(totals.metrics());
    all.put("hindsight_work_packets_total", federation.selector().packets());
    all.put("hindsight_table_answers_total", federation.selector().partAnswers.sum());
    all.put("hindsight_table_fallbacks_total", federation.selector().partFallbacks.sum());
    all.put("hindsight_work_moved_runs_total", movedRuns.sum());
    all.put("hindsight_work_whole_star_runs_total", wholeStarRuns.sum());
    all.put("hindsight_memory_held_bytes", MemoryAccount.PROCESS.heldBytes());
    return all;
  }

  /** Runs a plan, and gives up once it has done {@code budgetMicros} of {@link Work}. */
  public RunStats run(Query query, PreparedPlan plan, double budgetMicros, ResultSink sink) {
    return run(query, plan, new Budget(budgetMicros, _ -> 0), sink);
  }

  /** Runs a plan. Failures are thrown as {@link HindsightException}s. */
  public RunStats run(Query query, PreparedPlan plan, Budget budget, ResultSink sink) {
    ForeignFeatures.check(query, plan.foreignPredicates());
    RunStats stats = run(query, plan, budget, sink, new Race(this, query, plan, sink));
    totals.add(stats);
    return stats;
  }

  /** Runs a plan as any run of a race. */
  RunStats run(Query query, PreparedPlan plan, Budget budget, ResultSink sink, ListWatch watch) {
    PlanBuilder.Mode mode = modeOf(query);
    boolean mayReadCopy = query.transaction() == null;
    for (int attempt = 1; ; attempt++) {
      ServingCopy.State copy =
          mayReadCopy ? query.copy().at(query.catalog()) : ServingCopy.State.NONE;
      boolean mayUseProofs = mayUseProofs(query, mode);
      Colocations.Proofs proofs =
          mayUseProofs ? colocations().at(query.catalog().version()) : Colocations.Proofs.NONE;
      PreparedPlan.Compiled compiled =
          plan.compiled(
              query.catalog(), query.stores(), mode, copy.coverage(), proofs.colocation());
      ShardView view = open(copy, compiled.built(), query);
      if (view == null && attempt == 1 && !query.copy().at(query.catalog()).equals(copy)) {
        // A successor has just taken over.
        return run(query, plan, budget, sink, watch);
      }
      if (view == null) {
        compiled =
            plan.compiled(
                query.catalog(), query.stores(), mode, Coverage.NONE, proofs.colocation());
        view = ShardView.empty();
      }
      if (sink.clock() != null) {
        compiled = plan.compile(compiled.sources(), mode, countingForAnalysis());
      }
      try (QueryRun run =
          new QueryRun(
              federation,
              query,
              view,
              plan.blocks().items(),
              compiled.built().slots(),
              budget,
              sink,
              attempt > 1)) {
        sink.served(compiled.served());
        RunStats stats = run.execute(compiled, plan.outputs(), watch, proofs);
        if (run.hasMoved()) {
          movedRuns.increment();
        }
        if (mayUseProofs && compiled.built().asksStores()) {
          reportStars(query, compiled.sources(), stats);
          wholeStarRuns.add(run.shortcuts().contains(Shortcut.WHOLE_STAR) ? 1 : 0);
        }
        return stats;
      } catch (ShardCall.CutShort failure) {
        if (attempt == MAX_ATTEMPTS || !sink.reset()) {
          throw failure;
        }
        if (failure.code() == ErrorCode.MEMORY_LIMIT && mode == PlanBuilder.Mode.FRAGMENTS) {
          mode = PlanBuilder.Mode.PATTERNS;
        }
      } catch (HindsightException failure) {
        // The stores send their rows in pages of a bounded size, and a copy's batches have none.
        if (failure.code() != ErrorCode.MEMORY_LIMIT
            || !compiled.built().readsCopy()
            || attempt == MAX_ATTEMPTS
            || !sink.reset()) {
          throw failure;
        }
        mayReadCopy = false;
      }
    }
  }

  private static PlanBuilder.Mode modeOf(Query query) {
    Transaction transaction = query.transaction();
    return transaction == null
        ? PlanBuilder.Mode.FRAGMENTS
        : transaction.hasChanges() ? PlanBuilder.Mode.OVERLAY : PlanBuilder.Mode.PATTERNS;
  }

  private boolean mayUseProofs(Query query, PlanBuilder.Mode mode) {
    return mode == PlanBuilder.Mode.FRAGMENTS
        && !query.baseline()
        && federation.network().level() >= Release.THIRD_LEVEL;
  }

  /** Tells history how much a run has joined at the gateway that a proof might have spared it. */
  private void reportStars(Query query, Sources sources, RunStats stats) {
    for (Star star : sources.unprovenStars()) {
      colocations()
          .joined(star, star.rowsThrough(stats), new ProofScans(federation, query)::subjects);
    }
  }

  /** Tries now to prove that a query's stars can travel whole, and does not wait for history. */
  public void proveStars(Query query, QueryBlocks blocks, EventExecutor loop) {
    for (Star star : new Sources(blocks, query.catalog(), query.stores(), true).stars()) {
      Fiber.await(colocations().prove(star, new ProofScans(federation, query)::subjects, loop));
    }
  }

  /** The stars that can travel whole now, for planning. */
  public Colocation colocation() {
    return colocations().latest();
  }

  private Colocations colocations() {
    return federation.filters().colocations();
  }

  private PlanBuilder.Counting countingForAnalysis() {
    return federation.network().level() >= Release.THIRD_LEVEL
        ? PlanBuilder.Counting.FOR_ANALYSIS
        : PlanBuilder.Counting.FOR_ANALYSIS_AT_GATEWAY;
  }

  private static @Nullable ShardView open(
      ServingCopy.State copy, PlanBuilder.Built plan, Query query) {
    if (!plan.readsCopy()) {
      return ShardView.empty();
    }
    return copy.open(plan.restricted() ? query.stores() : Query.ALL_STORES);
  }

  /** The shortcuts that a plan's steps are set to take, if the query were run now. */
  public PlannedShortcuts explainShortcuts(Query query, PreparedPlan plan) {
    PlanBuilder.Mode mode = modeOf(query);
    Coverage coverage =
        query.transaction() == null ? query.copy().at(query.catalog()).coverage() : Coverage.NONE;
    Colocations.Proofs proofs =
        mayUseProofs(query, mode)
            ? colocations().at(query.catalog().version())
            : Colocations.Proofs.NONE;
    Sources sources =
        plan.compiled(query.catalog(), query.stores(), mode, coverage, proofs.colocation())
            .sources();
    return plan.compile(sources, mode, countingForAnalysis()).built().planned();
  }

  /** For each pattern, the stores that it goes to and the proof for each that it does not. */
  public Map<String, Object> explainSources(Query query, QueryBlocks blocks) {
    ForeignFeatures.check(query, ForeignFeatures.in(blocks));
    return Map.of("patterns", SourceProofs.of(query, blocks));
  }
}
