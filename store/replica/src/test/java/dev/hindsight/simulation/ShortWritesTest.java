package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The disk takes only a part of each write. */
class ShortWritesTest {
  private static final SealedFile KIND = new SealedFile("test", 1);

  private final MemoryDisk disk = new MemoryDisk();
  private final Path file = disk.path("/file");

  @BeforeEach
  void writeTheFirstContent() throws IOException {
    disk.bytesPerWrite = 10;
    KIND.write(file, out -> out.fixed(1));
  }

  @Test
  void anOverwriteGoesOnToItsEnd() throws IOException {
    KIND.overwrite(file, out -> out.fixed(2));
    assertEquals(2, KIND.read(file).fixed());
  }
}
