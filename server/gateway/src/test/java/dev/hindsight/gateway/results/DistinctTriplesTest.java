package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistinctTriplesTest {
  @Test
  void eachComesOnceWhenMemoryIsShortAndTheFilterIsCrowded(@TempDir Path scratch) {
    MemoryAccount account = new MemoryAccount(90 << 20);
    account.open().resize(60 << 20);
    Random random = new Random(1);
    Set<String> given = new HashSet<>();
    Set<String> written = new HashSet<>();
    try (DistinctTriples distinct = new DistinctTriples(scratch, account, () -> {})) {
      for (int i = 0; i < 800_000; i++) {
        String triple = "triple " + random.nextInt(600_000);
        given.add(triple);
        byte[] bytes = triple.getBytes(UTF_8);
        if (distinct.admit(new Slice().set(bytes, 0, bytes.length))) {
          assertTrue(written.add(triple), triple);
        }
      }
      assertTrue(written.size() > 0.9 * given.size(), "most do not wait for the end");
      assertTrue(written.size() < given.size(), "some do");
      distinct.finish(bytes -> assertTrue(written.add(new String(bytes, UTF_8))));
    }
    assertEquals(given.size(), written.size());
    assertTrue(given.containsAll(written));
    assertEquals(60 << 20, account.heldBytes());
  }
}
