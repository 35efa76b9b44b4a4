package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.storage.ShardView;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewriteThrottleTest {
  private static final class FullRoom implements Room {
    int looks;

    @Override
    public long usedBytes() {
      looks++;
      return 2 * limitBytes();
    }

    @Override
    public long limitBytes() {
      return 1000;
    }

    @Override
    public Sizes sizes() {
      return new Sizes();
    }

    @Override
    public void makeFor(Copy copy, long bytes) {}

    @Override
    public boolean isServedByAnother(Copy copy, int store) {
      return false;
    }

    @Override
    public void ranOutFor(CopyScope scope) {}
  }

  /** One patch takes several jobs, and waits for them all. */
  @Test
  void onlyTheFirstJobWaitsForAStalledReader() {
    FullRoom room = new FullRoom();
    try (CompactStore tables = CompactStore.build(List.of(), Workers.CALLER)) {
      try (ShardView _ = tables.view(0, -1L)) {
        assertFalse(new RewriteThrottle(tables, room).awaitRoom());
        room.looks = 0;

        assertFalse(new RewriteThrottle(tables, room).awaitRoom());
        assertEquals(1, room.looks);
      }
      assertTrue(new RewriteThrottle(tables, room).awaitRoom());
    }
  }
}
