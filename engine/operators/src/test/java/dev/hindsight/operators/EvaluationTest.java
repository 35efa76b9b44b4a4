package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.storage.ShardView;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Batches that are long enough for outcomes to be remembered, with more terms than fit. */
class EvaluationTest extends OnSmallShard {
  private static final int UNBOUND = -1;

  private final int[] numbers =
      new Random(1)
          .ints(4000, -500, 9000)
          .flatMap(
              drawn ->
                  IntStream.range(0, 1 + Math.abs(drawn) % 3).map(_ -> Math.max(UNBOUND, drawn)))
          .toArray();

  private String input() {
    return IntStream.of(numbers)
        .mapToObj(number -> number == UNBOUND ? "-" : "" + number)
        .collect(Collectors.joining(", "));
  }

  private static Expression call(String function, String first, String second) {
    return new Expression.Call(function, List.of(operand(first), operand(second)));
  }

  @Test
  void aFilterKeepsTheSameRowsInEverySizeOfBatch() {
    assertGives(
        IntStream.of(numbers)
            .filter(number -> number > 4000)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", ")),
        new Plan.Filter(call(">", "?0", "4000")),
        input());
  }

  @Test
  void aBindGivesTheSameValuesInEverySizeOfBatch() {
    assertGives(
        IntStream.of(numbers)
            .mapToObj(number -> number == UNBOUND ? "-" : number + " " + (number + 7))
            .collect(Collectors.joining(", ")),
        new Plan.Bind(1, call("+", "?0", "7")),
        input());
  }

  @Test
  void keptValuesAreCountedUntilTheyAreShed() {
    KeptValues kept = new KeptValues(new MemoryAccount(1 << 20));
    ShardView.SortedTerms dictionary = new ShardView.SortedTerms(0);
    TestRun run = new TestRun(8, Long.MAX_VALUE);
    KeptValues.Kept first = kept.of(dictionary, run);
    long ofOne = kept.bytes();

    kept.of(new ShardView.SortedTerms(0), run);

    assertTrue(ofOne > 0 && kept.bytes() > ofOne);
    assertSame(first, kept.of(dictionary, run));
    kept.shed(1);
    assertEquals(0, kept.bytes());
  }
}
