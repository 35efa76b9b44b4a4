package dev.hindsight.ledger.start;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.Notes;
import dev.hindsight.ledger.keeper.Report;
import dev.hindsight.ledger.log.LegacyOutlines;
import dev.hindsight.ledger.log.Outline;
import dev.hindsight.ledger.protocol.StartOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The choice among the logs that an earlier release's members have left. */
final class LegacyCandidatesTest {
  private static Outline log(long name, long index, long term, Long... eras) {
    return LegacyOutlines.of(name, List.of(eras), index, term);
  }

  /** Null stands for an empty folder. */
  private static Outline best(Outline... logs) {
    Map<String, Report> members = new TreeMap<>();
    for (Outline log : logs) {
      members.put("l" + members.size(), new Report(Notes.NONE, log, Map.of()));
    }
    return new Candidates(members, Map.of()).best(StartOrder.UNFORCED).orElseThrow().outline();
  }

  @Test
  void aLaterTermBeatsADeposedLeadersLongerTail() {
    Outline latest = log(0, 50, 3, 7L, 8L);

    assertEquals(latest, best(log(0, 60, 2, 7L), log(0, 49, 3, 7L, 8L), latest));
    assertEquals(latest, best(log(0, 60, 2, 7L), null, latest));
  }

  @Test
  void aMemberThatMissedARebuildDoesNotCountHoweverFarItsLogGoes() {
    Outline rebuilt = log(2, 5, 1, 9L);

    assertEquals(rebuilt, best(log(0, 900, 30, 7L), rebuilt, rebuilt));
  }

  @Test
  void norDoesAFifthThatMissedTheColdStartOfFourWhichWerePutBack() {
    Outline four = log(0, 20, 2, 7L, 9L);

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
