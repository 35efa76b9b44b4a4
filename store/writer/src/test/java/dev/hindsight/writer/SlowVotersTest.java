package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowVotersTest {
  @Test
  void aVoterThatWasLateIsAskedLast() {
    Shard shard =
        Layout.EMPTY.with(new LayoutChange.AddStore("s", List.of(List.of("a", "b", "c")))).shard(0);
    SlowVoters slowVoters = new SlowVoters();
    slowVoters.note("b");
    slowVoters.note("a");

    assertEquals(List.of("c", "b", "a"), slowVoters.order(shard));
  }
}
