package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Deadline;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.fragment.Page;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Lookup;
import dev.hindsight.query.plan.Sources;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.prune.Colocations;
import dev.hindsight.query.prune.ShardRouter;
import dev.hindsight.query.prune.SharedSubjects;
import dev.hindsight.wire.Computation;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a query in a gateway: its limits, its memory and the work done for it. Its terms
 * have the ids of the serving copy, if it reads that, so rows from the copy and from stores join as
 * they are.
 */
final class QueryRun extends ShardRun implements AutoCloseable {

  /** The memory past which a run spills while the gateway's is short. */
  private static final long CROWDED_SPILL_BYTES = 16 << 20;

  private static final long LEAST_SPILL_BYTES = 2 << 20;

  /** A result that streams forgets its terms each time that they take this much. */
  private static final long FORGET_BYTES = 8 << 20;

  /**
   * A result that streams forgets its terms at this size while operators remember nothing. So few
   * stay in the processor's cache.
   */
  private static final long FORGET_TERMS_BYTES = 512 << 10;

  private static final int CROWDED_PAGE_ROWS = 2048;

  /** A round costs this much work, however quick the network is. */
  private static final int LEAST_WASTE_FOR_A_ROUND =
      (int) (Work.ROUND_MICROS / Federation.ENTRY_MICROS);

  /** Work that a stall made it do twice is not the plan's fault, and must not blow its budget. */
  private static final double DETOUR_ALLOWANCE = 2;

  /** A run on another loop interrupts its own this often, to tell admission how it is doing. */
  private static final long NANOS_BETWEEN_REPORTS = 8_000_000;

  /** Ends a run early. */
  private static final class Left extends RuntimeException {
    /** Whether another run has given the whole answer. */
    final boolean overtaken;

    Left(boolean overtaken) {
      super(null, null, false, false);
      this.overtaken = overtaken;
    }
  }

  private final Federation federation;
  private final Query query;
  private final int slots;
  private final Budget budget;
  private final ResultSink sink;
  private final RunCalls calls = new RunCalls();

  private @Nullable ListWatch watch;
  private @Nullable Sources sources;
  private Colocations.Proofs proofs = Colocations.Proofs.NONE;

  /** Both branches of a star must divide the subjects alike, whatever is written meanwhile. */
  private Map<Long, SharedSubjects.Listing> listings = Map.of();

  private Work ofDetours = Work.NONE;
  private double limitMicros;
  private Computation computation = Computation.AT_HOME;
  private long reportedNanos;

  private long pageBytes;

  /** What it held when it first kept its tables, or 0. */
  private long tableBytes;

  private boolean hasMoved;
  private final boolean isRetry;
  private boolean asksStores;
  private boolean disturbed;
  private boolean detoured;
  private long stores;

  /** The mask of the stores whose tables have failed it. */
  private long avoidedTables;

  private long resultRows;
  private long joinedRows;

  QueryRun(
      Federation federation,
      Query query,
      ShardView view,
      int items,
      int slots,
      Budget budget,
      ResultSink sink,
      boolean disturbed) {
    super(
        view,
        query.parameters(),
        query.dataset(),
        query.footprint(),
        Time.epochMillis(),
        items,
        batchRowsFor(slots, federation.limits().batchRows()),
        federation.limits().queryBytes(),
        query.congestion().memory(federation.memory()));
    this.federation = federation;
    this.slots = slots;
    this.query = query;
    this.budget = budget;
    this.sink = sink;
    this.disturbed = disturbed;
    isRetry = disturbed;
    limitMicros = budget.micros();
    timeStepsOn(sink.clock());
  }

  RunStats execute(
      PreparedPlan.Compiled plan, int[] outputs, ListWatch itsWatch, Colocations.Proofs itsProofs) {
    watch = itsWatch;
    proofs = itsProofs;
    sources = plan.sources();
    asksStores = plan.built().asksStores();
    if (asksStores) {
      keepSeries();
    }
    query.deadline().check();
    try {
      if (plan.localWork().isLong()) {
        Computation.run(placed -> compute(placed, plan, outputs));
      } else {
        compute(Computation.AT_HOME, plan, outputs);
      }
      plan.built().shortcuts().forEach(this::took);
      sink.took(shortcuts());
      return stats(true);
    } catch (Left left) {
      return stats(left.overtaken);
    } catch (HindsightException failure) {
      budget.failed().accept(stats(false));
      throw failure;
    } finally {
      plan.localWork().ran(this);
    }
  }

