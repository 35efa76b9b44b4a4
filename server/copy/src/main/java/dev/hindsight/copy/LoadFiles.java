package dev.hindsight.copy;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Folders;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The files of bulk loads, fetched for one copy and cut down to its scope. For any thread. */
final class LoadFiles {
  /** Files that no commit has used by then are taken to be those of a load that failed. */
  private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(15);

  private record Fetch(Path folder, CompletableFuture<ShardChange> files, long startNanos) {}

  private final CopyScope scope;
  private final Path folder;
  private final ReplicaClient replicas;
  private final Executor threads;

  /** By the first file of the load in a store. */
  private final Map<SegmentFile, Fetch> fetches = new ConcurrentHashMap<>();

  LoadFiles(CopyScope scope, Path folder, ReplicaClient replicas, Executor threads) {
    this.scope = scope;
    this.folder = folder;
    this.replicas = replicas;
    this.threads = threads;
  }

  static long bytes(List<ShardBatch> batches) {
    return batches.stream()
        .flatMap(part -> part.batch().files().stream())
        .mapToLong(SegmentFile::length)
        .sum();
  }

  /** The segments of one store's batches as a change, or null if they are not here yet. */
  @Nullable ShardChange fetched(List<ShardBatch> batches) {
    SegmentFile key = keyOf(batches);
    if (key == null) {
      return ShardChange.NONE;
    }
    Fetch fetch = fetches.get(key);
    return fetch != null && fetch.files.state() == Future.State.SUCCESS
        ? fetch.files.resultNow()
        : null;
  }

  /** Whether they are here or on their way. */
  boolean has(List<ShardBatch> batches) {
    SegmentFile key = keyOf(batches);
    return key == null || fetches.containsKey(key);
  }

  /** Their change, fetching them first if need be. */
  CompletableFuture<ShardChange> fetch(
      Layout layout, int store, List<ShardBatch> batches, Runnable checkCancelled) {
    SegmentFile key = keyOf(batches);
    if (key == null) {
      return CompletableFuture.completedFuture(ShardChange.NONE);
    }
    return fetches.compute(
            key,
            (_, known) -> {
              if (known != null && !known.files.isCompletedExceptionally()) {
                return known;
              }
              Path own = folder.resolve("load-" + UUID.randomUUID());
              return new Fetch(
                  own,
                  BlockingWork.call(
                      threads, () -> download(layout, store, batches, own, checkCancelled)),
                  System.nanoTime());
            })
        .files;
  }

  private ShardChange download(
      Layout layout, int store, List<ShardBatch> batches, Path into, Runnable checkCancelled)
      throws IOException {
    Files.createDirectory(into);
    try {
      Extract wanted =
          new Extract(predicate -> scope.holds(store, predicate), _ -> true, checkCancelled);
      List<List<Path>> combined = new ArrayList<>();
      for (Function<WritePart, List<SegmentFile>> side :
          List.<Function<WritePart, List<SegmentFile>>>of(
              WritePart::subtracted, WritePart::added)) {
        List<Path> files = new ArrayList<>();
        for (ShardBatch part : batches) {
          for (SegmentFile file : side.apply(part.batch())) {
            checkCancelled.run();
            files.add(replicas.loadFile(layout, part, file, into));
          }
        }
        combined.add(wanted.combine(files, into).stream().toList());
        for (Path file : files) {
          Files.delete(file);
        }
      }
      return ShardChange.NONE.withSegments(combined.getFirst(), combined.getLast());
    } catch (IOException | RuntimeException failure) {
      Folders.delete(into);
      throw failure;
    }
  }

  /** The store has names of its own for the files now. It does not block. */
  void applied(List<ShardBatch> batches) {
    SegmentFile key = keyOf(batches);
    if (key != null) {
      drop(key);
    }
  }

  void expire() {
    fetches.forEach(
        (key, fetch) -> {
          if (fetch.files.isDone() && System.nanoTime() - fetch.startNanos > KEPT_NANOS) {
            drop(key);
          }
        });
  }

  private void drop(SegmentFile key) {
    Fetch fetch = fetches.remove(key);
    if (fetch != null) {
      BlockingWork.delete(threads, fetch.folder);
    }
  }

  /** A load fixes its files once, and numbers them across all shards. */
  private static @Nullable SegmentFile keyOf(List<ShardBatch> batches) {
    SegmentFile first = null;
    for (ShardBatch part : batches) {
      for (SegmentFile file : part.batch().files()) {
        first = first == null || file.number() < first.number() ? file : first;
      }
    }
    return first;
  }
}
