package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCountsTest extends OnSmallShard {
  private static final int COUNT_SLOT = 1;
  private static final long[] COUNTS = {
    7, 1, 2, 1L << 31, (1L << 31) + 1, 123_456_789_012_345L, RowCounts.MOST
  };

  @Test
  void sumsAndProductsStopAtTheMost() {
    assertEquals(RowCounts.MOST, RowCounts.plus(RowCounts.MOST, RowCounts.MOST));
    assertEquals(RowCounts.MOST, RowCounts.times(1L << 31, 1L << 31));
    assertEquals(RowCounts.MOST, RowCounts.times(1L << 32, 1L << 32));
    assertEquals(1L << 61, RowCounts.times(1L << 30, 1L << 31));
  }

  @Test
  void countsWaitOnDiskWithTheirRows() {
    Operator source =
        (run, unit, sink) -> {
          Batch row = unit.with(0, new int[] {run.terms().intern(Term.iri("urn:a"))});
          return Arrays.stream(COUNTS)
              .allMatch(
                  count -> sink.accept(RowCounts.with(row, COUNT_SLOT, new long[] {count}, 0)));
        };
    TestRun run = new TestRun(3, 0);
    List<Long> seen = new ArrayList<>();

    Operators.spooling(new Plan.External(source), COUNT_SLOT)
        .run(
            run,
            Batch.unit(WIDTH),
            rows -> {
              run.intern(Term.string("computed " + seen.size()));
              Arrays.stream(RowCounts.of(rows, COUNT_SLOT)).forEach(seen::add);
              return true;
            });

    assertTrue(run.spills > 0);
    assertEquals(Arrays.stream(COUNTS).boxed().toList(), seen);
  }
}
