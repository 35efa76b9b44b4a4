package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Store;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.protocol.ShardBatch;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadBesideCopiesTest {
  @ParameterizedTest
  @CsvSource({"900000, 1, 300000", "11000, 0, 1000"})
  void aLoadLeavesCopiesOnlyAThirdOfItsTimeAndLessIfThatIsShort(
      long limitMillis, long leastMillis, long mostLeftMillis, @TempDir Path folder) {
    AtomicLong left = new AtomicLong(-1);
    CopyHolders holders =
        new CopyHolders() {
          @Override
          public boolean mayCopy(Store store) {
            return true;
          }

          @Override
          public CompletableFuture<?> expect(List<ShardBatch> load, long mostMillis) {
            left.set(mostMillis);
            return CompletableFuture.completedFuture(null);
          }
        };
    try (LocalCluster cluster = new LocalCluster(folder, holders)) {
      BulkLoad load = Fiber.await(cluster.writer.beginLoad(Write.EMPTY));
      try (LoadInput inserts = load.inserter()) {
        quads(RIGHT, 0, 300).forEach(inserts::add);
      }
      Fiber.await(load.commit(Write.EMPTY, limitMillis));
    }
    assertTrue(left.get() >= leastMillis && left.get() <= mostLeftMillis, left + " ms");
  }
}
