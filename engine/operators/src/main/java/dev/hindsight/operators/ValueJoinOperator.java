package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import dev.hindsight.functions.Evaluator;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A join by {@code FILTER(a = b)}, or on a computed variable. A key that equals only itself is
 * looked up, where the plan allows that. For other keys the right side is hashed by its values. If
 * it is too large to keep, that is done piece by piece, and again for each batch.
 */
final class ValueJoinOperator implements Operator {
  /** A piece takes no more than this part of the run's memory. */
  private static final int PIECES_IN_MEMORY = 8;

  private final Plan.ValueJoin plan;
  private final Operator right;
  private final @Nullable Operator lookUp;
  private final List<Evaluator> leftKeys;
  private final List<Evaluator> rightKeys;
  private final int[] tableSlots;

  /** With no keys, the spare slot tells which tuple of the shared variables a row stems from. */
  private final boolean isExact;

  ValueJoinOperator(Plan.ValueJoin plan) {
    this.plan = plan;
    isExact = plan.leftKeys().isEmpty();
    right = Operators.compile(plan.right());
    leftKeys = plan.leftKeys().stream().map(Evaluator::memoized).toList();
    rightKeys = plan.rightKeys().stream().map(Evaluator::memoized).toList();
    tableSlots = IntStream.concat(IntStream.of(plan.spare()), IntStream.of(plan.slots())).toArray();
    lookUp =
        plan.lookUp() != null && plan.rightKeys().getFirst() instanceof Operand.Variable(int slot)
            ? new SequenceOperator(
                List.of(
                    Plan.Stage.uncounted(new Plan.Bind(slot, plan.leftKeys().getFirst())),
                    Plan.Stage.uncounted(plan.lookUp())))
            : null;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (lookUp == null) {
      return joinByHash(run, input, sink);
    }
    boolean[] isPlain = new boolean[input.size()];
    for (int row = 0; row < isPlain.length; row++) {
      Term key = leftKeys.getFirst().term(run, input.columns(), row);
      isPlain[row] = key != null && EqualValues.equalsOnlyItself(key);
      run.passed(1);
    }
    return input.where(row -> isPlain[row]).pushTo(rows -> lookUp.run(run, rows, sink))
        && input.where(row -> !isPlain[row]).pushTo(rows -> joinByHash(run, rows, sink));
  }

  private boolean joinByHash(Run run, Batch input, Sink sink) {
    TupleSet seen = new TupleSet(plan.shared().length);
    int[][] shared = input.columns(plan.shared());
    Batch sought =
        isExact
            ? input.with(plan.spare(), numbers(seen, shared, input.size()))
            : hashed(run, input, leftKeys, EqualValues::soughtUnder);
    Sink unhashed = pairs -> sink.accept(pairs.without(plan.spare()));
    if (sought.size() == 0) {
      return true;
    }
    boolean sharesNothing =
        IntStream.of(plan.shared()).allMatch(slot -> input.column(slot) == null);
    if (sharesNothing && run.existing(this) instanceof JoinTable whole) {
      return whole.join(run, sought, unhashed);
    }
    long pieceBytes = run.memoryLimitBytes() / PIECES_IN_MEMORY;
    Batch seeds;
    if (isExact) {
      // Rows that hardly share a run of the right side take its rows as they come.
      boolean streams =
          input.size() <= 2 * seen.size() && (!sharesNothing || run.existing(plan) == null);
      run.local(plan, Object::new);
      if (streams) {
        pieceBytes = 0;
      } else {
        run.took(Shortcut.COMPUTED_KEY);
      }
      int[][] columns = new int[input.columns().length][];
      for (int i = 0; i < shared.length; i++) {
        if (input.column(plan.shared()[i]) != null) {
          columns[plan.shared()[i]] = Arrays.copyOf(seen.column(i), seen.size());
        }
      }
      seeds = new Batch(columns, seen.size()).numbered(plan.spare());
    } else {
      seeds = input.only(plan.shared()).where(row -> seen.addIfNew(shared, row));
    }
    Pieces pieces = new Pieces(run, sought, unhashed, pieceBytes, sharesNothing && pieceBytes > 0);
    return right.run(run, seeds, pieces) && pieces.finish();
  }

  /** The number of each row's tuple, from 1. */
  private static int[] numbers(TupleSet tuples, int[][] columns, int rows) {
    int[] numbers = new int[rows];
    Arrays.setAll(numbers, row -> tuples.add(columns, row) + 1);
    return numbers;
  }

  /** Gathers the right side, and joins one batch to each piece of it. */
  private final class Pieces implements Sink {
    private final Run run;
    private final Batch sought;
    private final Sink sink;
    private final long pieceBytes;
    private JoinTable table = new JoinTable(tableSlots);
    private boolean isWhole;

    /** If it is {@code whole}, later batches may use a right side that fits in one piece. */
    Pieces(Run run, Batch sought, Sink sink, long pieceBytes, boolean whole) {
      this.run = run;
      this.sought = sought;
      this.sink = sink;
      this.pieceBytes = pieceBytes;
      isWhole = whole;
    }

    @Override
    public boolean accept(Batch batch) {
      Batch filed = isExact ? batch : hashed(run, batch, rightKeys, EqualValues::filedUnder);
      table.addAll(filed.columns(tableSlots), filed.size());
      run.reserve(JoinTable.bytes(tableSlots.length, filed.size()));
      return bytes() < pieceBytes || joinAndDrop();
    }

    boolean finish() {
      return isWhole
          ? run.local(ValueJoinOperator.this, () -> table).join(run, sought, sink)
          : joinAndDrop();
    }

    private boolean joinAndDrop() {
      JoinTable piece = table;
      run.release(bytes());
      table = new JoinTable(tableSlots);
      isWhole = false;
      return piece.join(run, sought, sink);
    }

    private long bytes() {
      return JoinTable.bytes(tableSlots.length, table.size());
    }
  }

  /** Each row once for each hash of its keys, which is never 0. A key that fails has none. */
  private Batch hashed(Run run, Batch batch, List<Evaluator> keys, Function<Term, int[]> hashesOf) {
    IntStream.Builder rows = IntStream.builder();
    IntStream.Builder column = IntStream.builder();
    for (int row = 0; row < batch.size(); row++) {
      int[] hashes = {0};
      for (Evaluator key : keys) {
        Term value = key.term(run, batch.columns(), row);
        hashes = value == null ? new int[0] : combined(hashes, hashesOf.apply(value));
        run.passed(key.effort());
      }
      for (int hash : hashes) {
        rows.add(row);
        column.add(hash);
      }
    }
    int[] selected = rows.build().toArray();
    return batch.select(selected, selected.length).with(plan.spare(), column.build().toArray());
  }

  /** Each of some hashes with each of the next key's. The lowest bits keep the kinds of all. */
  private static int[] combined(int[] earlier, int[] next) {
    int kind = (1 << EqualValues.KIND_BITS) - 1;
    int kinds = (1 << (EqualValues.KIND_BITS * Plan.ValueJoin.MAX_KEYS)) - 1;
    int[] all = new int[earlier.length * next.length];
    int count = 0;
    for (int first : earlier) {
      for (int second : next) {
        int mixed = (Integer.rotateLeft(first, 11) + second) * 0x9E3779B1;
        all[count++] =
            (mixed & ~kinds) | ((first << EqualValues.KIND_BITS) & kinds) | (second & kind);
      }
    }
    return all;
  }
}
