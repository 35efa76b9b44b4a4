package dev.hindsight.ledger.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LineageTest {
  private final Random random = new Random(Long.getLong("seed", 0));

  /** Goes on from some positions, in eras and terms of its own. */
  private List<Position> grow(List<Position> start, int count) {
    List<Position> log = new ArrayList<>(start);
    for (int added = 0; added < count; added++) {
      Position last = log.getLast();
      long step = 1L + random.nextInt(1 << 30);
      boolean turns = added == 0 || last.term() == 0 || random.nextInt(4) == 0;
      log.add(
          last.era() == 0 || (turns && random.nextBoolean())
              ? new Position(last.era() + step, last.index() + 1, 0)
              : new Position(last.era(), last.index() + 1, last.term() + (turns ? step : 0)));
    }
    return log;
  }

  private static Lineage of(List<Position> log) {
    Lineage lineage = Lineage.EMPTY;
    for (Position position : log.subList(1, log.size())) {
      lineage = lineage.then(position);
    }
    return lineage;
  }

  @Test
  void itKnowsEveryPositionOfItsLogAndNoneOfAnotherBranch() {
    for (int round = 0; round < 200; round++) {
      List<Position> trunk = grow(List.of(Position.NONE), random.nextInt(20));
      List<Position> own = grow(trunk, 1 + random.nextInt(20));
      Lineage lineage = Lineage.decode(new Decoder(of(own).encode(new Encoder()).toBytes()));

      assertEquals(own, LongStream.range(0, own.size()).mapToObj(lineage::at).toList());
      assertEquals(own, grow(own, 5).stream().filter(lineage::contains).toList());
      assertEquals(trunk, grow(trunk, 30).stream().filter(lineage::contains).toList());
    }
  }

  @Test
  void itGrowsWithTermsAndNotWithEntries() {
    Lineage lineage = Lineage.EMPTY.then(new Position(7, 1, 0));
    for (long index = 2; index <= 1_000; index++) {
      lineage = lineage.then(new Position(7, index, 1));
    }

    assertEquals(List.of(Position.NONE, new Position(7, 1, 0)), lineage.earlier());
    assertFalse(lineage.contains(new Position(7, 1_001, 1)));
  }
}
