package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import dev.hindsight.storage.Checkpoint;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardView;
import dev.hindsight.storage.ShardViews;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes part of a shard, as of one version, into a segment that a gateway then reads.
 *
 * <p>The gateway repeats its request until the reply holds an offer. So it soon notices a replica
 * that has stopped, and the replica one that has lost interest.
 */
public final class ExtractService implements AutoCloseable {
  private static final int EXTRACT = 1;
  private static final long POLL_MILLIS = 500;
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(45);
  private static final int MOST_JOBS = 64;

  private static final class Job {
    final CompletableFuture<byte[]> offer = new CompletableFuture<>();
    volatile long askedNanos = System.nanoTime();

    boolean isAbandoned() {
      return System.nanoTime() - askedNanos > PATIENCE_NANOS;
    }
  }

  private record Extracted(long version, List<Path> files) implements Checkpoint {
    @Override
    public byte[] manifest() {
      return new byte[0];
    }

    @Override
    public void close() {
      files.forEach(BlockingWork::delete);
    }
  }

  private final ShardViews shards;
  private final Path folder;
  private final Map<Long, Job> jobs = new ConcurrentHashMap<>();
  private final Loans loans = new Loans();
  private final ExecutorService threads = BlockingWork.threads("extract");
  private final AtomicBoolean sweeping = new AtomicBoolean();
  private volatile boolean closed;

  private ExtractService(ShardViews shards, Path folder) {
    this.shards = shards;
    this.folder = folder;
  }

  /** Starts serving. The folder is for it alone, and is emptied. */
  public static ExtractService start(Network network, ShardViews shards, Path folder) {
    BlockingWork.delete(folder);
    ExtractService service = new ExtractService(shards, folder);
    network.serve(Service.EXTRACT, service::handle);
    return service;
  }

  /** The job must be random. */
  static byte[] request(long job, Catalog catalog, Shard shard, CopyScope scope) {
    Encoder out = new Encoder().number(EXTRACT).fixed(job).number(shard.store()).number(shard.id());
    out.number(catalog.history().name());
    return scope
        .encode(out.number(catalog.version()).number(catalog.lastCommit(shard.id())))
        .toBytes();
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    return switch (in.natural()) {
      case LentFiles.READ ->
          BlockingWork.call(threads, () -> LentFiles.Chunk.decode(in).readFrom(loans));
      case LentFiles.RETURN ->
          CompletableFuture.runAsync(() -> loans.end(in.fixed()), threads)
              .thenApply(_ -> new byte[0]);
      case TermSizes.REQUEST -> BlockingWork.call(threads, () -> TermSizes.answer(shards, in));
      case EXTRACT -> poll(in);
      default -> throw Decoder.malformed("unknown request about an extract");
    };
  }

  private CompletableFuture<byte[]> poll(Decoder in) {
    long id = in.fixed();
    if (!jobs.containsKey(id)
        && jobs.values().stream().filter(job -> !job.offer.isDone()).count() >= MOST_JOBS) {
      throw new HindsightException(ErrorCode.OVERLOADED, "that replica is writing many extracts");
    }
    Job job = jobs.computeIfAbsent(id, _ -> begin(in));
    job.askedNanos = System.nanoTime();
    sweepLater();
    return job.offer.copy().completeOnTimeout(new byte[0], POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private Job begin(Decoder in) {
    Job job = new Job();
    BlockingWork.call(threads, () -> extract(job, in))
        .whenComplete(
            (offer, failure) -> {
              if (failure == null) {
                job.offer.complete(offer);
              } else {
                job.offer.completeExceptionally(HindsightException.of(failure));
              }
            });
    return job;
  }

  private byte[] extract(Job job, Decoder in) throws IOException {
    int store = in.below(Store.MAX_STORES);
    int shard = in.natural();
    long history = in.number();
    long version = in.number();
    long lastCommit = in.number();
    CopyScope scope = CopyScope.decode(in);
    Extract wanted =
        new Extract(
            predicate -> scope.holds(store, predicate),
            _ -> true,
            () -> {
              if (closed || job.isAbandoned()) {
                throw new HindsightException(ErrorCode.CANCELLED, "nobody waits for the extract");
              }
            });
    try (ShardView view = Fiber.await(shards.open(shard, history, version, lastCommit))) {
      List<Path> files = view.extract(wanted, Files.createDirectories(folder)).stream().toList();
      return loans.lend(new Extracted(version, files), true).encode();
    }
  }

  private void sweepLater() {
    if (!closed && sweeping.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(PATIENCE_NANOS, TimeUnit.NANOSECONDS, threads)
          .execute(this::sweep);
    }
  }

  private void sweep() {
    jobs.values().removeIf(job -> job.offer.isDone() && job.isAbandoned());
    sweeping.set(false);
    if (loans.expire() || !jobs.isEmpty()) {
      sweepLater();
    }
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
    loans.close();
  }
}
