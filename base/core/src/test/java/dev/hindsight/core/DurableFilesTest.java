package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path root;

  @Test
  void aFileIsSyncedAsADraftAndThenItsFolder() throws IOException {
    Path file = root.resolve("file");
    assertEquals(
        List.of("file.tmp", ""), Syncs.under(root, () -> DurableFiles.write(file, new byte[] {7})));
    assertArrayEquals(new byte[] {7}, Files.readAllBytes(file));
    assertEquals(List.of(file), Folders.list(root));
  }

  @Test
  void aFolderIsSyncedWithItsContentAndThenBothParents() throws IOException {
    Path draft = Files.createDirectories(root.resolve("from/draft"));
    Files.createFile(draft.resolve("file"));
    Path target = Files.createDirectory(root.resolve("to")).resolve("folder");
    assertEquals(
        List.of("from/draft/file", "from/draft", "to", "from"),
        Syncs.under(root, () -> DurableFiles.publish(draft, target)));
    assertEquals(List.of(target.resolve("file")), Folders.list(target));
  }
}
