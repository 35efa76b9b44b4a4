package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.Test;

class PartedLayoutsTest {
  private static final long B = 0b10;
  private static final Layout FIRST =
      Layout.EMPTY.with(adding("a")).with(adding("b")).with(adding("c"));
  private static final Layout WITHOUT_C = FIRST.with(new LayoutChange.DropStore("c"));

  private static LayoutChange adding(String store) {
    return new LayoutChange.AddStore(store, List.of(List.of(store)));
  }

  @Test
  void aStoreThatWasAddedAgainUnderItsNameIsTaken() {
    Layout lost = WITHOUT_C.with(adding("c")).with(new LayoutChange.SplitShard(1));
    assertEquals(lost.shards(), PartedLayouts.join(WITHOUT_C, B, lost).shards());
  }

  @Test
  void aStoreThatWasDroppedInTheWaiverStaysSoThoughItHadBeenSplit() {
    Layout lost = FIRST.with(new LayoutChange.SplitShard(2)).with(new LayoutChange.SplitShard(1));
    Layout joined = PartedLayouts.join(WITHOUT_C, B, lost);
    assertNull(joined.store("c"));
    assertEquals(lost.shardsOf(1), joined.shardsOf(1));
  }
}
