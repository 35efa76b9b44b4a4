package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.text.index.Searchable;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Probes the local shard once for each input row, reading matches straight into columns. */
final class MatchOperator implements Operator {
  static final int PLACES = 4;
  static final int NO_SLOT = -1;

  /** From {@link #join}: the sink wants no more. */
  static final int STOPPED = -1;

  /** Is asked before a pattern reads more matches than it was allowed. */
  interface Watch {
    /**
     * Returns a higher allowance, or a negative number to stop before this row.
     *
     * @param ofRow about how many matches the row has
     * @param inAll the same with those of earlier rows
     */
    long exceeded(int row, long ofRow, long inAll);

    /** Whether {@link #takes} can be true. */
    boolean mayTake();

    /** Whether it will join a row with a long list in another way, so that the pattern skips it. */
    boolean takes(int row, long ofRow);
  }

  /** A list of no more matches is read without a look for a better way. */
  private static final int SHORT_LIST = 16;

  private static final int[] NONE_DEAD = {};
  private static final int GUESSED_FROM = 16;

  private final Plan.Match plan;
  private final PatternConstants constants;
  private final int[] slots = {NO_SLOT, NO_SLOT, NO_SLOT, NO_SLOT};
  private final boolean repeatsVariable;
  private final boolean byObject;
  private final boolean named;

  private List<Evaluation> objectTests = List.of();
  private List<Evaluation> ownTests = List.of();
  private @Nullable TextConditions textConditions;

  /**
   * Prepares a pattern.
   *
   * @param byObject whether every object will be read, which is faster in the dictionary's order
   */
  MatchOperator(Plan.Match plan, boolean byObject) {
    this.byObject = byObject;
    this.plan = plan;
    named = plan.graph() != null;
    List<Operand> operands = plan.places();
    constants = new PatternConstants(operands);
    for (int place = 0; place < operands.size(); place++) {
      if (operands.get(place) instanceof Operand.Variable(int slot)) {
        slots[place] = slot;
      }
    }
    boolean repeats = false;
    for (int place = 1; place < PLACES; place++) {
      for (int earlier = 0; earlier < place; earlier++) {
        repeats |= slots[place] != NO_SLOT && slots[place] == slots[earlier];
      }
    }
    repeatsVariable = repeats;
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return join(
            (ShardRun) run,
            input,
            plan.firstOnly(),
            NONE_DEAD,
            0,
            null,
            run.splitOf(plan, input),
            sink)
        != STOPPED;
  }

