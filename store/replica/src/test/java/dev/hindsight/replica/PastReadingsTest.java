package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.history.RollbackCheckpoints;
import dev.hindsight.writer.protocol.ReplicaRequest.ReadKept;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastReadingsTest {
  private static final Shard SHARD =
      Layout.EMPTY.with(new LayoutChange.AddStore("s", List.of(List.of("a")))).shard(0);

  @Test
  void abandonedReadingsGiveWayToANewOneAndThoseInUseDoNot(@TempDir Path folder)
      throws IOException {
    AtomicLong millis = new AtomicLong();
    Path own = folder.resolve("readings");
    try (DataFolders data = new DataFolders(folder, SHARD, _ -> {}, () -> {});
        PastReadings readings =
            new PastReadings(
                own, SHARD, data, new RollbackCheckpoints(folder.resolve("kept")), millis::get)) {
      data.store().apply(1, ShardChange.of(List.of(), List.of(), List.of(ofSeveralPages())));
      for (int reading = 1; reading <= 4; reading++) {
        readings.read(page(reading, 0));
        millis.incrementAndGet();
      }
      assertRefused(ErrorCode.OVERLOADED, readings, page(5, 0));

      // Less than the ten seconds for which a rollback waits.
      millis.addAndGet(6_000);
      readings.read(page(1, 1));
      readings.read(page(5, 0));

      assertEquals(4, Folders.list(own).size());
      assertRefused(ErrorCode.NOT_READY, readings, page(2, 1));
      readings.read(page(1, 2));
      readings.read(page(3, 1));
    }
  }

  private static Quad ofSeveralPages() {
    byte[] noise = new byte[3 << 20];
    new Random(1).nextBytes(noise);
    Term name = Term.iri("urn:x");
    return new Quad(name, name, Term.string(Base64.getEncoder().encodeToString(noise)), name);
  }

  private static ReadKept page(long reading, long page) {
    return new ReadKept(0, reading, page, 1, 1);
  }

  private static void assertRefused(ErrorCode code, PastReadings readings, ReadKept request) {
    assertEquals(code, assertThrows(HindsightException.class, () -> readings.read(request)).code());
  }
}
