package dev.hindsight.operators;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one execution of a plan: its parameters, its counters and what its operators
 * remember.
 */
public abstract class Run extends RunMemory {
  /** Rows or index entries between looks at the clock. */
  private static final int EFFORT_BETWEEN_CHECKS = 1024;

  private static final int CHECKPOINT_EFFORT = 256;

  private static final int NARROW_SLOTS = 64;

  private static final int UNTIMED = Integer.MIN_VALUE;

  /** A {@linkplain #local local} whose memory stays reserved for as long as it is kept. */
  interface Booked {
    long bytes();
  }

  private final long nowMillis;
  private final int batchRows;
  private final long[] rowsIn;
  private final long[] rowsOut;
  private final Set<Shortcut> shortcuts = EnumSet.noneOf(Shortcut.class);
  private Term[] parameters;

  /** Those that have been looked up, and cannot be forgotten. */
  private int[] parameterIds;

  private IdentityHashMap<Object, Object> locals = new IdentityHashMap<>(8);

  /** Those that are hidden for now. They hold ids all the same. */
  private final List<IdentityHashMap<Object, Object>> hiddenLocals = new ArrayList<>(0);

  private @Nullable StepClock clock;
  private @Nullable FirstMatches firstMatches;
  private @Nullable Split split;
  private @Nullable Cutoff cutoff;
  private boolean repeats;
  private long rowsPassed;
  private long effort;

  protected Run(
      Term[] parameters,
      long nowMillis,
      int items,
      int batchRows,
      long memoryLimitBytes,
      MemoryAccount account) {
    super(memoryLimitBytes, account);
    this.parameters = parameters;
    parameterIds = new int[parameters.length];
    this.nowMillis = nowMillis;
    this.batchRows = batchRows;
    rowsIn = new long[items];
    rowsOut = new long[items];
  }

  /** For a part of another run's work. */
  Run(Run main, long memoryLimitBytes) {
    this(
        main.parameters,
        main.nowMillis,
        main.rowsIn.length,
        main.batchRows,
        memoryLimitBytes,
        main.memoryAccount());
  }

  /**
   * Says that the terms of some slots will be read, for {@link ShardRun#WARMED} rows from one on.
   */
  protected final void willRead(Batch batch, int[] slots, int from) {
    int[][] columns = new int[slots.length][];
    for (int i = 0; i < slots.length; i++) {
      columns[i] = batch.columns()[slots[i]];
    }
    terms().willRead(columns, from, Math.min(batch.size(), from + ShardRun.WARMED));
  }

  protected abstract Deadline deadline();

  @Override
  public final Term parameter(int index) {
    return parameters[index];
  }

  @Override
  public final boolean cachesValues() {
    return true;
  }

  @Override
  public final long nowMillis() {
    return nowMillis;
  }

  @Override
  public final void checkpoint() {
    spend(CHECKPOINT_EFFORT);
  }

  @Override
  @SuppressWarnings("unchecked") // Each key belongs to one operator, which keeps one type under it.
  public final <T> T local(Object key, Supplier<T> initial) {
    Object value = locals.get(key);
    if (value == null) {
      value = initial.get();
      locals.put(key, value);
    }
    return (T) value;
  }

  public final @Nullable Object existing(Object key) {
    return locals.get(key);
  }

  public final void forget(Object key) {
    locals.remove(key);
  }

  /** Whether some steps of its plan send their rows to stores. */
  protected boolean asksStores() {
    return false;
  }

  /** How many keys and matches it may ask stores for in vain, to save a round. */
  protected long wasteForARound() {
    return 0;
  }

  /**
   * Drops all that operators remember but what is {@link Lasting}, and the memory reserved for it.
   */
  protected final void forgetAll() {
    allLocals().forEach(each -> each.values().removeIf(value -> !(value instanceof Lasting)));
    release(reservedBytes());
    reserve(lasting().mapToLong(Lasting::bytes).sum());
  }

  @Override
  final Stream<Lasting> lasting() {
    return allLocals()
        .flatMap(each -> each.values().stream())
        .filter(Lasting.class::isInstance)
        .map(Lasting.class::cast);
  }

  private Stream<IdentityHashMap<Object, Object>> allLocals() {
    Set<IdentityHashMap<Object, Object>> all = Collections.newSetFromMap(new IdentityHashMap<>());
    all.add(locals);
    all.addAll(hiddenLocals);
    return all.stream();
  }

