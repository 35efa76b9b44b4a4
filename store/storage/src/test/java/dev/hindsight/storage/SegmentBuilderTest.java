package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentBuilderTest {
  @Test
  void withNoMemoryToSpareEachLongQuadGetsASegmentOfItsOwn(@TempDir Path folder) {
    List<Quad> quads =
        IntStream.range(0, 3)
            .mapToObj(i -> Term.string(i + "x".repeat(4 << 20)))
            .map(text -> new Quad(Quads.GRAPH, Quads.GRAPH, text, Quads.GRAPH))
            .toList();
    try (MemoryAccount.Holding others = MemoryAccount.PROCESS.open()) {
      others.insist(MemoryAccount.PROCESS.limitBytes());
      assertEquals(3, Quads.build(folder, 1 << 28, quads).files().size());
    }
  }
}
