package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookmarkTest {
  @Test
  void aLaterReleasesCopyStaysAndADamagedOneGoes(@TempDir Path copies) throws IOException {
    Path file = Folders.create(copies.resolve("one")).resolve("bookmark");
    new SealedFile("hindsight-bookmark", 99).write(file, _ -> {});
    assertEquals(
        ErrorCode.TOO_NEW,
        assertThrows(HindsightException.class, () -> Bookmark.keepOne(copies)).code());

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    Bookmark.keepOne(copies);
    assertEquals(List.of(), Folders.list(copies));
  }
}