  /** The term of a constant or parameter; null for a variable. */
  public final @Nullable Term term(Operand operand) {
    return switch (operand) {
      case Operand.Constant(Term term) -> term;
      case Operand.Parameter(int index) -> parameters[index];
      case Operand.Variable _ -> null;
    };
  }

  /** The id of a constant or parameter; unbound for a variable. */
  public final int constant(Operand operand) {
    if (operand instanceof Operand.Parameter(int index)) {
      int id =
          parameterIds[index] != Terms.UNBOUND
              ? parameterIds[index]
              : terms().intern(parameters[index]);
      parameterIds[index] = Math.max(id, Terms.UNBOUND);
      return id;
    }
    Term term = term(operand);
    return term == null ? Terms.UNBOUND : terms().intern(term);
  }

  /**
   * Runs a body with one more parameter, and with nothing remembered from other values of it. The
   * steps after it, which take its rows through the sink, remember what they did before.
   */
  final boolean withParameter(int index, Term value, Sink sink, Predicate<Sink> body) {
    IdentityHashMap<Object, Object> outerLocals = locals;
    Term[] outerParameters = parameters;
    int[] outerIds = parameterIds;
    parameters = Arrays.copyOf(parameters, Math.max(parameters.length, index + 1));
    parameters[index] = value;
    parameterIds = Arrays.copyOf(parameterIds, parameters.length);
    parameterIds[index] = Terms.UNBOUND;
    try {
      return withOwnLocals(
          () -> body.test(rows -> withLocals(outerLocals, () -> sink.accept(rows))));
    } finally {
      parameters = outerParameters;
      parameterIds = outerIds;
    }
  }

  /** Runs a body that finds nothing remembered, and leaves nothing. */
  final boolean withOwnLocals(BooleanSupplier body) {
    IdentityHashMap<Object, Object> own = new IdentityHashMap<>(8);
    try {
      return withLocals(own, body);
    } finally {
      for (Object local : own.values()) {
        release(local instanceof Booked booked ? booked.bytes() : 0);
      }
    }
  }

  private boolean withLocals(IdentityHashMap<Object, Object> shown, BooleanSupplier body) {
    hiddenLocals.add(locals);
    locals = shown;
    try {
      return body.getAsBoolean();
    } finally {
      locals = hiddenLocals.removeLast();
    }
  }

  /**
   * Runs the pattern of an EXISTS. With null it runs a side query, whose slots mean other things.
   */
  public final <T extends @Nullable Object> T seeking(
      @Nullable FirstMatches matches, Supplier<T> body) {
    FirstMatches outer = firstMatches;
    firstMatches = matches;
    try {
      return body.get();
    } finally {
      firstMatches = outer;
    }
  }

  /** The first matches of the innermost EXISTS, if the batch stems from its rows. */
  public final @Nullable FirstMatches firstMatches(Batch batch) {
    return firstMatches != null && firstMatches.isOriginOf(batch) ? firstMatches : null;
  }

  /**
   * The size of batches for a plan with so many slots. Wide rows come fewer at a time, and far
   * fewer with hundreds of slots, since as many steps may each copy them.
   */
  protected static int batchRowsFor(int slots, int usualRows) {
    long cellsPerRow = Math.max(NARROW_SLOTS, (long) slots * slots / (2 * NARROW_SLOTS));
    return Math.clamp((long) usualRows * NARROW_SLOTS / cellsPerRow, 1, usualRows);
  }

  /**
   * Reserves the columns that a step has added or copied, if its rows are wide: each of hundreds of
   * steps keeps its own until the later ones are done. Gives what to release then.
   */
  final long reserveNewColumns(Batch input, Batch output) {
    int[][] columns = output.columns();
    if (columns.length <= NARROW_SLOTS) {
      return 0;
    }
    long bytes = 0;
    for (int slot = 0; slot < Math.min(columns.length, input.columns().length); slot++) {
      if (columns[slot] != null && columns[slot] != input.columns()[slot]) {
        bytes += (long) Integer.BYTES * columns[slot].length;
      }
    }
    reserve(bytes);
    return bytes;
  }

  /** The rows at which a batch is full. */
  public final int batchRows() {
    return batchRows;
  }

  public final void count(int item, long in, long out) {
    if (item >= 0 && !repeats) {
      rowsIn[item] += in;
      rowsOut[item] += out;
    }
  }

  /** Runs a plan for the second time, so that its rows are not counted again. */
  final boolean again(BooleanSupplier plan) {
    boolean outer = repeats;
    repeats = true;
    try {
      return plan.getAsBoolean();
    } finally {
      repeats = outer;
    }
  }

