package dev.hindsight.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFileTest {
  private static final byte[] SECRETS = "secret ".repeat(50_000).getBytes(ISO_8859_1);

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyPartReadsBackUnderAnyName(boolean scratch) throws IOException {
    Path folder = scratch ? Files.createDirectory(ScratchCipher.folder(parent, "load")) : parent;
    Path path = folder.resolve("file");
    Random random = new Random(1);
    for (int at = 0, length; at < SECRETS.length; at += length) {
      length = Math.min(random.nextInt(100_000), SECRETS.length - at);
      try (RandomFile file = RandomFile.toWrite(path)) {
        file.write(file.size(), SECRETS, at, length);
      }
    }

    assertEquals(!scratch, Files.readString(path, ISO_8859_1).contains("secret"));
    try (RandomFile file = RandomFile.toRead(Files.createLink(folder.resolve("link"), path))) {
      assertArrayEquals(SECRETS, file.stream().readAllBytes());
      for (int turn = 0; turn < 100; turn++) {
        int from = random.nextInt(SECRETS.length);
        ByteBuffer part = ByteBuffer.allocate(random.nextInt(SECRETS.length - from));
        file.read(from, part);
        assertArrayEquals(Arrays.copyOfRange(SECRETS, from, from + part.limit()), part.array());
      }
      assertThrows(EOFException.class, () -> file.read(1, ByteBuffer.allocate(SECRETS.length)));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTemporaryFileIsUnreadableAndEachContentHasItsOwnKeystream() throws IOException {
    try (RandomFile file = RandomFile.temporary(parent, "spill-")) {
      file.write(0, SECRETS, 0, SECRETS.length);
      String first = bytesOfOpenFile();
      file.clear();
      file.write(0, SECRETS, 0, SECRETS.length);

      assertFalse(first.contains("secret"));
      assertNotEquals(first.substring(100, 200), bytesOfOpenFile().substring(100, 200));
      assertArrayEquals(SECRETS, file.stream().readAllBytes());
    }
  }

  private String bytesOfOpenFile() throws IOException {
    for (Path descriptor : Folders.list(Path.of("/proc/self/fd"))) {
      try {
        if (Files.readSymbolicLink(descriptor).startsWith(parent.toRealPath())) {
          return Files.readString(descriptor, ISO_8859_1);
        }
      } catch (NoSuchFileException _) {
        // Another file has been closed meanwhile.
      }
    }
    throw new AssertionError("no file is open in " + parent);
  }
}
