package dev.hindsight.ledger.start;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.StartOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each digit is a folder: the first era of its log, or 0 if it is empty. */
class RivalClustersTest {
  private static LogOutline log(Ancestry ancestry, long firstEra, long settled) {
    return new LogOutline(
        ancestry,
        Lineage.EMPTY.then(new Position(firstEra, 1, 0)).then(new Position(firstEra, 9, 1)),
        settled,
        LogOutline.EMPTY.namings());
  }

  private static Map<String, StatusReport> reports(String prefix, String folders) {
    Map<String, StatusReport> reports = new TreeMap<>();
    folders
        .chars()
        .map(Character::getNumericValue)
        .forEach(
            era ->
                reports.put(
                    prefix + reports.size(),
                    new StatusReport(
                        KeeperMetadata.NONE,
                        era == 0 ? null : log(Ancestry.FIRST, era, 8),
                        Map.of())));
    return reports;
  }

  private static long chosen(String members, String keepers) {
    return RivalClusters.keepOne(new Candidates(reports("m", members), reports("k", keepers)))
        .best(StartOrder.UNFORCED)
        .orElseThrow()
        .outline()
        .firstEra();
  }

  @ParameterizedTest
  @CsvSource({"211, 111", "111, 211", "211, 211", "222, 111", "000, 121", "231, 113"})
  void aLaterEraOfAnotherClusterDoesNotBeatMostKeepers(String members, String keepers) {
    assertEquals(1, chosen(members, keepers));
  }

  @ParameterizedTest
  @CsvSource({"000, 120", "111, 122"})
  void anOperatorChoosesWhereNeitherHasAClearClaim(String members, String keepers) {
    String refusal =
        assertThrows(HindsightException.class, () -> chosen(members, keepers)).getMessage();

    assertTrue(refusal.contains("are of another cluster than those of"), refusal);
  }

  @Test
  void aFirstEraThatWasForcedOrNeverSettledNamesNoCluster() {
    assertEquals(0, log(Ancestry.FIRST, 5, 0).firstEra());
    assertEquals(0, log(new Ancestry(5, 1_000, List.of(0L)), 5, 8).firstEra());
    assertEquals(0, log(new Ancestry(7, 2_000, List.of(0L, 5L)), 5, 8).firstEra());
    assertEquals(5, log(new Ancestry(7, 2_000, List.of(0L)), 5, 8).firstEra());
  }
}
