package dev.hindsight.operators;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;
import java.util.Arrays;

/**
 * An expression over whole batches. One of a single variable is worked out once for each term, as
 * far as a small table remembers it, so most repeated values are never read.
 */
final class Evaluation {
  private static final int FIRST_REMEMBERED = 1 << 11;
  private static final int MOST_REMEMBERED = 1 << 15;
  private static final int MIN_ROWS_TO_REMEMBER = 256;
  private static final int ROWS_PER_STEP = 256;

  /** An expression's value costs about as much as handling this many rows. */
  private static final int VALUE_EFFORT = 16;

  private final Evaluator evaluator;

  /** The slot that alone decides the outcome, if there is one. Otherwise negative. */
  private final int key;

  private final boolean isConstant;
  private final boolean isVariable;

  Evaluation(Expression expression) {
    evaluator = Evaluator.compile(expression);
    int[] slots = expression.slots().distinct().toArray();
    isConstant = slots.length == 0 && expression.isDeterministic();
    isVariable = expression instanceof Operand.Variable;
    key = slots.length == 1 && expression.isDeterministic() ? slots[0] : -1;
  }

  /** The rows in which it is true. */
  Batch filter(Run run, Batch input) {
    int[] kept = new int[input.size()];
    int count = 0;
    if (remembers(input) && readsTerms(run, input)) {
      outcomes(run, input, true, kept);
      for (int row = 0; row < kept.length; row++) {
        int passes = kept[row];
        kept[count] = row;
        count += passes;
      }
    } else if (kept.length <= ROWS_PER_STEP) {
      count = keep(run, input, number(kept, 0, kept.length), kept.length);
    } else {
      int[] rows = new int[ROWS_PER_STEP];
      for (int from = 0; from < kept.length; from += ROWS_PER_STEP) {
        int size = Math.min(ROWS_PER_STEP, kept.length - from);
        int passed = keep(run, input, number(rows, from, size), size);
        System.arraycopy(rows, 0, kept, count, passed);
        count += passed;
      }
    }
    return input.keep(kept, count);
  }

  /** The id of its value in each row. */
  int[] values(Run run, Batch input) {
    if (isVariable) {
      return Arrays.copyOf(input.columns(new int[] {key})[0], input.size());
    }
    int[] values = new int[input.size()];
    if (isConstant && values.length > 0) {
      evaluate(run, input, values, 1);
      Arrays.fill(values, values[0]);
      return values;
    }
    if (remembers(input)) {
      outcomes(run, input, false, values);
      return values;
    }
    int[] rows = new int[Math.min(ROWS_PER_STEP, values.length)];
    for (int from = 0; from < values.length; from += ROWS_PER_STEP) {
      int size = Math.min(ROWS_PER_STEP, values.length - from);
      evaluate(run, input, number(rows, from, size), size);
      System.arraycopy(rows, 0, values, from, size);
    }
    return values;
  }

  private boolean remembers(Batch input) {
    return key >= 0 && input.size() >= MIN_ROWS_TO_REMEMBER && input.column(key) != null;
  }

  /** A comparison that goes by kept values is quicker than a look-up of its outcome. */
  private boolean readsTerms(Run run, Batch input) {
    if (evaluator.effort() > 1 || run.existing(this) != null) {
      return true;
    }
    long before = Evaluator.termsRead(run);
    evaluator.test(run, input.columns(), input.size() / 2);
    return Evaluator.termsRead(run) > before;
  }

  private static int[] number(int[] rows, int first, int count) {
    for (int at = 0; at < count; at++) {
      rows[at] = first + at;
    }
    return rows;
  }

  private int keep(Run run, Batch input, int[] rows, int count) {
    run.passed((long) evaluator.effort() * count);
    return evaluator.keep(run, input.columns(), rows, count);
  }

  private void evaluate(Run run, Batch input, int[] rows, int count) {
    run.spend((long) VALUE_EFFORT * count);
    evaluator.values(run, input.columns(), rows, count);
  }

  /** Gives each row its value's id, or for a test 1 or 0. */
  private void outcomes(Run run, Batch input, boolean tests, int[] into) {
    Memory memory = run.local(this, Memory::new);
    int[] ids = input.columns()[key];
    for (int from = 0; from < into.length; from += ROWS_PER_STEP) {
      int to = Math.min(into.length, from + ROWS_PER_STEP);
      int unknown = memory.recall(ids, from, to, into);
      if (unknown > 0) {
        memory.learn(
            ids,
            unknown,
            tests ? test(run, input, memory, unknown) : value(run, input, memory, unknown),
            into);
      }
      run.spend((to - from) / 4);
    }
  }

  private int[] test(Run run, Batch input, Memory memory, int count) {
    int[] rows = memory.copyOfAsked(count);
    int kept = keep(run, input, rows, count);
    for (int at = count - 1; at >= 0; at--) {
      boolean passed = kept > 0 && rows[kept - 1] == memory.asked[at];
      kept -= passed ? 1 : 0;
      rows[at] = passed ? 1 : 0;
    }
    return rows;
  }

  private int[] value(Run run, Batch input, Memory memory, int count) {
    int[] rows = memory.copyOfAsked(count);
    evaluate(run, input, rows, count);
    return rows;
  }

  /** Outcomes by id. An empty place has {@link Terms#UNBOUND}, which is therefore never kept. */
  private static final class Memory {
    final int[] asked = new int[ROWS_PER_STEP];
    private final int[] answers = new int[ROWS_PER_STEP];
    private int[] ids = new int[FIRST_REMEMBERED];
    private int[] outcomes = new int[FIRST_REMEMBERED];
    private int learned;

    /** Rows that repeat the row before them, while that awaits its outcome. */
    private final int[] repeats = new int[ROWS_PER_STEP];

    private int repeatCount;

    /** Fills in the outcomes that it knows, and counts the rows that it has {@link #asked}. */
    int recall(int[] column, int from, int to, int[] into) {
      int count = 0;
      repeatCount = 0;
      for (int row = from; row < to; row++) {
        int id = column[row];
        int place = id & (ids.length - 1);
        if (ids[place] == id && id != Terms.UNBOUND) {
          into[row] = outcomes[place];
        } else if (row > from && id == column[row - 1]) {
          repeats[repeatCount++] = row;
        } else {
          asked[count++] = row;
        }
      }
      return count;
    }

    /** A place is an id's low bits, so each entry is right in one of its copies. */
    private void grow() {
      int length = ids.length;
      ids = Arrays.copyOf(ids, 2 * length);
      outcomes = Arrays.copyOf(outcomes, 2 * length);
      System.arraycopy(ids, 0, ids, length, length);
      System.arraycopy(outcomes, 0, outcomes, length, length);
    }

    int[] copyOfAsked(int count) {
      System.arraycopy(asked, 0, answers, 0, count);
      return answers;
    }

    void learn(int[] column, int count, int[] found, int[] into) {
      learned += count;
      if (learned > ids.length / 2 && ids.length < MOST_REMEMBERED) {
        grow();
      }
      for (int at = 0; at < count; at++) {
        int id = column[asked[at]];
        ids[id & (ids.length - 1)] = id;
        outcomes[id & (ids.length - 1)] = found[at];
        into[asked[at]] = found[at];
      }
      for (int at = 0; at < repeatCount; at++) {
        into[repeats[at]] = into[repeats[at] - 1];
      }
    }
  }
}
