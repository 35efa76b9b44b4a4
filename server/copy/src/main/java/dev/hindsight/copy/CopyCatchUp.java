package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Commit;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a copy's lagging stores up to its feed, each on a thread of its own. */
final class CopyCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCatchUp.class);

  /** The feed waits while this many quads are applied. */
  private static final int QUADS_AT_A_TIME = 128;

  private static final long FLUSH_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** After a failure of these many in a row, a load's files are taken to be gone for good. */
  private static final int MOST_FETCHES = 3;

  /** A replica applies a commit a moment after the gateways hear of it. */
  private static final int PULLS = 5;

  private static final long PULL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Copy copy;
  private final Base base;
  private final ReplicaClient replicas;
  private final Executor threads;

  CopyCatchUp(Copy copy, Base base, ReplicaClient replicas, Executor threads) {
    this.copy = copy;
    this.base = base;
    this.replicas = replicas;
    this.threads = threads;
  }

  /** Starts on the stores that are due. The future completes when each has caught up or failed. */
  CompletableFuture<?> start() {
    return CompletableFuture.allOf(
        copy.claimLagging().stream()
            .map(store -> CompletableFuture.runAsync(() -> attempt(store), threads))
            .toArray(CompletableFuture[]::new));
  }

  /** See {@link Copy#purge}. */
  synchronized void purge() {
    try {
      copy.purge(graphs -> inParts(graphs, some -> ShardChange.of(some, List.of(), List.of())));
    } catch (HindsightException failure) {
      LOG.debug("The copy keeps the rows of emptied stores for now: {}", failure.getMessage());
    }
  }

  private void attempt(int store) {
    try {
      if (copy.position(store) == null) {
        base.extract(List.of(store));
      }
      if (copy.position(store) != null) {
        drain(store);
        return;
      }
    } catch (IOException | RuntimeException thrown) {
      HindsightException failure = HindsightException.of(thrown);
      LOG.debug("The copy of store {} stays behind for now: {}", store, failure.getMessage());
      if (failure.code() == ErrorCode.VERSION_GONE) {
        copy.strand(failure.getMessage());
      }
    }
    copy.retryLater(store);
  }

  private void drain(int store) throws IOException {
    for (Lag.Entry next; (next = copy.nextOrCurrent(store)) != null; ) {
      switch (next) {
        case Lag.Known known -> apply(store, known);
        case Lag.Missing(Catalog through) -> pull(store, through);
      }
    }
  }

  /** A clear acts on the rows of all shards here, so their commits are applied in one order. */
  private void pull(int store, Catalog through) throws IOException {
    Position start = requireNonNull(copy.position(store));
    Map<Shard, Deque<Commit>> fetched = new HashMap<>();
    for (Shard shard : through.layout().shardsOf(store)) {
      if (start.lastCommit(shard) < 0) {
        throw new HindsightException(
            ErrorCode.VERSION_GONE, "a shard was split while the copy was behind");
      }
      fetched.put(shard, new ArrayDeque<>());
    }
    while (true) {
      Position position = requireNonNull(copy.position(store));
      long next = Long.MAX_VALUE;
      for (Map.Entry<Shard, Deque<Commit>> each : fetched.entrySet()) {
        long last = position.lastCommit(each.getKey());
        if (last < through.lastCommit(each.getKey().id())) {
          if (each.getValue().isEmpty()) {
            each.getValue().addAll(commitsAfter(each.getKey(), through.history().name(), last));
          }
          next = Math.min(next, each.getValue().getFirst().link().version());
        }
      }
      if (next == Long.MAX_VALUE) {
        copy.reached(store, Position.of(through));
        return;
      }
      List<ShardBatch> batches = new ArrayList<>();
      for (Map.Entry<Shard, Deque<Commit>> each : fetched.entrySet()) {
        if (!each.getValue().isEmpty() && each.getValue().getFirst().link().version() == next) {
          batches.add(new ShardBatch(each.getKey().id(), each.getValue().removeFirst().batch()));
        }
      }
      apply(
          store,
          new Lag.Known(next, batches.stream().mapToInt(ShardBatch::shard).toArray(), batches));
    }
  }

  private List<Commit> commitsAfter(Shard shard, long history, long commit) throws IOException {
    for (int pull = 1; ; pull++) {
      try {
        return replicas.commitsAfter(current(shard), history, commit);
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.NOT_READY || pull == PULLS) {
          throw current(shard).retired()
              ? new HindsightException(
                  ErrorCode.VERSION_GONE, "a shard was split while the copy was behind")
              : failure;
        }
        Fiber.sleepNanos(pull * PULL_PAUSE_NANOS);
      }
    }
  }

  /** The shard with the nodes that it has now. */
  private Shard current(Shard shard) {
    return copy.heard().layout().shard(shard.id());
  }

  /**
   * In parts, since no query reads what it touches yet. Repeating it after a failure is harmless.
   */
  private void apply(int store, Lag.Known commit) {
    ShardChange files = files(store, commit.batches());
    ShardChange quads = copy.quadsOf(store, commit.batches());
    inParts(quads.clearedGraphs(), some -> ShardChange.of(some, List.of(), List.of()));
    inParts(quads.deletes(), some -> ShardChange.of(List.of(), some, List.of()));
    if (files.hasSegments()) {
      requireNonNull(copy.store()).prepare(files);
      applyLate(files);
    }
    inParts(quads.inserts(), some -> ShardChange.of(List.of(), List.of(), some));
    copy.loads.applied(commit.batches());
    copy.reached(
        store, requireNonNull(copy.position(store)).after(commit.version(), commit.shards()));
  }

  private ShardChange files(int store, List<ShardBatch> batches) {
    if (!copy.loads.has(batches) && !base.isWorthFetching(batches)) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE, "a load is too large to add to the copy");
    }
    for (int fetch = 1; ; fetch++) {
      try {
        return Fiber.await(
            copy.loads.fetch(copy.heard().layout(), store, batches, copy::checkOpen));
      } catch (HindsightException failure) {
        if (fetch == MOST_FETCHES) {
          throw new HindsightException(
              ErrorCode.VERSION_GONE, "a load's files are gone: " + failure.getMessage());
        }
      }
    }
  }

  private <T> void inParts(List<T> items, Function<List<T>, ShardChange> change) {
    for (int from = 0; from < items.size(); from += QUADS_AT_A_TIME) {
      applyLate(change.apply(items.subList(from, Math.min(items.size(), from + QUADS_AT_A_TIME))));
    }
  }

  private void applyLate(ShardChange change) {
    while (!requireNonNull(copy.store()).isKeepingUp()) {
      copy.checkOpen();
      Fiber.sleepNanos(FLUSH_WAIT_NANOS);
    }
    copy.applyLate(change);
  }
}
