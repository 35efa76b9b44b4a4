package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.TermValues;
import dev.hindsight.quads.ShardView;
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
    ShardView.SortedTerms dictionary = new ShardView.SortedTerms(1);
    Terms terms =
        new Terms() {
          @Override
          public int intern(byte[] array, int offset, int length) {
            return 1;
          }

          @Override
          public void read(int id, Slice into) {
            into.set(Term.integer(7));
          }

          @Override
          public int sortedIds() {
            return 1;
          }
        };
    TermValues first = kept.of(dictionary, terms);
    long ofOne = kept.bytes();

    kept.of(new ShardView.SortedTerms(1), terms);

    assertTrue(ofOne > 0 && kept.bytes() > ofOne);
    assertSame(first, kept.of(dictionary, terms));
    kept.shed(1);
    assertEquals(0, kept.bytes());
  }
}
