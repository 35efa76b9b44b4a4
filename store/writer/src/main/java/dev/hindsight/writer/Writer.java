package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes to a cluster. One writer serves a whole process and all its threads. */
public final class Writer implements AutoCloseable {
  /** Past either limit a write travels as segments, which keeps messages and log records small. */
  static final int SMALL_QUADS = 10_000;

  static final long SMALL_BYTES = 2 << 20;

  private final LedgerClient ledger;
  private final Committer committer;
  private final LoadResources workshop;
  private final PrefixClaims claims;
  private final UnusedPredicates unused;

  /**
   * @param scratch a folder for the writer alone, for the files of running loads. What an earlier
   *     run left there is deleted
   */
  public Writer(Network network, LedgerClient ledger, Path scratch) {
    this(network, ledger, CopyHolders.NONE, scratch);
  }

  /** A writer for a cluster with serving copies. */
  public Writer(Network network, LedgerClient ledger, CopyHolders copies, Path scratch) {
    this.ledger = ledger;
    committer =
        new Committer(network, ledger, copies, LoopClock.CALLERS, new SecureRandom().nextLong());
    workshop = new LoadResources(network, scratch);
    claims = new PrefixClaims(committer, workshop.waiters());
    unused = new UnusedPredicates(committer, workshop.waiters());
  }

  /**
   * Commits a write of any size and gives its version. It never blocks, and a small write completes
   * on the caller's event loop.
   *
   * <p>It fails as {@code WRITE_OUTCOME_UNKNOWN} if the write may have been applied. After any
   * other failure it has not been and never will be: {@code WRITE_NOT_APPLIED} names the store or
   * the ledger that could not be reached, {@code CONFLICT} means that the reads have changed or a
   * graph lives elsewhere, and {@code OVERLOADED} and {@code UNKNOWN_STORE} mean what they say.
   */
  public CompletableFuture<Long> write(Write write) {
    return write(write, committer::commit);
  }

  /**
   * Like {@link #write(Write)}, but it outwaits late replicas only while its caller has time.
   *
   * @param syncs is given what must complete before a client hears the version
   */
  public CompletableFuture<Long> write(
      Write write, long leftMillis, Consumer<CompletableFuture<?>> syncs) {
    return write(write, small -> committer.commit(small, leftMillis, syncs));
  }

  /** Commits a write that waits for its stores as a load does, however small, within a limit. */
  public CompletableFuture<Long> writeAsLoad(Write write, long limitMillis) {
    long millis = Math.min(BulkLoad.PATIENCE_MILLIS, limitMillis);
    return write(write, small -> committer.commit(small, _ -> {}, millis, millis, Runnable::run));
  }

  /** For how long {@link #write} waits for a store that cannot be reached. */
  public static long patienceMillis(Write write) {
    return isSmall(write) ? Committer.PATIENCE_MILLIS : BulkLoad.PATIENCE_MILLIS;
  }

  private static boolean isSmall(Write write) {
    return write.size() <= SMALL_QUADS && write.quadBytes() <= SMALL_BYTES;
  }

  private CompletableFuture<Long> write(
      Write write, Function<Write, CompletableFuture<Long>> commitSmall) {
    if (isSmall(write)) {
      Catalog before = ledger.latest();
      CompletableFuture<Long> committed =
          commitSmall
              .apply(write)
              .exceptionallyCompose(
                  failure -> makeRoom(write, failure).thenCompose(_ -> commitSmall.apply(write)));
      return before != null && EarlyClaims.areDue(before, 0)
          ? committed.thenCompose(
              version -> claims.claimEarly(write, before).thenApply(_ -> version))
          : committed;
    }
    return beginLoad(write.withoutQuads())
        .thenComposeAsync(load -> fill(load, write), workshop.waiters());
  }

  /** The ledger refuses a write for whose names it has no room as a bad request. */
  private CompletableFuture<Void> makeRoom(Write write, Throwable failure) {
    if (HindsightException.of(failure).code() != ErrorCode.BAD_REQUEST) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.runAsync(
            () -> {
              Homes homes = new Homes(committer.catalogs().latest(), write);
              Map<Term, Integer> graphs = new HashMap<>(homes.assigned());
              write
                  .inserts()
                  .forEach(quad -> graphs.put(quad.graph(), homes.forInsert(quad.graph())));
              unused.reclaim(Fiber.await(committer.catalogs().snapshot()));
              claims.makeRoom(graphs, SMALL_BYTES);
            },
            workshop.waiters())
        .exceptionally(
            cause -> {
              throw Committer.notApplied(cause);
            });
  }

  /** Makes a store the home of all new graphs under a prefix. It fails like {@link #write}. */
  public CompletableFuture<Long> claim(GraphHomes.Claim claim) {
    return claim(claim, Write.EMPTY);
  }

  /** Claims a prefix with a write that has no quads, such as one with an idempotency key. */
  public CompletableFuture<Long> claim(GraphHomes.Claim claim, Write rest) {
    return claims.claim(List.of(claim), rest);
  }

  /**
   * The version of an earlier write with this idempotency key, if there is one. It fails like
   * {@link #write}.
   */
  public CompletableFuture<OptionalLong> recall(String idempotencyKey) {
    return committer.recall(idempotencyKey);
  }

  private static CompletableFuture<Long> fill(BulkLoad load, Write write) {
    try (LoadInput deleter = load.deleter();
        LoadInput inserter = load.inserter()) {
      write.deletes().forEach(deleter::add);
      write.inserts().forEach(inserter::add);
    } catch (RuntimeException failure) {
      load.abort();
      throw Committer.notApplied(failure);
    }
    return load.commit().whenComplete((_, _) -> load.abort());
  }

  /**
   * Starts a bulk load, which the caller must commit or abort. It fails like {@link #write}.
   *
   * @param rest what commits along with the load: graphs to clear first, homes, an idempotency key,
   *     a few quads. Often {@link Write#EMPTY}
   */
  public CompletableFuture<BulkLoad> beginLoad(Write rest) {
    return ledger
        .snapshot()
        .thenApplyAsync(
            catalog -> new BulkLoad(workshop, committer, claims, unused.reclaim(catalog), rest),
            workshop.waiters())
        .exceptionally(
            failure -> {
              throw Committer.notApplied(failure);
            });
  }

  /** For a gateway, which has this place among all. */
  public Recounts recounts(int place) {
    return new Recounts(workshop.network(), committer, workshop.waiters(), place);
  }

  /** Aborts the loads that are running. */
  @Override
  public void close() {

    workshop.close();
  }
}
