package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Homes;
import dev.hindsight.faults.model.Stock;
import java.util.List;

/** The stores that a request cannot do without, and whether it must also commit. */
record Needs(boolean write, List<String> stores) {
  static Needs of(View view, History history) {
    Homes homes = new Homes(history.setting().firstStores());
    return new Needs(
        false,
        switch (view.shape()) {
          case NOTHING -> List.of();
          case STOCK -> List.of(Stock.STORE);
          case ROLL -> List.of(homes.store(0));
          case GRAPH, GRAPH_GET -> List.of(homes.store((int) view.key()));
          case MEMO -> storesOfMemo(view.key(), history);
          case FORK, RARE_FORK, NARROW_FORK, TAGS, CASES -> List.of(homes.store(0), homes.store(1));
          case BALLAST, BALANCES, CELL -> history.stores();
          // These name no predicate, so any store may have a match.
          case ENTRY, HOMES -> history.allStores();
          default -> homes.ofEntries();
        });
  }

  static Needs of(Change change, History history) {
    Homes homes = new Homes(history.setting().firstStores());
    return new Needs(
        true,
        switch (change) {
          case Change.Nothing _ -> List.of();
          case Change.Restock _ -> List.of(Stock.STORE);
          case Change.Memo memo -> List.of(memo.store());
          case Change.Graph graph -> List.of(homes.store(graph.graph()));
          // Its receipt may go to any of them.
          default -> history.stores();
        });
  }

  private static List<String> storesOfMemo(long number, History history) {
    for (Write write : history.writes()) {
      if (write.change() instanceof Change.Memo memo && memo.number() == number) {
        return List.of(memo.store());
      }
    }
    return List.of();
  }
}
