package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermOrderTest {
  @Test
  void aLongSortStopsWhenItIsNoLongerWanted() {
    TermTable terms = new TermTable();
    int[] ids = IntStream.range(0, 50_000).map(i -> terms.intern(Term.integer(i))).toArray();

    assertThrows(
        CancellationException.class,
        () ->
            TermOrder.ranks(
                terms,
                ids,
                ids.length,
                bytes -> {
                  if (bytes > 4 << 20) throw new CancellationException();
                }));
  }
}