  /**
   * Returns how many input rows it has joined, or {@link #STOPPED}.
   *
   * @param dead slots that nothing reads afterwards
   * @param split if its scan drives one
   */
  int join(
      ShardRun run,
      Batch input,
      boolean oneIsEnough,
      int[] dead,
      long allowance,
      @Nullable Watch watch,
      @Nullable Split split,
      Sink sink) {
    SemiJoin tested = SemiJoin.of(run, this, input);
    if (tested != null) {
      return tested.push(dead, allowance, watch, sink);
    }
    ShardView.Cursor plain = byObject ? run.cursor() : run.borrowCursor();
    if (byObject) {
      plain.preferObjectOrder();
      if (!objectTests.isEmpty()) {
        plain.skipObjects((objects, count) -> dropFailing(run, objects, count));
      }
    }
    ShardView.Cursor cursor = searching(run, plain);
    int[] ids = constants(run);
    int most = oneIsEnough && !repeatsVariable ? 1 : Integer.MAX_VALUE;
    Matches matches = matches(run, input, dead);
    long allowed = watch == null ? Long.MAX_VALUE : allowance;
    long expected = 0;
    boolean guessed = false;
    // The matches of the last row, while all of them are at hand.
    int last = Integer.MAX_VALUE;
    boolean inStretches = !named && run.seesPlainLists() && matches.takesStretches();
    FirstMatches exists = most == 1 ? null : run.firstMatches(input);
    IntStream.Builder withLongLists =
        exists != null && matches.hasPlainKeys() ? IntStream.builder() : null;
    boolean mindsLongLists =
        withLongLists != null || (most > 1 && watch != null && watch.mayTake());
    int row = 0;
    for (; row < input.size(); row++) {
      if (row % ShardView.Cursor.PREPARED == 0) {
        prepare(run, cursor, input, ids, row);
      }
      ShardView.Stretch stretch =
          inStretches
                  && (row > GUESSED_FROM || !run.announces())
                  && prepares(input, row - row % ShardView.Cursor.PREPARED)
              ? cursor.stretch(
                  row,
                  most == 1,
                  (int)
                      Math.min(
                          matches.room() - 1, Math.min(allowed, run.quietEntries()) - expected))
              : null;
      if (stretch != null
          && !(mindsLongLists && stretch.mostMatches() > SHORT_LIST * (stretch.endRow() - row))) {
        matches.read(stretch);
        expected += stretch.mostMatches();
        last = Integer.MAX_VALUE;
        row = stretch.endRow() - 1;
        run.scanned(stretch);
        guessed = guessed || announcesRest(run, input, row, expected, most);
        continue;
      }
      if (!takeKeys(input, row, ids) && last < matches.room() && expected + last <= allowed) {
        matches.repeat(row, last);
        expected += last;
        continue;
      }
      last = 0;
      if (!run.seek(cursor, ids, isNamed())) {
        continue;
      }
      long length = mindsLongLists || watch != null || run.announces() ? cursor.estimate() : 0;
      boolean isLong = mindsLongLists && length > SHORT_LIST;
      if (isLong && watch != null && watch.takes(row, length)) {
        last = Integer.MAX_VALUE;
        continue;
      }
      if (watch != null || run.announces()) {
        long ofRow = Math.min(most == 1 ? 1 : Long.MAX_VALUE, length);
        expected += ofRow;
        if (watch != null && expected > allowed) {
          allowed = watch.exceeded(row, ofRow, expected);
          if (allowed < 0) {
            break;
          }
        }
        if (run.isLong(expected)) {
          guessed = true;
          run.expect(expected + guessMatches(run, input, row + 1, most));
        }
        guessed = guessed || announcesRest(run, input, row, expected, most);
      }
      if (isLong && withLongLists != null) {
        withLongLists.add(row);
        last = Integer.MAX_VALUE;
        continue;
      }
      if (split != null && most > 1) {
        split.narrow(cursor, run.batchRows());
      }
      matches.expect(Math.min(most, length));
      last = matches.read(cursor, row, most);
      run.scanned(last);
      while (matches.room() == 0) {
        if (!matches.take().pushTo(sink)) {
          return STOPPED;
        }
        last = Integer.MAX_VALUE;
        matches = matches(run, input, dead);
        run.scanned(most == 1 ? 0 : matches.read(cursor, row, most));
      }
    }
    if (!byObject) {
      // The next pattern must not inherit this one's text conditions.
      run.giveBack(plain);
    }
    boolean wanted = matches.count() == 0 || matches.take().pushTo(sink);
    if (wanted && exists != null && withLongLists != null) {
      int[] rows = withLongLists.build().toArray();
      wanted =
          rows.length == 0
              || new LongLists(run, this, exists, found -> sink.accept(found.without(dead)))
                  .join(input.select(rows, rows.length));
    }
    return wanted ? row : STOPPED;
  }

  Matches matches(ShardRun run, Batch input, int[] dead) {
    return new Matches(run, input, slots, dead, repeatsVariable);
  }

  /** Whether it reads just one predicate's triples of the default graph, between two ends. */
  boolean isPlain() {
    return !named && slots[1] == NO_SLOT && !repeatsVariable && textConditions == null;
  }

  /** Whether a place has a constant, or a variable that every row binds. */
  boolean isGiven(Batch rows, int place) {
    int[] column = column(rows, place);
    return slots[place] == NO_SLOT
        || (column != null && !JoinTable.anyUnbound(column, rows.size()));
  }

  /** Lets its scans pass over the objects that the filters which follow it would drop. */
  MatchOperator skipping(List<Plan> following) {
    if (following.isEmpty() || !(following.getFirst() instanceof Plan.Filter)) {
      return this;
    }
    List<Plan> filters = following.stream().takeWhile(Plan.Filter.class::isInstance).toList();
    filteredBy(filters);
    objectTests = testsOf(filters, slot -> slot == slots[2]);
    ownTests = testsOf(filters, slot -> IntStream.of(slots).anyMatch(own -> own == slot));
    return this;
  }

  private static List<Evaluation> testsOf(List<Plan> filters, IntPredicate mayRead) {
    return filters.stream()
        .map(filter -> ((Plan.Filter) filter).condition())
        .filter(test -> test.slots().allMatch(mayRead) && test.isDeterministic())
        .map(Evaluation::new)
        .toList();
  }

  /**
   * Lets a text index stand in for its scans. All its matches will meet the filters among these.
   */
  void filteredBy(List<Plan> plans) {
    textConditions = TextConditions.of(plan, plans);
  }

  /** Those of some matches that pass the following filters which read nothing else. */
  Batch passing(Run run, Batch matches) {
    return passing(run, ownTests, matches);
  }

