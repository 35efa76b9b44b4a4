package dev.hindsight.replica;

import dev.hindsight.storage.Change;
import dev.hindsight.storage.Rehearsal;
import dev.hindsight.storage.ShardStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Prepares the segments of staged loads before their commit. After the commit, every query on the
 * shard would have to wait for that work. For any thread.
 */
final class Rehearsals {
  /** A load is acknowledged after this long anyway, well within its writer's patience. */
  private static final long WAIT_MILLIS = 20_000;

  private record Running(CompletableFuture<Rehearsal> result, CompletableFuture<Boolean> waited) {}

  private final Executor threads;

  /** By files, not by write id, because a writer's retry has a new id. */
  private final Map<List<Path>, Running> running = new ConcurrentHashMap<>();

  Rehearsals(Executor threads) {
    this.threads = threads;
  }

  /** Completes when waiting is no longer worthwhile. It never fails: applying can do without. */
  CompletableFuture<Void> start(ShardStore store, Change change) {
    return CompletableFuture.allOf(
        runsOf(change)
            .map(run -> running.computeIfAbsent(run, _ -> rehearse(store, run)).waited())
            .toArray(CompletableFuture[]::new));
  }

  private Running rehearse(ShardStore store, List<Path> run) {
    CompletableFuture<Rehearsal> result = Blocking.call(threads, () -> store.rehearse(run));
    return new Running(
        result,
        result.handle((_, _) -> true).completeOnTimeout(false, WAIT_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** Hands over what was prepared for a change. It blocks if that is still under way. */
  Map<List<Path>, Rehearsal> take(Change change) {
    if (running.isEmpty()) {
      return Map.of();
    }
    Map<List<Path>, Rehearsal> taken = new HashMap<>();
    for (List<Path> run : runsOf(change).toList()) {
      Running started = running.remove(run);
      if (started != null) {
        started
            .result()
            .thenAccept(rehearsal -> taken.put(run, rehearsal))
            .handle((_, _) -> run)
            .join();
      }
    }
    return taken;
  }

  /** Forgets the loads whose files have been deleted. */
  void sweep() {
    running.keySet().removeIf(run -> !Files.exists(run.getFirst()));
  }

  private static Stream<List<Path>> runsOf(Change change) {
    return Stream.of(change.subtractedSegments(), change.addedSegments())
        .filter(run -> !run.isEmpty());
  }
}
