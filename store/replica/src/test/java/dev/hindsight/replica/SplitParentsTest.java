package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SplitParentsTest {
  @Test
  void aParentStaysOnlyWhileARequestFromBeforeItsSplitRuns() {
    AtomicLong millis = new AtomicLong();
    SplitParents parents = new SplitParents(millis::get);
    for (int round = 0; round < 10; round++) {
      assertFalse(parents.isPastGrace(3, () -> 7));
      millis.addAndGet(SplitParents.GRACE_MILLIS / 2);
      parents.keep(List.of(9L, 7L));
    }

    millis.addAndGet(SplitParents.GRACE_MILLIS);
    parents.keep(List.of(8L));

    assertTrue(parents.isPastGrace(3, () -> 9));
  }
}
