package dev.hindsight.learning.log;

import dev.hindsight.core.Background;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.LogBatch;
import dev.hindsight.learning.history.ShapeHistory;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planner role: some partitions of the statistics log, and their predictor.
 *
 * <p>A record of its file is a flag, then either a batch or the compacted history of one shape.
 */
public final class PlannerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerServer.class);
  private static final int MAX_WAITING_REQUESTS = 256;
  private static final long COMPACTION_SLACK_BYTES = 16 << 20;
  private static final long REPAIR_MILLIS = 30_000;
  private static final long REPAIR_RETRY_MILLIS = 2_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Background.threads("planner"));
  private final Semaphore room = new Semaphore(MAX_WAITING_REQUESTS);
  private final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();
  private final Network network;
  private final Partitions partitions;
  private final Predictor predictor;
  private final StatisticsFile file;
  private final List<CompletableFuture<byte[]>> unsynced = new ArrayList<>();
  private final Map<Integer, SharedFanOuts> pooled = new HashMap<>();
  private long pooledAtNanos = Time.nanos();

  /** The size at which the file is next rewritten; 0 when it cannot be trusted. */
  private long compactAtBytes;

  private PlannerServer(Path directory, List<String> planners, Network network) {
    this.network = network;
    partitions = new Partitions(planners);
    predictor = new Predictor(partitions);
    file = new StatisticsFile(directory.resolve("statistics.log"));
  }

  /**
   * Starts the role and returns at once. It serves whatever the folder holds.
   *
   * @param planners the names of all planner nodes, this one included
   */
  public static PlannerServer start(Path directory, List<String> planners, Network network) {
    PlannerServer server = new PlannerServer(directory, planners, network);
    server.thread.execute(server::recover);
    network.serve(Service.PLANNER, server::accept);
    return server;
  }

  /** Completes once the log has been replayed. */
  public CompletableFuture<@Nullable Void> ready() {
    return ready;
  }

  @Override
  public void close() {
    thread.execute(
        () -> {
          sync();
          thread.shutdownNow();
        });
    try (file) {
      thread.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void recover() {
    file.replay(
        record -> {
          Decoder in = new Decoder(record);
          if (in.bool()) {
            predictor.merge(ShapeHistory.read(in));
          } else {
            predictor.add(LogBatch.read(in));
          }
        });
    sync();
    ready.complete(null);
    for (int partition = 0; partition < partitions.count(); partition++) {
      List<String> holders = partitions.holders(partition);
      for (String peer : holders) {
        if (holders.contains(network.self()) && !peer.equals(network.self())) {
          repair(partition, peer);
        }
      }
    }
  }

  private CompletableFuture<byte[]> accept(byte[] request) {
    if (thread.isShutdown() || !room.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.OVERLOADED, "the statistics log is behind"));
    }
    return CompletableFuture.supplyAsync(() -> handle(new Decoder(request)), thread)
        .thenCompose(reply -> reply)
        .whenComplete((_, _) -> room.release());
  }

  private CompletableFuture<byte[]> handle(Decoder in) {
    return switch (in.oneOf(PlannerRequest.values())) {
      case APPEND -> append(LogBatch.read(in));
      case FETCH ->
          CompletableFuture.completedFuture(fetch(in.below(partitions.count()), in.fixed()));
      case REPAIR -> CompletableFuture.completedFuture(predictor.repairs(in.natural(), in));
    };
  }

  private CompletableFuture<byte[]> append(LogBatch batch) {
    if (predictor.add(batch)) {
      Encoder record = new Encoder().bool(false);
      batch.write(record);
      write(record.toBytes());
    }
    if (unsynced.isEmpty()) {
      thread.execute(this::sync); // Behind the requests that wait now, which share the fsync.
    }
    unsynced.add(new CompletableFuture<>());
    return unsynced.getLast();
  }

  private byte[] fetch(int partition, long cursor) {
    if (pooled.values().stream().anyMatch(old -> Time.nanos() - pooledAtNanos > old.freshNanos())) {
      pooled.clear();
    }
    if (pooled.isEmpty()) {
      pooledAtNanos = Time.nanos();
    }
    SharedFanOuts fanOuts = pooled.computeIfAbsent(partition, predictor::fanOuts);
    return predictor.publication(partition, cursor, fanOuts).toBytes();
  }

  private void repair(int partition, String peer) {
    Encoder request = PlannerRequest.REPAIR.start().number(partition);
    predictor.writeDigests(partition, request);
    network
        .call(peer, Service.PLANNER, request.toBytes(), REPAIR_MILLIS)
        .thenAcceptAsync(this::adopt, thread)
        .whenComplete(
            (_, failure) ->
                thread.schedule(
                    () -> repair(partition, peer),
                    failure == null ? REPAIR_MILLIS : REPAIR_RETRY_MILLIS,
                    TimeUnit.MILLISECONDS));
  }

  private void adopt(byte[] repairs) {
    for (Decoder in = new Decoder(repairs); in.hasMore(); ) {
      ShapeHistory theirs = ShapeHistory.read(in);
      write(record(theirs));
      predictor.merge(theirs);
    }
    if (repairs.length > 0) {
      pooled.clear();
      sync();
    }
  }

  private void write(byte[] record) {
    try {
      if (compactAtBytes > 0) {
        file.append(record);
      }
    } catch (IOException failure) {
      compactAtBytes = 0; // The next sync writes a new file, or reports why it cannot.
    }
  }

  private void sync() {
    try {
      if (file.size() >= compactAtBytes) {
        file.rewrite(predictor.shapes().map(PlannerServer::record).iterator());
        compactAtBytes = 2 * file.size() + COMPACTION_SLACK_BYTES;
      } else {
        file.sync();
      }
      unsynced.forEach(reply -> reply.complete(new byte[0]));
    } catch (IOException failure) {
      LOG.warn("Cannot write the statistics log: {}", failure.toString());
      compactAtBytes = 0;
      unsynced.forEach(reply -> reply.completeExceptionally(HindsightException.of(failure)));
    }
    unsynced.clear();
  }

  private static byte[] record(ShapeHistory history) {
    Encoder record = new Encoder().bool(true);
    history.write(record);
    return record.toBytes();
  }
}
