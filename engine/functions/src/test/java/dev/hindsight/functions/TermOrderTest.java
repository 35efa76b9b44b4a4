package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TermOrderTest {
  @Test
  void looseRanksOrderRowsAsRanksDo() {
    Random random = new Random(1);
    List<String> dates =
        List.of("2020-02-29", "2021-02-29", "0001-01-01", "-0001-01-01", "2020-03-01Z");
    List<String> numbers =
        List.of(
            "0",
            "-0",
            "-0.0",
            "+1",
            "1.",
            "01",
            "1.0",
            ".5",
            "-",
            "",
            "1.2.3",
            "0.1",
            "0.100000000000001",
            "0.10000000000000001",
            "9007199254740992",
            "9007199254740993");
    List<Supplier<Term>> kinds =
        List.of(
            () -> Term.iri("urn:é" + random.nextInt(500)),
            () -> Term.blank("b" + random.nextInt(500)),
            () -> Term.string("\0".repeat(random.nextInt(2)) + random.nextInt(500)),
            () -> Term.language("t" + random.nextInt(500), "en"),
            () -> Term.language("t" + random.nextInt(500), "en-GB"),
            () -> Term.of(TermKind.DATE, LocalDate.ofEpochDay(random.nextInt(900)).toString()),
            () -> Term.of(TermKind.DATE, dates.get(random.nextInt(dates.size()))),
            () -> Term.integer(random.nextInt(-20, 20)),
            () -> Term.of(TermKind.DECIMAL, random.nextInt(-20, 20) + "." + random.nextInt(12)),
            () ->
                Term.of(
                    random.nextBoolean() ? TermKind.DECIMAL : TermKind.INTEGER,
                    numbers.get(random.nextInt(numbers.size()))));
    for (int trial = 0; trial < 600; trial++) {
      List<Term> column = new ArrayList<>();
      Stream.generate(kinds.get(random.nextInt(kinds.size())))
          .limit(random.nextInt(100))
          .forEach(column::add);
      Stream.generate(kinds.get(random.nextInt(kinds.size())))
          .limit(random.nextInt(3))
          .forEach(column::add);
      Collections.shuffle(column, random);
      TermTable table = new TermTable();
      int sorted =
          column.stream().skip(random.nextInt(4)).sorted().mapToInt(table::intern).max().orElse(0);
      int[] ids =
          column.stream()
              .mapToInt(
                  it ->
                      column.size() % 2 == 0 && random.nextInt(9) == 0
                          ? Terms.UNBOUND
                          : table.intern(it))
              .toArray();

      int[] loose = TermOrder.looseRanks(new Sorted(table, sorted), ids, _ -> {});

      int[] exact = TermOrder.ranks(table, ids, ids.length, _ -> {});
      assertArrayEquals(dense(exact), dense(loose), column::toString);
    }
  }

  private static int[] dense(int[] ranks) {
    int[] distinct = IntStream.of(ranks).sorted().distinct().toArray();
    return IntStream.of(ranks).map(rank -> Arrays.binarySearch(distinct, rank)).toArray();
  }

  private record Sorted(TermTable table, int count) implements Terms {
    @Override
    public int intern(byte[] array, int offset, int length) {
      return table.intern(array, offset, length);
    }

    @Override
    public void read(int id, Slice into) {
      table.read(id, into);
    }

    @Override
    public int sortedIds() {
      return count;
    }
  }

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
