package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildRoomTest {
  private final Random random = new Random(1);

  private Term some() {
    return Term.iri("urn:n" + random.nextInt(100_000, 200_000));
  }

  /** Each shard has its own ids for terms that the dictionary keeps in next to nothing. */
  @Test
  void aBuildAsksForRoomForItsTablesOfIds(@TempDir Path folder) throws IOException {
    Term name = Term.iri("urn:p");
    LongAccumulator peak = new LongAccumulator(Math::max, 0);
    try (Segments segments = new Segments(folder)) {
      for (int shard = 0; shard < 16; shard++) {
        segments.add(
            0,
            Stream.generate(() -> new Quad(some(), name, some(), name)).limit(20_000).toList(),
            false);
      }
      try (CompactStore store =
          CompactStore.build(
              segments.parts,
              Workers.CALLER,
              true,
              (own, working) -> peak.accumulate(own + working))) {

        assertTrue(peak.get() > store.bytes(), peak + " for " + store.bytes());
      }
    }
  }
}
