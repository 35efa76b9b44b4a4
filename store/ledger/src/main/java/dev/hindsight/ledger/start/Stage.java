package dev.hindsight.ledger.start;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.ledger.state.KeptLog;
import java.util.ArrayList;
import java.util.List;

/** One of the states that a log leads through, from its last settled entry to its end. */
record Stage(Catalog catalog, KeeperMembership membership) {
  /** It uses the log up. A forced start has answered for all that lies before it. */
  static List<Stage> allOf(KeptLog log) {
    List<Stage> stages =
        new ArrayList<>(List.of(new Stage(log.state().catalog(), log.state().membership())));
    log.playOut(
        new KeptLog.Observer() {
          @Override
          public void finished(Entry entry, Catalog after) {
            if (KeptLog.forkIn(entry) != null) {
              stages.clear();
            }
            if (entry.content().reconfigures() || entry.position().equals(log.outline().last())) {
              stages.add(new Stage(after, log.state().membership()));
            }
          }
        });
    return stages;
  }

  Roster roster() {
    return Roster.of(catalog.layout(), catalog.outages().waived());
  }

  /** A drained node with no address is given nothing until an operator brings it back. */
  boolean hasRemoved(String node) {
    return new ShardingSettings(catalog).isDrained(node)
        && !catalog.layout().addresses().containsKey(node);
  }
}