  /** Runs a plan for a sample. Its rows are not counted, and it leaves no memory behind. */
  final boolean aside(BooleanSupplier plan) {
    long reserved = reservedBytes();
    boolean wanted = seeking(null, () -> again(() -> withOwnLocals(plan)));
    release(Math.max(0, reservedBytes() - reserved));
    return wanted;
  }

  /** Notes that a shortcut has spared it work. */
  public final void took(Shortcut shortcut) {
    shortcuts.add(shortcut);
  }

  /** The shortcuts that it has taken so far. */
  public final Set<Shortcut> shortcuts() {
    return shortcuts;
  }

  /** Counts the rows that go into a step, unless they have been through it before. */
  final int countInput(int item, Batch input) {
    int rows = resumes(input) ? 0 : input.size();
    count(item, rows, 0);
    return rows;
  }

  /** Runs a plan for one part of its driving scan. */
  final boolean within(Split part, BooleanSupplier plan) {
    split = part;
    try {
      return plan.getAsBoolean();
    } finally {
      split = null;
    }
  }

  /** The split that is under way, if its scan is this plan's on this batch. */
  final @Nullable Split splitOf(Plan plan, Batch input) {
    return split != null && split.isOf(plan, input) ? split : null;
  }

  /** Whether the batch has been through its plan before, for an earlier part of a split. */
  final boolean resumes(Batch input) {
    return split != null && split.repeats(input);
  }

  /** Runs a plan whose steps may drop the rows that a cutoff rules out. */
  final boolean under(Cutoff own, BooleanSupplier plan) {
    Cutoff outer = cutoff;
    cutoff = own;
    try {
      return plan.getAsBoolean();
    } finally {
      cutoff = outer;
    }
  }

  /**
   * The cutoff at which rows arrive with a step, if that has bound the key.
   *
   * @param steps the stages or the members that the step is one of
   */
  final @Nullable Cutoff cutoffAfter(List<?> steps, Batch input, Batch output) {
    return cutoff != null && cutoff.isReached(steps, input, output) ? cutoff : null;
  }

  /** See {@link Cutoff#keyAwaited}. */
  final int keyAwaited(List<?> steps, Batch rows) {
    return cutoff == null ? MatchOperator.NO_SLOT : cutoff.keyAwaited(this, steps, rows);
  }

  /** Counts another run's rows as its own. */
  final void absorbCounts(Run other) {
    for (int item = 0; item < rowsIn.length; item++) {
      count(item, other.rowsIn[item], other.rowsOut[item]);
    }
    rowsPassed += other.rowsPassed;
    shortcuts.addAll(other.shortcuts);
  }

  protected final void timeStepsOn(@Nullable StepClock stepClock) {
    clock = stepClock;
  }

  /** Whether a user is to be shown each step's rows and time. */
  public final boolean isAnalyzed() {
    return clock != null;
  }

  /** Tells an analysis which steps a join has taken. */
  final void joined(Operator join, JoinOrders orders) {
    if (clock != null && !repeats) {
      clock.joined(join, orders);
    }
  }

  /** Gives what takes back all the rows that are counted from now on. */
  final Runnable markCounts() {
    long[] in = rowsIn.clone();
    long[] out = rowsOut.clone();
    return () -> {
      System.arraycopy(in, 0, rowsIn, 0, in.length);
      System.arraycopy(out, 0, rowsOut, 0, out.length);
    };
  }

  /** Begins a step's time, if that is wanted. The result is for {@link #leave}. */
  public final int enter(int item) {
    return clock == null || item < 0 ? UNTIMED : clock.turnTo(item);
  }

  /** Gives the time back to the step that had it before {@link #enter}. */
  public final void leave(int outer) {
    if (clock != null && outer != UNTIMED) {
      clock.turnTo(outer);
    }
  }

  public final long[] rowsIn() {
    return rowsIn;
  }

  public final long[] rowsOut() {
    return rowsOut;
  }

  /** Accounts for rows that an operator handled. */
  public final void passed(long rows) {
    rowsPassed += rows;
    spend(rows);
  }

  public final long rowsPassed() {
    return rowsPassed;
  }

  protected final void spend(long amount) {
    effort += amount;
    if (effort >= EFFORT_BETWEEN_CHECKS) {
      effort = 0;
      reserve(0);
      breathe();
    }
  }
}