  private boolean compute(Computation placed, PreparedPlan.Compiled plan, int[] outputs) {
    computation = placed;
    hasMoved = placed.isAway();
    reportedNanos = Fiber.chargedNanos();
    return plan.operator()
        .run(
            this,
            Batch.unit(plan.built().slots()),
            batch -> {
              resultRows += batch.size();
              placed.atHome(
                  () -> {
                    sink.rows(batch.columns(outputs), batch.size(), this);
                    return true;
                  });
              spend((long) batch.size() * outputs.length);
              return true;
            });
  }

  /** The most rows to ask for at a time. Some of the work on a page holds the loop throughout. */
  int pageRows() {
    return Math.min(
        federation.limits().pageRows(), Fiber.isCrowded() ? CROWDED_PAGE_ROWS : Integer.MAX_VALUE);
  }

  /** Whether it ran on another loop than its request's. */
  boolean hasMoved() {
    return hasMoved;
  }

  /** The width of its batches. */
  int slots() {
    return slots;
  }

  Federation federation() {
    return federation;
  }

  RunCalls calls() {
    return calls;
  }

  Query query() {
    return query;
  }

  @Nullable Footprint footprint() {
    return query.footprint();
  }

  @Override
  protected Deadline deadline() {
    return query.deadline();
  }

  @Override
  protected boolean asksStores() {
    return asksStores;
  }

  @Override
  protected long wasteForARound() {
    return Math.max(LEAST_WASTE_FOR_A_ROUND, federation.entriesPerRound());
  }

  @Override
  protected void breathe() {
    checkLimits();
    calls.sendRound();
    if (!computation.isAway()) {
      worked(0);
    } else if (Fiber.chargedNanos() - reportedNanos > NANOS_BETWEEN_REPORTS) {
      reportedNanos = Fiber.chargedNanos();
      if (computation.atHome(() -> query.congestion().worked(0))) {
        disturbed();
      }
    }
    Fiber.maybeYield();
  }

  private void worked(long remoteNanos) {
    if (query.congestion().worked(remoteNanos)) {
      disturbed();
    }
  }

  @Override
  protected long overheadBytes() {
    return super.overheadBytes() + pageBytes;
  }

  /** The first pages of the answers that it is joining, which it gathers before it reads any. */
  long pageBytes() {
    return pageBytes;
  }

  void holdPages(long bytes) {
    pageBytes = bytes;
    reserve(0);
  }

  void dropPages(long bytesLeft) {
    pageBytes = bytesLeft;
  }

  MemoryAccount account() {
    return query.congestion().memory(federation.memory());
  }

  @Override
  protected long spillBytes() {
    return Math.min(
        federation.limits().spillBytes(),
        federation.memory().isShort() ? crowdedSpillBytes() : Long.MAX_VALUE);
  }

  /** Whether it may hold so much more in a table that only saves work. */
  boolean hasRoomToSpare(long bytes) {
    return bytesHeld() + bytes < spillBytes() / 2 && !federation.memory().isShort();
  }

  /** Moving to disk takes room too, so a run begins with that while most of its room is left. */
  private long crowdedSpillBytes() {
    return Math.clamp(
        (federation.memory().roomBytes() + bytesHeld()) / 4,
        LEAST_SPILL_BYTES,
        CROWDED_SPILL_BYTES);
  }

  @Override
  protected boolean mayMoveText() {
    return true;
  }

  @Override
  protected Path scratch() {
    return federation.scratch();
  }

  @Override
  public void forgetTermsIfMany() {
    long worthwhile = bytesHeld() == termBytes() ? FORGET_TERMS_BYTES : FORGET_BYTES;
    if (!keepsTables() && readyToForget(Math.min(worthwhile, spillBytes() / 2))) {
      tableBytes = 0;
      forgetStrangers();
      forgetAll();
    } else if (bytesHeld() > FORGET_BYTES) {
      prepareForStrangers();
    }
  }

  /**
   * A join's table whose text has gone to disk would be built anew for each batch. So it stays
   * until the run holds twice as much.
   */
  private boolean keepsTables() {
    long reserved = bytesHeld() - termBytes();
    if (termBytesOnDisk() == 0 || reserved == 0 || reserved > spillBytes()) {
      return false;
    }
    tableBytes = tableBytes == 0 ? bytesHeld() : tableBytes;
    return bytesHeld() < 2 * tableBytes;
  }

  /** Where the keys of some shards go. */
  List<Destination> destinations(List<ShardRouter.Target> targets) {
    return federation.selector().view().parts().destinations(this, targets);
  }

  /** Notes that a store's tables have failed it, so that it asks the shards from now on. */
  void lostTablesOf(int store) {
    avoidedTables |= 1L << store;
    passedOverTables(false);
  }

  boolean avoidsTablesOf(int store) {
    return (avoidedTables >>> store & 1) != 0;
  }

