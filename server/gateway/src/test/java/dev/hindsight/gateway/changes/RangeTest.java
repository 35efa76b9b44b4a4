package dev.hindsight.gateway.changes;

import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.HindsightException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeTest {
  private static Catalog written(Catalog catalog) {
    return catalog.apply(
        CommitRecord.builder().shard(0).build(new WriteId(catalog.version(), 1, 1)));
  }

  @Test
  void clearsAreVouchedForOnlyAfterTheUpgrade() {
    Catalog old =
        written(
            Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("a"))))));
    Catalog upgraded = written(old.apply(new Change.RaiseLevel(2)));
    for (Catalog catalog : List.of(old, upgraded)) {
      Range range = new Range(catalog, 0, catalog.version(), 1, true);
      assertThrows(HindsightException.class, () -> range.requireNamedClears(old.version()));
    }
    new Range(upgraded, 0, upgraded.version(), 1, true).requireNamedClears(upgraded.version());
  }
}
