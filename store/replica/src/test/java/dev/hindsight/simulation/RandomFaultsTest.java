package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseeds=N} runs more {@link Storm}s, and {@code -Dseed=N} others. */
class RandomFaultsTest {
  private static final int USUAL_SEEDS = 40;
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

  /** Gives how often each kind of thing happened. */
  private static Map<String, Integer> weather(long seed, boolean busy) {
    Storm storm = new Storm(seed, busy);
    assertEquals(
        List.of(),
        storm.run(),
        () -> String.join("\n", storm.cluster.simulator.story()) + "\nseed " + seed);
    return storm.cluster.chronicle.counts;
  }

  @Test
  void noOrderOfFaultsBreaksAPromise() throws IOException {
    long first = Long.getLong("seed", 0);
    int seeds = Integer.getInteger("seeds", USUAL_SEEDS);
    Map<String, Integer> counts = new TreeMap<>();
    for (long from = first; from < first + seeds; from += USUAL_SEEDS) {
      try (NoSurprises _ = new NoSurprises("the seeds from " + from)) {
        LongStream.range(from, Math.min(from + USUAL_SEEDS, first + seeds))
            .forEach(
                seed ->
                    weather(seed, false)
                        .forEach((event, count) -> counts.merge(event, count, Integer::sum)));
      }
    }
    for (String event : EVENTS) {
      assertTrue(
          counts.getOrDefault(event, 0) >= seeds / 30, "too little " + event + ": " + counts);
    }
    assertTrue(
        Math.min(counts.get("acknowledged"), counts.get("answered read")) > 20 * (seeds - 1),
        counts::toString);
  }

  @Test
  void norDoesAnyUnderLoad() throws IOException {
    long first = Long.getLong("seed", 0);
    try (NoSurprises _ = new NoSurprises("the busy seeds from " + first)) {
      LongStream.range(first, first + Integer.getInteger("seeds", USUAL_SEEDS) / 4)
          .forEach(seed -> weather(seed, true));
    }
  }

  @Test
  void aSeedAlwaysTellsTheSameStory() {
    Storm first = new Storm(1);
    Storm second = new Storm(1);

    assertEquals(first.run(), second.run());
    assertEquals(first.cluster.simulator.story(), second.cluster.simulator.story());
  }
}
