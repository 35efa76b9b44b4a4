package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyManifestTest {
  @Test
  void aLaterReleasesCopyStaysAndADamagedOneGoes(@TempDir Path copies) throws IOException {
    Path file = Folders.create(copies.resolve("one")).resolve("bookmark");
    new SealedFile("hindsight-bookmark", 99).write(file, _ -> {});
    assertEquals(
        ErrorCode.TOO_NEW,
        assertThrows(HindsightException.class, () -> CopyManifest.keepOne(copies)).code());

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    CopyManifest.keepOne(copies);
    assertEquals(List.of(), Folders.list(copies));
  }

  @ParameterizedTest
  @CsvSource({"9, false", "10, true"})
  void aCopyIsNotResumedInAClusterThatWasPutBackToBeforeIt(long eraEnd, boolean resumed) {
    Timeline first = Timeline.NONE.then(Ancestry.FIRST, new Timeline.Era(1, 0, 0, 1), 1);
    Catalog saved =
        Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("node")))))
            .with(first)
            .apply(
                new CommitRecord(new WriteId(0, 1, 1), new int[] {0}, List.of(), List.of(), 0)
                    .carrying(new byte[1]))
            .skippedTo(10, Map.of(0, 10L));
    Catalog later =
        saved
            .with(first.then(Ancestry.FIRST, new Timeline.Era(2, eraEnd, eraEnd + 1, 1), 1))
            .skippedTo(20, Map.of(0, 20L));

    assertEquals(
        resumed,
        new CopyManifest(CopyScope.whole(1), saved.origin(), Position.of(saved), 1).leadsTo(later));
  }
}
