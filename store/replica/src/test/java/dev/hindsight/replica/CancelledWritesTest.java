package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CancelledWritesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 11_000})
  void aLoadThatIsCancelledWhileItsStoreIsDownNeverCommits(int size, @TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      cluster.write(insert(quads(RIGHT, 0, 1)));
      VOTERS.forEach(cluster::stop);
      AtomicBoolean cancelled = new AtomicBoolean();
      CompletableFuture<Long> load =
          cluster.writer.writeAsLoad(
              insert(quads(RIGHT, 1, 1 + size)).unless(cancelled::get), BulkLoad.PATIENCE_MILLIS);

      cancelled.set(true);
      VOTERS.forEach(cluster::start);

      assertEquals(
          ErrorCode.CANCELLED,
          assertThrows(HindsightException.class, () -> Fiber.await(load)).code());
      assertEquals(Set.copyOf(quads(RIGHT, 0, 1)), cluster.content("a"));
    }
  }
}
