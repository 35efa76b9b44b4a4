package dev.hindsight.ledger.start;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.LegacyOutlines;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.protocol.StartOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The choice among the logs that an earlier release's members have left. */
final class LegacyCandidatesTest {
  private static LogOutline log(long name, long index, long term, Long... eras) {
    return LegacyOutlines.of(name, List.of(eras), index, term);
  }

  /** Null stands for an empty folder. */
  private static LogOutline best(LogOutline... logs) {
    Map<String, StatusReport> members = new TreeMap<>();
    for (LogOutline log : logs) {
      members.put("l" + members.size(), new StatusReport(KeeperMetadata.NONE, log, Map.of()));
    }
    return new Candidates(members, Map.of()).best(StartOrder.UNFORCED).orElseThrow().outline();
  }

  @Test
  void aLaterTermBeatsADeposedLeadersLongerTail() {
    LogOutline latest = log(0, 50, 3, 7L, 8L);

    assertEquals(latest, best(log(0, 60, 2, 7L), log(0, 49, 3, 7L, 8L), latest));
    assertEquals(latest, best(log(0, 60, 2, 7L), null, latest));
  }

  @Test
  void aMemberThatMissedARebuildDoesNotCountHoweverFarItsLogGoes() {
    LogOutline rebuilt = log(2, 5, 1, 9L);

    assertEquals(rebuilt, best(log(0, 900, 30, 7L), rebuilt, rebuilt));
  }

  @Test
  void norDoesAFifthThatMissedTheColdStartOfFourWhichWerePutBack() {
    LogOutline four = log(0, 20, 2, 7L, 9L);

    assertEquals(four, best(log(0, 900, 30, 7L, 8L), four, four, four, four));
  }

  @Test
  void aMinoritysLogIsNotTakenAndNorIsAnEmptyOne() {
    String refusal =
        assertThrows(HindsightException.class, () -> best(log(0, 50, 3, 7L), null, null))
            .getMessage();

    assertTrue(refusal.contains("go back"), refusal);
  }
}
