package dev.hindsight.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatchOrderTest {
  private static List<Path> patches(String names) {
    return Stream.of(names.split(" ", -1)).map(name -> Path.of("v1", name + ".rdfp")).toList();
  }

  @Test
  void aFolderGoesByNumbers(@TempDir Path folder) throws IOException {
    List<Path> files =
        patches("p-1 p-1.1 p-02 p-9 p-9-2 p-10 q-1").stream().map(folder::resolve).toList();
    Files.createDirectory(folder.resolve("v1"));
    for (Path file : files) {
      Files.createFile(file);
    }
    assertEquals(files, LoadPlan.expand(folder.resolve("v1")));
  }

  @ParameterizedTest
  @CsvSource({
    "1 10 2, 1 2 10",
    "p-10 p-1 p-2, p-1 p-2 p-10",
    "d1/x d10/x d2/x, d1/x d2/x d10/x",
    "b a, b a",
    "0009 000a 0010, 0009 000a 0010",
    "7.125 7.25 7.5, 7.125 7.25 7.5",
    "1.10 1.11 1.9, 1.9 1.10 1.11",
    "2026.11.1 2026.11.2 2026.9.29, 2026.9.29 2026.11.1 2026.11.2",
    "a B, a B",
    "p-1 p-10 p-2 fix, p-1 p-2 p-10 fix",
    "jan/1 jan/10 jan/2 feb/1 feb/10 feb/2, jan/1 jan/2 jan/10 feb/1 feb/2 feb/10",
    "m9/1 m9/10 m9/2 m10/1 m10/10 m10/2, m9/1 m9/2 m9/10 m10/1 m10/2 m10/10",
    "10of12 1of12 2of12, 1of12 2of12 10of12",
    "v1.2.1 v1.2 v1.3, v1.2 v1.2.1 v1.3",
    "28.12.2026 30.12.2026 4.1.2027, 28.12.2026 30.12.2026 4.1.2027",
    "01-04-2027 12-28-2026 12-30-2026, 12-28-2026 12-30-2026 01-04-2027",
    "patch-2 patch-3 patch, patch patch-2 patch-3",
    "a1_02-01-2025 a1_15-01-2025 a1_30-12-2024, a1_30-12-2024 a1_02-01-2025 a1_15-01-2025",
    "02-Feb-2025 05-Jan-2025 11-Dec-2024 12-Dec-2024, 11-Dec-2024 12-Dec-2024 05-Jan-2025 02-Feb-2025",
    "2025-Feb-01 2025-Jan-30 2025-March-02, 2025-Jan-30 2025-Feb-01 2025-March-02",
    "02012025 15012025 30122024, 30122024 02012025 15012025",
    "01-2025 11-2024 12-2024, 11-2024 12-2024 01-2025",
    "2024-05-06-2030 2024-05-07-1900, 2024-05-06-2030 2024-05-07-1900",
    "01-06_2026 12-23_2025 12-30_2025, 12-23_2025 12-30_2025 01-06_2026",
    "Apr-30 Jun-01 May-02, Apr-30 May-02 Jun-01",
    "8 9 10 11, 8 9 10 11",
    "3 2 1, 3 2 1",
    "11 10 9, 11 10 9"
  })
  void onlyTheOrderOfAWildcardIsChanged(String listed, String applied) {
    assertEquals(patches(applied), PatchOrder.of(patches(listed)));
  }

  @Test
  void aFallingOrderThatAWildcardGivesTooIsRefused() {
    assertThrows(RuntimeException.class, () -> PatchOrder.of(patches("10 9")));
  }

  @Test
  void soAreDatesThatHaveTwoOrdersAndAreListedInNeither() {
    assertThrows(
        RuntimeException.class, () -> PatchOrder.of(patches("01-02-2025 05-01-2025 12-12-2024")));
  }

  @ParameterizedTest
  @CsvSource({
    "1.11 1.9",
    "drugs-12.6.2025 drugs-13.1.2025",
    "01-02 12-30",
    "feb/1 jan/1",
    "v12.6.2025 v13.1.2025"
  })
  void aWildcardWhoseNamesMayMisleadIsRefused(String listed) {
    assertThrows(RuntimeException.class, () -> PatchOrder.of(patches(listed)));
  }

  @Test
  void aFoldersArchivesAreLoadedIfTheyHaveDataThatIsNotUnpackedBesideThem(@TempDir Path folder)
      throws IOException {
    for (String entry : List.of("new.nt", "unpacked.nt", "paper.pdf")) {
      try (var zip =
          new ZipOutputStream(Files.newOutputStream(folder.resolve(entry.charAt(0) + ".zip")))) {
        zip.putNextEntry(new ZipEntry(entry));
        zip.putNextEntry(new ZipEntry("__MACOSX/._" + entry));
      }
    }
    Path unpacked = Files.createFile(folder.resolve("unpacked.nt"));
    assertEquals(List.of(folder.resolve("n.zip"), unpacked), LoadPlan.expand(folder));
    Files.writeString(unpacked, "# Another file of that name.");
    assertEquals(3, LoadPlan.expand(folder).size());
  }

  @Test
  void aFolderWhoseNamesHaveTwoOrdersIsRefused(@TempDir Path folder) throws IOException {
    Files.createFile(folder.resolve("1.9.rdfp"));
    Files.createFile(folder.resolve("1.11.rdfp"));
    assertThrows(RuntimeException.class, () -> LoadPlan.expand(folder));
  }
}
