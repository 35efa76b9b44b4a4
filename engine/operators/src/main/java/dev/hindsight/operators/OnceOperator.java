package dev.hindsight.operators;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins its input to a body that might give other solutions if it ran again. The body runs once for
 * each tuple of keys, or just once if there are no keys, and its solutions stay until the run ends.
 */
public final class OnceOperator implements Operator {
  /** About what a term, or an entry of a map, takes beside its text. */
  private static final int OBJECT_BYTES = 64;

  private final Operator body;
  private final int[] keys;
  private final int[] slots;
  private final int numberSlot;
  private final boolean together;

  /**
   * Joins the {@code slots} of the body's solutions.
   *
   * @param numberSlot a slot that nothing binds
   * @param together whether the body may run on many tuples at a time, as in {@link Plan.Seeded}.
   *     Otherwise it runs on each, as in {@link Plan.Correlated}.
   */
  public OnceOperator(Plan body, int[] keys, int[] slots, int numberSlot, boolean together) {
    this.body = Operators.compile(body);
    this.keys = keys;
    this.slots = slots;
    this.numberSlot = numberSlot;
    this.together = together;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Memory memory = run.local(this, Memory::new);
    TupleSet tuples = new TupleSet(keys.length);
    int[][] columns = input.columns(keys);
    Solutions fresh = new Solutions(run);
    IntStream.Builder freshRows = IntStream.builder();
    List<Place> places = new ArrayList<>();
    Map<Solutions, IntStream.Builder> rowsBySolutions = new LinkedHashMap<>();
    int[] numbers = new int[input.size()];
    for (int row = 0; row < numbers.length; row++) {
      int tuple = tuples.add(columns, row);
      if (tuple == places.size()) {
        int first = row;
        places.add(
            memory.places.computeIfAbsent(
                termsOf(run, columns, row),
                key -> {
                  freshRows.add(first);
                  return fresh.admit(key);
                }));
      }
      numbers[row] = places.get(tuple).number;
      rowsBySolutions
          .computeIfAbsent(places.get(tuple).solutions, _ -> IntStream.builder())
          .add(row);
    }
    int[] unseen = freshRows.build().toArray();
    if (unseen.length > 0) {
      memory.all.add(fresh);
      evaluate(run, input.only(keys).select(unseen, unseen.length), fresh);
    }
    Batch numbered = input.with(numberSlot, numbers);
    Buffer buffer = new Buffer(run, sink);
    for (var group : rowsBySolutions.entrySet()) {
      int[] rows = group.getValue().build().toArray();
      Sink unnumbered = joined -> buffer.accept(joined.without(numberSlot));
      if (!group.getKey().table().join(run, numbered.select(rows, rows.length), unnumbered)) {
        return false;
      }
    }
    return buffer.flush();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (run.existing(this) == null) {
      body.prefetch(run, keys.length == 0 ? Batch.unit(input.columns().length) : input.only(keys));
    }
  }

  /** Runs the body on distinct tuples, which are numbered from 1 in their order. */
  private void evaluate(Run run, Batch tuples, Solutions into) {
    if (together) {
      TupleSet asked = new TupleSet(keys.length);
      int[][] columns = tuples.columns(keys);
      IntStream.range(0, tuples.size()).forEach(row -> asked.add(columns, row));
      body.run(
          run,
          tuples,
          found -> {
            int[][] own = found.columns(keys);
            return into.add(found, row -> asked.find(own, row) + 1);
          });
      return;
    }
    body.prefetch(run, tuples);
    for (int row = 0; row < tuples.size(); row++) {
      int number = row + 1;
      body.run(run, tuples.select(new int[] {row}, 1), found -> into.add(found, _ -> number));
      run.passed(1);
    }
  }

  private static List<Optional<Term>> termsOf(Run run, int[][] columns, int row) {
    return Arrays.stream(columns)
        .map(
            column ->
                Optional.of(column[row]).filter(id -> id != Terms.UNBOUND).map(run.terms()::term))
        .toList();
  }

  /** Where one tuple's solutions are. */
  private record Place(Solutions solutions, int number) {}

  private static final class Memory implements Lasting {
    final Map<List<Optional<Term>>, Place> places = new HashMap<>();
    final List<Solutions> all = new ArrayList<>();

    @Override
    public void giveUpIds() {
      all.forEach(Solutions::giveUpIds);
    }

    @Override
    public long bytes() {
      return all.stream().mapToLong(solutions -> solutions.lastingBytes).sum();
    }
  }

  /** What the new tuples of one batch gave. The last column is the number of the tuple. */
  private final class Solutions {
    private final Run run;
    private int tuples;
    private long lastingBytes;

    /** Null while they are only written out. */
    private @Nullable JoinTable table = emptyTable();

    /** Once they have been written out: the columns, with each id's place among the terms. */
    private int[][] written = {};

    private final List<Term> terms = new ArrayList<>();

    Solutions(Run run) {
      this.run = run;
    }

    Place admit(List<Optional<Term>> key) {
      long bytes = 2L * OBJECT_BYTES;
      for (Optional<Term> term : key) {
        bytes += OBJECT_BYTES + term.map(bound -> bound.bytes().length).orElse(0);
      }
      run.reserve(bytes);
      lastingBytes += bytes;
      return new Place(this, ++tuples);
    }

    boolean add(Batch found, IntUnaryOperator numberOfRow) {
      int[][] columns = Arrays.copyOf(found.columns(slots), slots.length + 1);
      columns[slots.length] = IntStream.range(0, found.size()).map(numberOfRow).toArray();
      hold(table(), columns);
      return true;
    }

    JoinTable table() {
      if (table == null) {
        int[] ids = new int[terms.size() + 1];
        for (int place = 1; place < ids.length; place++) {
          ids[place] = run.terms().intern(terms.get(place - 1));
          run.passed(1);
        }
        table = emptyTable();
        hold(table, translated(written, place -> ids[place]));
      }
      return table;
    }

    void giveUpIds() {
      if (table != null && written.length == 0) {
        TupleSet seen = new TupleSet(1);
        int[][] cell = {{Terms.UNBOUND}};
        seen.add(cell, 0);
        written =
            translated(
                table.columns(),
                id -> {
                  cell[0][0] = id;
                  return seen.add(cell, 0);
                });
        lastingBytes += (long) Integer.BYTES * written.length * table.size();
        for (int place = 1; place < seen.size(); place++) {
          terms.add(run.terms().term(seen.column(0)[place]));
          lastingBytes += OBJECT_BYTES + terms.getLast().bytes().length;
        }
      }
      table = null;
    }

    private int[][] translated(int[][] columns, IntUnaryOperator translation) {
      int[][] result = columns.clone();
      for (int i = 0; i < slots.length; i++) {
        result[i] = Arrays.stream(columns[i]).map(translation).toArray();
      }
      return result;
    }

    private void hold(JoinTable into, int[][] columns) {
      int count = columns[slots.length].length;
      into.addAll(columns, count);
      run.reserve(JoinTable.bytes(columns.length, count));
    }

    private JoinTable emptyTable() {
      return new JoinTable(
          IntStream.concat(Arrays.stream(slots), IntStream.of(numberSlot)).toArray());
    }
  }
}
