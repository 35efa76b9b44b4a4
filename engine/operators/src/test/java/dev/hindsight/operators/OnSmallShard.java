package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.storage.ShardStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs operators on hand-made batches, each time with several sizes of batch.
 *
 * <p>Rows are written as {@code "a 1, - 2"}: commas part rows, and spaces part slots from 0 up. A
 * word is an IRI, digits are an integer, and a dash is unbound, as are all slots left out.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OnSmallShard {
  static final int WIDTH = 5;

  /** The one row that binds nothing. */
  static final String UNIT = "-";

  private static final int[] BATCH_ROWS = {1, 2, 3, 1024};

  /** A cycle with a tail, a loop, and one triple that is in two graphs. */
  private static final String QUADS =
      "a next b g, b next c g, c next a g, c next d g, e next e g, a next b h,"
          + " a age 1 g, b age 2 h, b age 3 h";

  private ShardStore store;
  private ShardView view;
  private Path scratch;

  @BeforeAll
  void open(@TempDir Path folder, @TempDir Path forSpills) {
    scratch = forSpills;
    store = ShardStore.open(folder);
    List<Quad> quads =
        split(QUADS).stream()
            .map(row -> Stream.of(row.split(" ")).map(OnSmallShard::term).toList())
            .map(row -> new Quad(row.get(0), row.get(1), row.get(2), row.get(3)))
            .toList();
    store.apply(1, ShardChange.of(List.of(), List.of(), quads));
    view = store.view(1);
  }

  @AfterAll
  void close() {
    view.close();
    store.close();
  }

  final class TestRun extends ShardRun {
    private final long spillBytes;
    int spills;

    TestRun(int batchRows, long spillBytes) {
      this(view, batchRows, spillBytes);
    }

    TestRun(ShardView shard, int batchRows, long spillBytes) {
      super(
          shard,
          new Term[0],
          Dataset.EVERYTHING,
          null,
          0,
          2,
          batchRows,
          1 << 30,
          new MemoryAccount(1L << 32));
      this.spillBytes = spillBytes;
    }

    @Override
    protected void breathe() {}

    @Override
    protected Deadline deadline() {
      return Deadline.afterMillis(Long.MAX_VALUE);
    }

    @Override
    protected long spillBytes() {
      return spillBytes;
    }

    @Override
    protected Path scratch() {
      spills++;
      return scratch;
    }
  }

  /** A pattern such as {@code "?0 next ?1"}, with a graph as its fourth place or without. */
  static Plan.Match match(String pattern) {
    return Plan.Match.of(Stream.of(pattern.split(" ")).map(OnSmallShard::operand).toList(), false);
  }

  static Operand operand(String word) {
    return word.startsWith("?")
        ? new Operand.Variable(Integer.parseInt(word.substring(1)))
        : new Operand.Constant(term(word));
  }

  /** A source of these rows, in full batches. It ignores its input. */
  static Plan rows(String rows) {
    return new Plan.External((run, _, sink) -> push(run, rows, sink));
  }

  static int[] slots(int... slots) {
    return slots;
  }

  /** In any order. */
  void assertGives(String expected, Plan plan, String input) {
    check(expected, plan, input, rows -> rows.stream().sorted().toList());
  }

  void assertGivesInOrder(String expected, Plan plan) {
    check(expected, plan, UNIT, rows -> rows);
  }

  private void check(String expected, Plan plan, String input, UnaryOperator<List<String>> order) {
    Operator operator = Operators.compile(plan);
    for (int batchRows : BATCH_ROWS) {
      assertEquals(
          order.apply(split(expected)),
          order.apply(output(new TestRun(batchRows, Long.MAX_VALUE), operator, input)),
          "in batches of " + batchRows);
      if (!expected.isEmpty()) {
        assertStops(new TestRun(batchRows, Long.MAX_VALUE), operator, input);
      }
    }
  }

  /** A sink that wants no more gets no more, and the operator says that it was stopped. */
  static void assertStops(Run run, Operator operator, String input) {
    int[] batches = {0};
    assertFalse(push(run, input, batch -> operator.run(run, batch, _ -> batches[0]++ < 0)));
    assertEquals(1, batches[0]);
  }

  static List<String> output(Run run, Operator operator, String input) {
    List<Batch> batches = new ArrayList<>();
    assertTrue(push(run, input, batch -> operator.run(run, batch, batches::add)));
    // They are read only now, since a batch must not change once it has been passed on.
    return batches.stream()
        .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(row -> text(run, batch, row)))
        .toList();
  }

  private static boolean push(Run run, String rows, Sink sink) {
    List<String> all = split(rows);
    for (int first = 0; first < all.size(); first += run.batchRows()) {
      if (!sink.accept(
          batch(run, all.subList(first, Math.min(all.size(), first + run.batchRows()))))) {
        return false;
      }
    }
    return true;
  }

  /** A slot that no row binds has no column. */
  private static Batch batch(Run run, List<String> rows) {
    int[][] columns = new int[WIDTH][];
    for (int row = 0; row < rows.size(); row++) {
      String[] words = rows.get(row).split(" ", -1);
      for (int slot = 0; slot < words.length; slot++) {
        if (!words[slot].equals("-")) {
          columns[slot] = columns[slot] == null ? new int[rows.size()] : columns[slot];
          columns[slot][row] = run.terms().intern(term(words[slot]));
        }
      }
    }
    return new Batch(columns, rows.size());
  }

  static List<String> split(String rows) {
    return rows.isEmpty() ? List.of() : Arrays.asList(rows.split(", "));
  }

  private static Term term(String word) {
    return word.matches("\\d+") ? Term.integer(Long.parseLong(word)) : Term.iri("urn:" + word);
  }

  private static String text(Run run, Batch batch, int row) {
    return IntStream.range(0, WIDTH)
        .map(slot -> batch.value(slot, row))
        .mapToObj(id -> id == Terms.UNBOUND ? "-" : run.terms().term(id).text().replace("urn:", ""))
        .collect(Collectors.joining(" "))
        .replaceAll("( -)+$", "");
  }
}
