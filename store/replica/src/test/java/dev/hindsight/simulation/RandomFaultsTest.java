package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dseeds=N} runs more {@link Storm}s, and {@code -Dseed=N} others. */
class RandomFaultsTest {
  private static final int USUAL_SEEDS = 540;
  private static final int THREADS = 4;
  private static final int SEEDS_PER_RECORDING = 60;
  private static final List<String> EVENTS =
      List.of(
          "acknowledged",
          "answered read",
          "Commit",
          "unstaged Commit",
          "revoked",
          "copy of a shard",
          "failed sync",
          "lost disk of a node",
          "lost ledger",
          "two ledgers",
          "replaced member",
          "cold start",
          "forced start",
          "Rejoin",
          "Fence",
          "Salvage",
          "HandedOver",
          "AddVoter",
          "DropNode",
          "SplitShard",
          "AddStore",
          "DropStore",
          "AddMirror");

  /** How often these must happen in a storm, on average. For the others, once in 30 will do. */
  private static final Map<String, Double> RATES =
      Map.of(
          "unstaged Commit", 5.0,
          "copy of a shard", 0.25,
          "lost disk of a node", 0.1,
          "lost ledger", 0.2,
          "cold start", 0.1,
          "forced start", 0.1,
          "SplitShard", 0.1,
          "DropNode", 0.1);

  /**
   * @param story empty unless a promise was broken
   */
  private record Outcome(List<String> broken, String story, Map<String, Integer> counts) {
    void check(Map<String, Integer> totals) {
      assertEquals(List.of(), broken, story);
      counts.forEach((event, count) -> totals.merge(event, count, Integer::sum));
    }
  }

  private static Outcome run(long seed, Storm.Kind kind) {
    Storm storm = new Storm(seed, kind);
    List<String> broken = storm.run();
    String story =
        broken.isEmpty()
            ? ""
            : String.join("\n", storm.cluster.simulator.story()) + "\nseed " + seed;
    return new Outcome(broken, story, storm.cluster.chronicle.counts);
  }

  /** Runs storms side by side, and gives how often each kind of thing happened. */
  private static Map<String, Integer> weather(long first, int seeds, Storm.Kind kind)
      throws IOException {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    for (long from = first; from < first + seeds; from += SEEDS_PER_RECORDING) {
      long end = Math.min(from + SEEDS_PER_RECORDING, first + seeds);
      try (NoSurprises watch = new NoSurprises("the seeds from " + from);
          ExecutorService threads = Executors.newFixedThreadPool(THREADS, watch::newThread)) {
        LongStream.range(from, end)
            .mapToObj(seed -> CompletableFuture.supplyAsync(() -> run(seed, kind), threads))
            .toList()
            .forEach(storm -> storm.join().check(counts));
      }
    }
    return counts;
  }

  @Test
  void noOrderOfFaultsBreaksAPromise() throws IOException {
    long first = Long.getLong("seed", 0);
    int seeds = Integer.getInteger("seeds", USUAL_SEEDS);
    Map<String, Integer> counts = weather(first, seeds, Storm.Kind.USUAL);
    for (String event : EVENTS) {
      assertTrue(
          counts.getOrDefault(event, 0) >= (int) (seeds * RATES.getOrDefault(event, 1.0 / 30)),
          "too little " + event + ": " + counts);
    }
    assertTrue(
        Math.min(counts.get("acknowledged"), counts.get("answered read")) > 20 * (seeds - 1),
        counts::toString);
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NO_LEASE"})
  void norDoesAnyUnderLoadOrWithoutALease(Storm.Kind kind) throws IOException {
    weather(Long.getLong("seed", 0), Integer.getInteger("seeds", USUAL_SEEDS) / 9, kind);
  }

  @Test
  void norDoesAnyWhileRoundsTakeBothRoutes() throws IOException {
    int seeds = Integer.getInteger("seeds", USUAL_SEEDS) / 9;
    Map<String, Integer> counts = weather(Long.getLong("seed", 0), seeds, Storm.Kind.RELAYED);
    for (String route : List.of("direct round", "relayed round")) {
      assertTrue(counts.getOrDefault(route, 0) > 20 * seeds, counts::toString);
    }
  }

  /** In this one, a lost ledger's keepers have all moved to nodes that its file lacks. */
  @Test
  void norDoesOneThatOnceDid() {
    assertEquals(List.of(), new Storm(3_100_600, Storm.Kind.BUSY).run());
  }

  @Test
  void aSeedAlwaysTellsTheSameStory() {
    Storm first = new Storm(1);
    Storm second = new Storm(1);

    assertEquals(first.run(), second.run());
    assertEquals(first.cluster.simulator.story(), second.cluster.simulator.story());
  }
}
