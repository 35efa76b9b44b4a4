package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.Part;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a copy its rows in bulk: from its disk, a peer or the replicas. Methods block. */
final class CopyBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(CopyBuilder.class);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Adding a store later costs more, so a failure is first tried again. */
  private static final int ATTEMPTS = 3;

  /**
   * A store that is catching up, as after a load or a restart, is waited for about as long as the
   * build will take. Every holder would otherwise fetch it for itself, with its ids out of order.
   */
  private static final long PATIENCE_NANOS_PER_BYTE = 40;

  private static final long MOST_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** A build takes up to a fifth more than its result. */
  static final double BUILDING_OVERHEAD = 1.2;

  /** One store's segments, which hold it as of a position. */
  private record Lent(int store, Position position, List<Part> parts) {}

  private final Copy copy;
  private final Network network;
  private final LedgerClient ledger;
  private final CopyMemoryPool pool;
  private final Executor threads;
  private final ReentrantLock staging = new ReentrantLock(true);
  private volatile boolean merging;
  private volatile boolean lacksLedger;

  CopyBuilder(
      Copy copy, Network network, LedgerClient ledger, CopyMemoryPool pool, Executor threads) {
    this.copy = copy;
    this.network = network;
    this.ledger = ledger;
    this.pool = pool;
    this.threads = threads;
  }

  /**
   * Takes it from another holder if one has it or will, and else from the replicas.
   *
   * @param urgent false if nothing waits for it
   * @param shares whether the other holders are asked to take part in a build
   */
  void build(
      PeerCopies peers, List<String> holders, long expectedBytes, boolean urgent, boolean shares) {

    LOG.info("A serving copy of about {} MiB is begun", expectedBytes >> 20);
    Position borrowed = peers.borrow(holders, expectedBytes, this::makeRoom);
    // If all have lost the ledger, each finds the others stalled. They must not all build.
    while (borrowed == null && trySnapshot() == null) {
      snapshot();
      borrowed = peers.borrow(holders, expectedBytes, this::makeRoom);
    }
    if (borrowed == null) {
      copy.profile.merging().lock();
      try {
        copy.checkOpen();
        pool.makeFor(copy, (long) (BUILDING_OVERHEAD * expectedBytes));
        merge(urgent, expectedBytes, shares ? othersAmong(holders) : List.of());
      } finally {
        copy.profile.merging().unlock();
      }
    } else {
      resumeFrom(borrowed);
    }
  }

  private List<String> othersAmong(List<String> holders) {
    return holders.stream().filter(name -> !name.equals(network.self())).toList();
  }

  /** Takes it from the folder that an earlier process left. */
  void reopen(CopyManifest manifest) throws IOException {
    if (!manifest.leadsTo(snapshot())) {
      copy.end("the one on disk is of another history");
    }
    makeRoom(CopyFiles.bytesIn(copy.folder));
    copy.open(CompactStore.open(copy.folder.resolve(CopyFiles.DATA)));
    resumeFrom(manifest.position());
  }

  private void makeRoom(long bytes) {
    copy.checkOpen();
    if (bytes > pool.limitBytes()) {
      throw outOfRoom(copy.scope());
    }
    pool.makeFor(copy, bytes);
  }

  /**
   * An image may hold some commits past their position. Applying those again ends in the same
   * state, so the copy is exact once it has applied all that there were when it got the image.
   */
  void resumeFrom(Position position) {
    if (!position.leadsTo(snapshot())) {
      copy.end("the ledger was rebuilt, or a store dropped");
    }
    lagging().forEach(store -> copy.reached(store, position));
  }

  private List<Integer> lagging() {
    return BitSet.valueOf(new long[] {copy.lagging()}).stream().boxed().toList();
  }

  /** Whether it is building the tables from the replicas. */
  boolean isMerging() {
    return merging;
  }

  /** Whether its last try for a snapshot has failed, so that nobody should wait for it. */
  boolean isStalled() {
    return lacksLedger;
  }

  /** Builds the tables from all stores that answer. The others are left lagging. */
  private void merge(boolean urgent, long expectedBytes, List<String> helping) {
    merging = true;
    long dueNanos =
        Time.nanos() + Math.min(MOST_PATIENCE_NANOS, expectedBytes * PATIENCE_NANOS_PER_BYTE);
    try (BorrowedSegments segments =
        new BorrowedSegments(network, BuildThreads.ofBuild(), expectedBytes, copy::checkOpen)) {
      List<Lent> answered =
          all(lagging(), store -> insist(segments, store, dueNanos)).stream()
              .flatMap(Optional::stream)
              .toList();
      List<Part> parts = answered.stream().flatMap(store -> store.parts.stream()).toList();
      Encoder invitation =
          BuildHelpService.invitation(
              copy.scope(), expectedBytes, parts.stream().map(segments::originOf).toList());
      try (BuildHelpers helpers = new BuildHelpers(network, helping, invitation, copy::checkOpen)) {
        copy.open(
            CompactStore.build(
                parts,
                BuildThreads.workers(urgent, helpers.willing(), copy::checkOpen),
                copy.heard().level() >= Release.SECOND_LEVEL,
                (copyBytes, workingBytes) ->
                    requireRoom(copyBytes, workingBytes + segments.workingBytes())));
        requireRoom(copy.bytes(), 0);
        LOG.info(
            "{} MiB were read of {} segments, and other gateways answered {} requests",
            segments.fetchedBytes() >> 20,
            parts.size(),
            helpers.answers());
      }
      answered.forEach(each -> copy.reached(each.store, each.position));
    } catch (NoRoom _) {
      throw outOfRoom(copy.scope());
    } finally {
      merging = false;
    }
  }

  /**
   * A copy that turns out larger than was expected takes the room of an older one. What its build
   * needs only for a while may take the slack as well.
   */
  private void requireRoom(long copyBytes, long workingBytes) {
    long bytes = copyBytes + Math.max(0, workingBytes - (pool.peakBytes() - pool.limitBytes()));
    if (bytes > pool.limitBytes()) {
      throw new NoRoom();
    }
    if (pool.usedBytes() - copy.bytes() + bytes > pool.limitBytes()) {
      pool.makeFor(copy, bytes);
    }
  }

  private NoRoom outOfRoom(CopyScope scope) {
    pool.sizes().exceeded(copy.heard(), scope, pool.limitBytes());
    pool.ranOutFor(scope);
    copy.end("it does not fit");
    return new NoRoom();
  }

  private Workers workers(int threadCount) {
    CompactStore tables = requireNonNull(copy.tables());
    RewriteThrottle throttle = new RewriteThrottle(tables, pool, threadCount);
    return new Workers(
        threadCount,
        () -> {
          copy.checkOpen();
          throttle.requireRoom();
        });
  }

  private <T, R> List<R> all(List<T> items, Function<T, R> work) {
    return BlockingWork.all(threads, items, work);
  }

  private Optional<Lent> insist(BorrowedSegments segments, int store, long dueNanos) {
    for (int attempt = 0; attempt < ATTEMPTS && !copy.hasEnded(); attempt++) {
      try {
        Fiber.sleepNanos(attempt * RETRY_NANOS);
        return Optional.of(borrow(segments, store, lacking(store, null)));
      } catch (HindsightException failure) {
        LOG.info("Store {} lent no segments: {}", store, failure.getMessage());
        awaitCatchingUp(store, dueNanos);
      }
    }
    if (pool.isServedByAnother(copy, store)) {
      copy.end("a store that the copy in service holds does not answer");
    }
    copy.checkOpen();
    return Optional.empty();
  }

  private void awaitCatchingUp(int store, long dueNanos) {
    ReplicaClient replicas = new ReplicaClient(network);
    Catalog catalog = copy.heard();
    for (Shard shard : copy.shardsOf(catalog.layout(), store)) {
      while (Time.nanos() - dueNanos < 0
          && !copy.hasEnded()
          && replicas.isCatchingUp(shard, catalog.lastCommit(shard.id()))) {
        Fiber.sleepNanos(RETRY_NANOS);
      }
    }
  }

  private Lent borrow(BorrowedSegments segments, int store, Predicate<Term> wanted) {
    Catalog catalog = snapshot();
    List<Shard> shards =
        copy.shardsOf(catalog.layout(), store).stream()
            .filter(shard -> catalog.lastCommit(shard.id()) > 0)
            .toList();
    return new Lent(
        store,
        Position.of(catalog),
        flat(all(shards, shard -> segments.shard(catalog, shard, wanted))));
  }

  private static List<Part> flat(List<List<Part>> parts) {
    return parts.stream().flatMap(List::stream).toList();
  }

  /** The predicates of a store that the copy should hold, but for those of a scope. */
  Predicate<Term> lacking(int store, @Nullable CopyScope current) {
    CopyScope scope = copy.scope();
    return it -> scope.holds(store, it) && (current == null || !current.holds(store, it));
  }

  /** Fetches what the copy lacks of a lagging store, in place of any such rows that it has. */
  void fetch(int store) {
    CopyScope current = copy.current(store);
    List<Lent> lent = new ArrayList<>();
    Load load;
    try {
      load =
          stage(
              segments -> {
                lent.add(borrow(segments, store, lacking(store, current)));
                return lent.getFirst().parts;
              });
    } catch (NoRoom full) {
      if (current == null) {
        copy.files.outdate(() -> copy.forsake(store));
      }
      throw full;
    }
    if (!copy.fetched(store, current, load, lent.getFirst().position)) {
      requireNonNull(copy.tables()).discard(load);
      fetch(store);
    }
  }

  /** Brings some predicates of one store's part of a load into the tables, unseen. */
  Load stage(List<ShardBatch> batches, Predicate<Term> wanted) {
    Layout layout = copy.heard().layout();
    List<ShardBatch> filed = batches.stream().filter(part -> part.batch().hasFiles()).toList();
    List<String> relays = copy.profile.loadRelays();
    return stage(segments -> flat(all(filed, part -> segments.load(relays, layout, part, wanted))));
  }

  /** Frees what earlier loads have replaced or cleared, and the bits that told their rows apart. */
  private void settle(RewriteThrottle throttle) {
    CompactStore tables = requireNonNull(copy.tables());
    long version = tables.appliedVersion();
    Fiber.sleepNanos(Copy.HANDOVER_NANOS);
    tables.settle(version, throttle::awaitRoom);
  }

  /**
   * Ends a copy that stays over its limit. While loads are being staged, each of them sees to it.
   */
  void keepWithinLimit() {
    if (copy.bytes() > pool.limitBytes() && staging.tryLock()) {
      try {
        shrinkOrEnd();
      } finally {
        staging.unlock();
      }
    }
  }

  /**
   * Says whether the copy is within its limit now. It settles twice, since the last load may be
   * applied or discarded during the first time.
   */
  private boolean shrinkOrEnd() {
    CompactStore tables = requireNonNull(copy.tables());
    RewriteThrottle throttle = new RewriteThrottle(tables, pool);
    for (int round = 0; round < 2; round++) {
      settle(throttle);
      if (tables.withoutReplaced(tables::bytes) <= pool.limitBytes()) {
        return true;
      }
      if (throttle.hasRefused() || copy.loads.holdRows()) {
        return false;
      }
    }
    endAsOutgrown();
    return false;
  }

  void endAsOutgrown() {
    pool.ranOutFor(copy.scope());
    copy.end("it has outgrown its memory");
  }

  boolean isStaging() {
    return staging.isLocked();
  }

  /** One at a time, since each takes threads and memory. A silent store holds up no other. */
  private Load stage(Function<BorrowedSegments, List<Part>> borrower) {
    int threadCount = BuildThreads.inBackground();
    try (BorrowedSegments segments =
        new BorrowedSegments(network, threadCount, 0, copy::checkOpen)) {
      List<Part> parts = borrower.apply(segments);
      staging.lock();
      try {
        if (pool.usedBytes() > pool.limitBytes() && !shrinkOrEnd()) {
          throw new NoRoom();
        }
        return requireNonNull(copy.tables()).stage(parts, workers(threadCount));
      } finally {
        staging.unlock();
      }
    } catch (NoRoom full) {
      pool.ranOutFor(copy.scope());
      throw full;
    }
  }

  /** Minutes of work are not given up because the ledger is away for a while. */
  private Catalog snapshot() {
    for (Catalog catalog = trySnapshot(); ; catalog = trySnapshot()) {
      if (catalog != null) {
        return catalog;
      }
      Fiber.sleepNanos(RETRY_NANOS);
    }
  }

  private @Nullable Catalog trySnapshot() {
    copy.checkOpen();
    Catalog catalog = Fiber.await(ledger.snapshot().handle((taken, _) -> taken));
    lacksLedger = catalog == null;
    return catalog;
  }
}
