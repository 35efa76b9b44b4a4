package dev.hindsight.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path root;

  private Path fill() throws IOException {
    try (DataFolder folder = DataFolder.claim(root, "c", "one", false)) {
      return Files.writeString(folder.of(Role.REPLICA).resolve("data"), "kept");
    }
  }

  @Test
  void aLaterReleasesFolderIsNotTakenForAnothers() throws IOException {
    String line = "hindsight node folder, format 2: one of cluster c";
    String label = line + "\n" + Integer.toHexString(line.hashCode()) + "\n";
    Files.writeString(root.resolve("node"), label);
    assertEquals(
        ErrorCode.TOO_NEW,
        assertThrows(HindsightException.class, () -> DataFolder.claim(root, "c", "one", true))
            .code());
    assertEquals(label, Files.readString(root.resolve("node")));
  }

  @Test
  void anotherNodesFolderIsRefusedUntouched() throws IOException {
    Path data = fill();
    assertThrows(HindsightException.class, () -> DataFolder.claim(root, "c", "two", false));
    assertThrows(HindsightException.class, () -> DataFolder.claim(root, "d", "one", false));
    assertTrue(Files.exists(data));
  }

  @Test
  void takingOverSetsTheOtherNodesDataAside() throws IOException {
    Path data = fill();
    DataFolder.claim(root, "c", "two", true).close();
    assertFalse(Files.exists(data));
    try (Stream<Path> files = Files.walk(root)) {
      assertEquals(1, files.filter(file -> file.endsWith("replica/data")).count());
    }
  }

  @Test
  void aDamagedLabelDoesNotKeepTheNodeFromItsData() throws IOException {
    Path data = fill();
    Path label = root.resolve("node");
    Files.writeString(label, Files.readString(label).replace("one", "onf"));
    DataFolder.claim(root, "c", "one", true).close();
    assertTrue(Files.exists(data));
  }

  @Test
  void onlyItsOwnerCanEnterAFolderEvenIfOthersOnceCould() throws IOException {
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
    fill();
    assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(root)));
  }
}
