package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ShardBatch;
import java.time.Duration;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a copy's lagging stores up to its feed, each on a thread of its own. */
final class CopyCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCatchUp.class);

  /** The feed waits while this many quads are applied. */
  private static final int QUADS_AT_A_TIME = 128;

  private static final long FOLD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** After a failure of these many in a row, a load's files are taken to be gone for good. */
  private static final int MOST_FETCHES = 3;

  /** A replica applies a commit a moment after the gateways hear of it. */
  private static final int PULLS = 5;

  private static final long PULL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** By then the rows that were cleared have been freed. */
  private static final Duration REST_WITH_NO_ROOM = Duration.ofSeconds(15);

  private final Copy copy;
  private final CopyBuilder builder;
  private final ReplicaClient replicas;
  private final Executor threads;

  CopyCatchUp(Copy copy, CopyBuilder builder, ReplicaClient replicas, Executor threads) {
    this.copy = copy;
    this.builder = builder;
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

  private void attempt(int store) {
    long restNanos = 0;
    try {
      if (copy.position(store) == null) {
        builder.fetch(store);
      }
      drain(store);
      return;
    } catch (NoRoom _) {
      restNanos = ScaledTime.realNanos(REST_WITH_NO_ROOM);
    } catch (RuntimeException thrown) {
      HindsightException failure = HindsightException.of(thrown);
      LOG.debug("The copy of store {} stays behind for now: {}", store, failure.getMessage());
      if (failure.code() == ErrorCode.VERSION_GONE && copy.position(store) != null) {
        LOG.info("Store {} is copied again: {}", store, failure.getMessage());
        copy.refetch(store);
      }
    }
    copy.retryLater(store, restNanos);
  }

  private void drain(int store) {
    for (Lag.Entry next; (next = copy.nextOrCurrent(store)) != null; ) {
      switch (next) {
        case Lag.Known known -> apply(store, known);
        case Lag.Missing(Catalog through) -> pull(store, through);
      }
    }
  }

  /** A clear acts on the rows of all shards here, so their commits are applied in one order. */
  private void pull(int store, Catalog through) {
    Position start = requireNonNull(copy.position(store));
    Map<Shard, Deque<Commit>> fetched = new HashMap<>();
    for (Shard shard : copy.shardsOf(through.layout(), store)) {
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
            each.getValue().addAll(commitsAfter(each.getKey(), through.timeline().name(), last));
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

  private List<Commit> commitsAfter(Shard shard, long history, long commit) {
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
    CopyScope current = copy.current(store);
    ShardChange quads = Copy.quadsOf(commit.batches(), builder.lacking(store, current));
    if (!quads.clearedGraphs().isEmpty() && current != null) {
      // A clear acts on all predicates, so all must take the commits after it again.
      copy.stall(store);
      apply(store, commit);
      return;
    }
    Load load;
    try {
      load = stage(store, commit.batches(), current);
    } catch (NoRoom full) {
      clear(store, quads);
      throw full;
    }
    clear(store, quads);
    inParts(store, quads.deletes(), some -> ShardChange.of(List.of(), some, List.of()));
    if (load != null) {
      copy.applyLate(store, ShardChange.NONE, load);
    }
    inParts(store, quads.inserts(), some -> ShardChange.of(List.of(), List.of(), some));
    copy.reached(
        store, requireNonNull(copy.position(store)).after(commit.version(), commit.shards()));
  }

  private void clear(int store, ShardChange quads) {
    inParts(store, quads.clearedGraphs(), some -> ShardChange.of(some, List.of(), List.of()));
  }

  private @Nullable Load stage(int store, List<ShardBatch> batches, @Nullable CopyScope current) {
    if (!StagedLoads.hasFiles(batches)) {
      return null;
    }
    Load announced = current == null ? copy.loads.await(batches, copy.scope()) : null;
    if (announced != null) {
      return announced;
    }
    for (int fetch = 1; ; fetch++) {
      try {
        return builder.stage(batches, builder.lacking(store, current));
      } catch (HindsightException failure) {
        copy.checkOpen();
        if (fetch == MOST_FETCHES) {
          throw new HindsightException(
              ErrorCode.VERSION_GONE, "a load's files are gone: " + failure.getMessage());
        }
      }
    }
  }

  private <T> void inParts(int store, List<T> items, Function<List<T>, ShardChange> change) {
    for (int from = 0; from < items.size(); from += QUADS_AT_A_TIME) {
      List<T> part = items.subList(from, Math.min(items.size(), from + QUADS_AT_A_TIME));
      while (!requireNonNull(copy.tables()).isKeepingUp()) {
        copy.checkOpen();
        Fiber.sleepNanos(FOLD_WAIT_NANOS);
      }
      copy.applyLate(store, change.apply(part), null);
    }
  }
}