  private static Batch passing(Run run, List<Evaluation> tests, Batch rows) {
    Batch kept = rows;
    for (Evaluation test : tests) {
      kept = kept.size() == 0 ? kept : test.filter(run, kept);
    }
    return kept;
  }

  /** The cursor, or one that reads it for the candidates of a text index. */
  ShardView.Cursor searching(ShardRun run, ShardView.Cursor cursor) {
    return textConditions != null && run.view() instanceof Searchable view
        ? new SearchCursor(run, view, textConditions, cursor)
        : cursor;
  }

  private void dropFailing(Run run, int[] objects, int count) {
    int[][] columns = new int[slots[2] + 1][];
    columns[slots[2]] = objects;
    Batch kept = passing(run, objectTests, new Batch(columns, count));
    for (int at = 0, next = 0; at < count; at++) {
      if (next < kept.size() && kept.value(slots[2], next) == objects[at]) {
        next++;
      } else {
        objects[at] = ShardView.ANY;
      }
    }
  }

  /** Tells the run of the matches to come, if those up to a row promise that they are many. */
  private boolean announcesRest(ShardRun run, Batch input, int row, long soFar, int most) {
    boolean areMany = row >= GUESSED_FROM && run.isLong(soFar * input.size() / row);
    if (areMany) {
      run.expect(soFar + guessMatches(run, input, row + 1, most));
    }
    return areMany;
  }

  /** About how many matches the rows from one on have, by the degrees of a few. */
  private long guessMatches(ShardRun run, Batch input, int from, int most) {
    int rest = input.size() - from;
    int asked = Math.min(rest, GUESSED_FROM);
    ShardView.Cursor cursor = run.cursor();
    int[] ids = constants(run);
    long matches = 0;
    for (int i = 0; i < asked; i++) {
      takeKeys(input, from + i * rest / asked, ids);
      matches += run.peek(cursor, ids, isNamed()) ? Math.min(most, cursor.estimate()) : 0;
    }
    return matches * rest / Math.max(1, asked);
  }

  /** Puts a row's values into the pattern, and returns whether any has changed. */
  boolean takeKeys(Batch input, int row, int[] ids) {
    boolean changed = false;
    for (int place = 0; place < PLACES; place++) {
      if (slots[place] != NO_SLOT) {
        int id = input.value(slots[place], row);
        changed |= id != ids[place];
        ids[place] = id;
      }
    }
    return changed;
  }

  /** The slot in a place, or {@link #NO_SLOT}. */
  int slot(int place) {
    return slots[place];
  }

  boolean repeatsVariable() {
    return repeatsVariable;
  }

  boolean isNamed() {
    return named;
  }

  /** Whether a constant stands at one of its ends. */
  boolean isAnchored() {
    return slots[0] == NO_SLOT || slots[2] == NO_SLOT;
  }

  /** Whether it has variables, and the rows bind none of them. */
  boolean isApartFrom(Batch rows) {
    for (int place = 0; place < PLACES; place++) {
      if (column(rows, place) != null) {
        return false;
      }
    }
    return slots[0] != NO_SLOT || slots[2] != NO_SLOT;
  }

  /** About how many matches it has by itself. */
  long estimate(ShardRun run) {
    ShardView.Cursor cursor = searching(run, run.briefCursor());
    return run.peek(cursor, constants(run), named) ? cursor.estimate() : 0;
  }

  /** The operator of a {@link Plan.Count}, which runs on the unit batch. */
  Operator counting(int slot) {
    return (anyRun, unit, sink) -> {
      ShardRun run = (ShardRun) anyRun;
      ShardView.Cursor cursor = run.cursor();
      long count = run.seek(cursor, constants(run), isNamed()) ? cursor.skipAll() : 0;
      return count == 0
          || sink.accept(unit.with(slot, new int[] {run.intern(Term.integer(count))}));
    };
  }

  private boolean prepares(Batch input, int from) {
    return slots[1] == NO_SLOT && input.size() - from > 1;
  }

  /** Has the cursor look up some rows from one on together. */
  void prepare(ShardRun run, ShardView.Cursor cursor, Batch input, int[] ids, int from) {
    if (prepares(input, from)) {
      cursor.prepare(ids, column(input, 0), column(input, 2), from, input.size());
      run.willSeek(
          column(input, slots[0] == NO_SLOT || column(input, 0) != null ? 0 : 2),
          from,
          input.size());
    }
  }

  private int @Nullable [] column(Batch input, int place) {
    return slots[place] == NO_SLOT ? null : input.column(slots[place]);
  }

  /** The ids of the pattern's constants and parameters, by place. */
  int[] constants(ShardRun run) {
    return constants.in(run);
  }
}
