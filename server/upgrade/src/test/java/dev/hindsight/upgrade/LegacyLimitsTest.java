package dev.hindsight.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.LedgerState;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries with the tags of earlier formats, at limits that no kept sample reaches. */
final class LegacyLimitsTest {
  private static final int UNBOUNDED_COMMIT = 0;
  private static final int OPEN = 6;
  private static final int BEGIN_ERA = 41;

  private static void log(LegacyLedger ledger, Consumer<Encoder> command) {
    Encoder entry = new Encoder().number(1);
    command.accept(entry);
    ledger.replay(new Decoder(entry.toBytes()));
  }

  private static LegacyLedger opened(boolean beganInFormatOne) {
    LegacyLedger ledger = new LegacyLedger(null, beganInFormatOne);
    log(ledger, out -> Writes.LAYOUT.encode(out.number(OPEN)));
    return ledger;
  }

  private static void set(LegacyLedger ledger, String key) {
    Command amend = new Command.Amend(Writes.id(0), new Change.Setting(key, "v"));
    log(ledger, out -> Codec.command(out, amend));
  }

  @ParameterizedTest
  @CsvSource({"true, 1024", "false, 16384"})
  void anEarlierReleasesEntriesAreJudgedByItsOwnLimits(boolean formatOne, int limit) {
    LegacyLedger ledger = opened(formatOne);
    IntStream.range(0, limit + 5).forEach(i -> set(ledger, "k" + i));
    log(ledger, out -> out.number(BEGIN_ERA).fixed(7));
    set(ledger, "more");

    Catalog catalog = ledger.finish().catalog();
    assertEquals(limit + 1, catalog.version());
    assertEquals("v", catalog.settings().get("more"));
  }

  @Test
  void aCatalogPastTodaysLimitIsReplayedWholeAndItsPredicatesStayWritable() {
    LegacyLedger ledger = opened(true);
    log(ledger, out -> Codec.command(out, insert("p")));
    for (int number = 0; number < 4; number++) {
      CommitRecord graph =
          CommitRecord.builder()
              .graph(Writes.iri(number + "g".repeat(12 << 20)), 0)
              .build(Writes.id(0));
      log(
          ledger,
          out -> {
            graph.encode(out.number(UNBOUNDED_COMMIT));
            // No epoch, holders, reads, key or homeless graphs.
            out.number(0).number(0).number(0).string("").number(0);
          });
    }

    LedgerState state = ledger.finish();
    assertEquals(5, state.catalog().version());
    assertEquals(new Outcome.Committed(6, List.of(1L)), state.execute(insert("p"), 1));
    assertEquals(
        Outcome.Reason.INVALID, ((Outcome.Refused) state.execute(insert("new"), 1)).reason());
  }

  private static Command insert(String predicate) {
    return Writes.commit(Writes.insert(0, "s", predicate, "o").carrying(new byte[1]), List.of());
  }
}
