package dev.hindsight.functions;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An aggregate that looks at its values, with one {@link Fold} for each group. */
final class FoldAccumulator implements Accumulator {
  private static final int BYTES_PER_GROUP = 96;

  private static final int UNCHECKED_BYTES = 1 << 20;
  private static final int LEAST_COUNTED_ROWS = 256;

  private final Formula argument;

  /** The argument's, if that is a variable. Otherwise negative. */
  private final int slot;

  private @Nullable Repeats repeats;
  private final Supplier<Fold> empty;
  private final List<Fold> folds = new ArrayList<>();
  private long heldBytes;

  /** What {@link #bytesUsed} last counted of that, and how much of it the run is known to allow. */
  private long countedBytes;

  private long allowedBytes;

  FoldAccumulator(Formula argument, int slot, Supplier<Fold> empty) {
    this.slot = slot;
    this.argument = argument;
    this.empty = empty;
  }

  @Override
  public void add(Scope scope, int[][] columns, int row, int group) {
    Fold fold = fold(group);
    heldBytes -= fold.heldBytes();
    fold.add(argument.term(Row.of(scope, columns, row)));
    grew(scope, fold);
  }

  /** Adds a row so many times, to a {@link Fold.Repeating}. */
  void add(Scope scope, int[][] columns, int row, int group, long times) {
    Fold.Repeating fold = (Fold.Repeating) fold(group);
    heldBytes -= fold.heldBytes();
    fold.add(argument.term(Row.of(scope, columns, row)), times);
    grew(scope, fold);
  }

  /** One batch of long values can outgrow the heap before its operator looks. */
  private void grew(Scope scope, Fold fold) {
    heldBytes += fold.heldBytes();
    if (heldBytes > allowedBytes + UNCHECKED_BYTES) {
      scope.checkRoomFor(heldBytes - countedBytes);
      allowedBytes = heldBytes;
    }
  }

  @Override
  public void addAll(Scope scope, int[][] columns, int[] groups) {
    if (groups.length < LEAST_COUNTED_ROWS
        || slot < 0
        || slot >= columns.length
        || columns[slot] == null
        || !(fold(groups[0]) instanceof Fold.Repeating)) {
      Accumulator.super.addAll(scope, columns, groups);
      return;
    }
    repeats = repeats == null ? new Repeats() : repeats;
    repeats.count(
        scope,
        columns[slot],
        groups,
        (group, id, times) -> {
          Fold.Repeating fold = (Fold.Repeating) fold(group);
          heldBytes -= fold.heldBytes();
          fold.add(id == Terms.UNBOUND ? null : scope.terms().term(id), times);
          grew(scope, fold);
        });
  }

  @Override
  public void absorb(Scope scope, Accumulator other, Scope theirs, int[] groups) {
    List<Fold> more = ((FoldAccumulator) other).folds;
    for (int group = 0; group < Math.min(groups.length, more.size()); group++) {
      absorb(scope, groups[group], more.get(group));
    }
  }

  void absorb(Scope scope, int group, Fold other) {
    Fold fold = fold(group);
    heldBytes -= fold.heldBytes();
    fold.absorb(new Decoder(stateOf(other)));
    grew(scope, fold);
    scope.checkpoint();
  }

  @Override
  public int result(Scope scope, int group) {
    return result(scope, fold(group));
  }

  static int result(Scope scope, Fold fold) {
    Term result = fold.result();
    return result == null ? Terms.UNBOUND : scope.terms().intern(result);
  }

  @Override
  public void drain(Scope scope, int groups, Parts parts) {
    for (int group = 0; group < groups; group++) {
      drain(fold(group), group, parts);
    }
  }

  static void drain(Fold fold, int group, Parts parts) {
    parts.accept(group, new byte[0], stateOf(fold));
  }

  private static byte[] stateOf(Fold fold) {
    Encoder state = new Encoder(32);
    fold.write(state);
    return state.toBytes();
  }

  /** Whether the group may have had a value. */
  boolean has(int group) {
    return group < folds.size();
  }

  Fold copyOf(int group) {
    Fold copy = empty.get();
    if (has(group)) {
      copy.absorb(new Decoder(stateOf(fold(group))));
    }
    return copy;
  }

  /** Like {@link #addAll}, for the first so many of some rows. */
  void addSome(Scope scope, int[][] columns, int[] groups, int[] rows, int count) {
    int[][] picked = new int[columns.length][];
    for (int each = 0; each < columns.length; each++) {
      if (columns[each] != null && (slot < 0 || slot == each)) {
        picked[each] = Row.gather(columns[each], rows, count);
      }
    }
    addAll(scope, picked, Row.gather(groups, rows, count));
  }

  @Override
  public long bytesUsed() {
    countedBytes = heldBytes;
    allowedBytes = heldBytes;
    return (long) BYTES_PER_GROUP * folds.size() + heldBytes;
  }

  private Fold fold(int group) {
    while (folds.size() <= group) {
      folds.add(empty.get());
      heldBytes += folds.getLast().heldBytes();
    }
    return folds.get(group);
  }
}
