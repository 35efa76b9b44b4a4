package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query may come back for its version for about a minute. */
class GracePeriodTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aVersionOutlastsFortySmallLoads(@TempDir Path scratch) throws IOException {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      for (int version = 1; version <= 41; version++) {
        store.apply(version, Quads.loading(scratch, Quads.range(10 * version, 10 * version + 10)));
      }
      assertDoesNotThrow(() -> store.view(1).close());
    }
  }
}