  /**
   * Notes that shards are asked in place of a part.
   *
   * @param forGood whether plans should learn from that. Otherwise the further requests are not
   *     their fault
   */
  void passedOverTables(boolean forGood) {
    federation.selector().partFallbacks.increment();
    if (!forGood) {
      detoured();
    }
  }

  void reads(Shard shard) {
    stores |= 1L << shard.store();
  }

  /** Whether an earlier run of its query was cut short. */
  boolean isRetry() {
    return isRetry;
  }

  void received(Page page, int width) {
    worked(page.nanos());
    calls.received(page, width);
  }

  /** How many index entries a replica may read for a look-up before it tells of them. */
  long quietEntries(@Nullable Lookup lookup, int shards) {
    return watch == null || lookup == null || resultRows > 0
        ? Long.MAX_VALUE
        : watch.quietEntries(lookup, entriesRead(), shards);
  }

  /** The entries of a list that is too short to be worth avoiding. */
  long shortList() {
    return watch == null ? Long.MAX_VALUE : watch.shortList();
  }

  /** The index entries read so far, with those of detours. */
  long entriesRead() {
    return entries() + calls.entries() + ofDetours.entries();
  }

  Sources sources() {
    return requireNonNull(sources);
  }

  /** The subjects that some stores may share, if the plan rests on a proof for those. */
  SharedSubjects.Listing sharedSubjects(long among) {
    listings = listings.isEmpty() ? new HashMap<>() : listings;
    return listings.computeIfAbsent(
        among, _ -> requireNonNull(proofs.shared().get(among)).listing());
  }

  /** Hears that replicas wait before a list. It returns only if they are to read it. */
  void announced(LongList list) {
    if (watch == null || resultRows > 0) {
      return;
    }
    RunStats other =
        this.<@Nullable RunStats>seeking(null, () -> requireNonNull(watch).instead(list, this));
    if (other == null) {
      return;
    }
    if (other.finished()) {
      // History must hear of the hub, or this plan would look good for having stopped.
      int item = list.lookup().item();
      count(item, 0, rowsIn()[item] > 0 ? list.entries() : 0);
      overtakenBy(other);
    }
    throw new Left(other.finished());
  }

  /**
   * Hears that rows of stores have been joined into so many more. It returns unless a detour has
   * given the answer. A run with a budget is planned again when it passes that, so it needs none.
   */
  void joined(@Nullable Lookup lookup, int rows) {
    joinedRows += rows;
    if (watch == null
        || lookup == null
        || resultRows > 0
        || budget.micros() < Double.POSITIVE_INFINITY) {
      return;
    }
    RunStats other =
        this.<@Nullable RunStats>seeking(
            null, () -> requireNonNull(watch).insteadOfProduct(lookup, joinedRows, this));
    if (other != null) {
      sink.took(Set.of(Shortcut.PRODUCT_AVOIDED));
      overtakenBy(other);
      throw new Left(true);
    }
  }

  private void overtakenBy(RunStats other) {
    if (isAnalyzed()) {
      System.arraycopy(other.rowsIn(), 0, rowsIn(), 0, rowsIn().length);
      System.arraycopy(other.rowsOut(), 0, rowsOut(), 0, rowsOut().length);
    }
    resultRows = other.resultRows();
  }

  /** Counts a detour's work as its own. */
  void absorb(RunStats other) {
    ofDetours = ofDetours.plus(other.work());
    stores |= other.stores();
    disturbed |= other.disturbed();
    detoured |= other.detoured();
  }

  void disturbed() {
    disturbed = true;
  }

  void detoured() {
    disturbed = true;
    detoured = true;
  }

  void checkLimits() {
    query.deadline().check();
    if (limitMicros < Double.POSITIVE_INFINITY
        && work().micros()
            > Math.min(budget.mostMicros(), limitMicros * (detoured ? DETOUR_ALLOWANCE : 1))) {
      limitMicros = computation.atHome(() -> budget.overrun().applyAsDouble(stats(false)));
      if (limitMicros <= work().micros()) {
        if (computation.atHome(sink::reset)) {
          throw new Left(false);
        }
        limitMicros = Double.POSITIVE_INFINITY;
      }
    }
  }

  Work work() {
    return calls.workWith(probes(), entries(), rowsPassed()).plus(ofDetours);
  }

  RunStats stats(boolean finished) {
    return new RunStats(
        finished ? rowsIn() : rowsIn().clone(),
        finished ? rowsOut() : rowsOut().clone(),
        work(),
        stores,
        resultRows,
        finished,
        disturbed,
        detoured);
  }

  @Override
  public void close() {
    releaseMemory();
    calls.close();
    releaseStrangers();
    view().close();
  }
}
