package dev.hindsight.bench.traffic;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.bench.shape.Evaluator;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparedTest {
  private static final ModelTraffic.Options OPTIONS = new ModelTraffic.Options(100, 0, false);

  @Test
  void aFileGivesTheModelsAnswersAndOnlyForItsOwnGraph(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("answers");
    ModelTraffic.prepared(hostile(100_000), OPTIONS, file);
    byte[] written = Files.readAllBytes(file);
    ModelTraffic.prepared(hostile(100_000), OPTIONS, file);
    assertArrayEquals(written, Files.readAllBytes(file));

    for (Workload workload : new Workload[] {hostile(100_000), hostile(120_000)}) {
      for (ModelTraffic.Draw draw : ModelTraffic.prepared(workload, OPTIONS, file).measure(100)) {
        assertEquals(
            Evaluator.answer(workload.graph(), false, draw.shape(), draw.constants()),
            draw.outcome());
      }
    }

    Files.write(file, Arrays.copyOf(written, written.length - 1));
    assertThrows(IOException.class, () -> ModelTraffic.prepared(hostile(100_000), OPTIONS, file));
  }

  private static Workload hostile(long edges) {
    return Workload.of(Workload.Name.HOSTILE, edges, 3);
  }
}
