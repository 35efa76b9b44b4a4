package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreUseTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void countsOnlyTheCoresThatItMayUse(@TempDir Path proc) throws IOException {
    CoreUse use = new CoreUse(proc);
    long now = System.nanoTime();
    assertEquals(0, use.share(now));
    Files.writeString(
        Files.createDirectory(proc.resolve("self")).resolve("status"),
        "Cpus_allowed:\t00,00000002\nCpus_allowed_list:\t1\n");
    Files.writeString(
        proc.resolve("stat"),
        "cpu  9 9\ncpu0 0 0 0 0 0 0 0 0 0 0\ncpu1 500 0 0 9 0 0 0 0 0 0\nintr 7\n");
    assertEquals(0, use.share(now + SECOND));
    Files.writeString(
        proc.resolve("stat"),
        "cpu  9 9\ncpu0 0 0 0 100 0 0 0 0 0 0\ncpu1 550 0 20 29 5 0 5 0 40 0\nintr 7\n");
    assertEquals(0.75, use.share(now + 2 * SECOND));
  }
}
