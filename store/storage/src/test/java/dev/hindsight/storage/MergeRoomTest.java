package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import java.io.File;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeRoomTest {
  private static final long DISK_BYTES = 6 << 20;

  private final Random random = new Random(1);

  private Quad quad(int number) {
    byte[] noise = new byte[500];
    random.nextBytes(noise);
    Term name = Term.iri("urn:p");
    return new Quad(
        Term.iri("urn:s" + number), name, Term.string(HexFormat.of().formatHex(noise)), name);
  }

  @Test
  void aMergeThatWouldFillTheDiskIsPutOffAndASmallerOneIsNot(@TempDir Path folder) {
    @SuppressWarnings("serial")
    File disk =
        new File(folder.toString()) {
          @Override
          public long getTotalSpace() {
            return DISK_BYTES;
          }

          @Override
          public long getUsableSpace() {
            return DISK_BYTES - Stream.of(listFiles()).mapToLong(File::length).sum();
          }
        };
    try (ShardStore store = ShardStore.open(folder, List::of, disk)) {
      store.apply(
          1,
          ShardChange.of(
              List.of(), List.of(), IntStream.range(0, 4_000).mapToObj(this::quad).toList()));
      store.flush();
      long bytes = store.diskBytes();
      assertTrue(bytes > DISK_BYTES / 2);

      HindsightException refusal =
          assertThrows(HindsightException.class, () -> store.keepSubjects(0, 1L << 32));
      assertEquals(ErrorCode.NOT_READY, refusal.code());
      assertFalse(store.failure().isDone());

      store.keepSubjects(0, 1L << 30);
      assertTrue(store.diskBytes() < bytes / 2);
    }
  }
}
