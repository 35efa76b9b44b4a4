package dev.hindsight.ledger.start;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplicaCommitsTest {
  private static final Timeline.Era FORCED = new Timeline.Era(9, 5, 2_000_000_000, 1);

  private static boolean isAhead(long commit) {
    Ancestry ancestry = new Ancestry(FORCED.number(), FORCED.first(), List.of(0L));
    Catalog catalog =
        Catalog.of(Writes.LAYOUT)
            .with(Timeline.NONE.then(ancestry, FORCED, Release.SECOND_LEVEL))
            .skippedTo(FORCED.first(), Map.of());
    Lineage lineage = Lineage.only(new Position(FORCED.number(), 1, 1));
    LogOutline log = new LogOutline(ancestry, lineage, 1, LogOutline.EMPTY.namings());
    StatusReport report =
        new StatusReport(KeeperMetadata.NONE.with(ancestry), log, Map.of(0, commit));
    return new ReplicaCommits(Map.of("node", report), log, catalog).isAhead("node");
  }

  @Test
  void aForcedStartAccountsForACommitWhoseVersionBothBranchesGaveOut() {
    assertFalse(isAhead(FORCED.after()));
    assertTrue(isAhead(FORCED.first() + 1));
  }
}
