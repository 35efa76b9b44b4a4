package dev.hindsight.cli.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadPlanTest {
  private static final List<String> STORES = List.of("drugs", "drugs.v2", "genes");

  @Test
  void aFileGoesToTheStoreThatBeginsItsName() {
    Path upper = Path.of("data/DRUGS.NT.GZ");
    Path part = Path.of("drugs.part2.ttl");
    Path longer = Path.of("drugs.v2.nt");
    assertEquals(
        Map.of("drugs", List.of(upper, part), "drugs.v2", List.of(longer)),
        LoadPlan.byStore(List.of(upper, part, longer), STORES));
  }

  @Test
  void aLinkToNothingStopsTheLoadOfItsFolder(@TempDir Path folder) throws IOException {
    Files.createFile(folder.resolve("drugs.1.nt"));
    Files.createSymbolicLink(folder.resolve("drugs.2.nt"), folder.resolve("gone"));
    String message =
        assertThrows(RuntimeException.class, () -> LoadPlan.expand(folder)).getMessage();
    assertEquals("cannot read " + folder.resolve("drugs.2.nt"), message);
  }

  @Test
  void aFileThatNamesNoStoreStopsTheWholeLoad() {
    List<Path> files = List.of(Path.of("genes.nt"), Path.of("genesis.nt"));
    assertEquals(
        ErrorCode.UNKNOWN_STORE,
        assertThrows(HindsightException.class, () -> LoadPlan.byStore(files, STORES)).code());
  }
}
