package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedScratchTest {
  @Test
  void rowsThatTheDiskDoesNotTakeAreNoInternalError(@TempDir Path folder) throws IOException {
    Slice row = new Slice().set(Term.string("x".repeat(100_000)));
    try (LastRows rows = new LastRows(Files.createFile(folder.resolve("no-folder")))) {
      HindsightException failure = assertThrows(HindsightException.class, () -> rows.add(row, 0));

      assertEquals(503, failure.code().httpStatus());
    }
  }
}
