package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.MatchOperator.PLACES;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;

/**
 * The matches of a pattern for one input batch, until they make an output batch. Only the places
 * that the input does not give, and that something reads, have a column.
 */
final class Matches {
  private static final int LEAST_ROOM = 8;
  private static final int[] NO_ROOM = {};
  private static final int GROWTH = 4;

  private final ShardRun run;
  private final Batch input;
  private final int[] slots;
  private final int[] dead;
  private final boolean repeatsVariable;
  private final int mostRows;
  private final int[][] found = new int[PLACES][];
  private int[] origins = NO_ROOM;
  private int capacity;
  private int count;

  /** Whether each input row so far has had exactly one match, so that its columns can be shared. */
  private boolean oneEach = true;

  Matches(ShardRun run, Batch input, int[] slots, int[] dead, boolean repeatsVariable) {
    this.run = run;
    this.input = input;
    this.slots = slots;
    this.dead = dead;
    this.repeatsVariable = repeatsVariable;
    mostRows = run.batchRows();

    for (int place = 0; place < PLACES; place++) {
      int slot = slots[place];
      if (slot != NO_SLOT && (repeatsVariable || !(isDead(slot) || isGiven(slot)))) {
        found[place] = NO_ROOM;
      }
    }
  }

  int count() {
    return count;
  }

  /** How many more fit before they must be {@linkplain #take taken}. */
  int room() {
    return mostRows - count;
  }

  /** Reads up to so many matches of a row. Fewer means that they have run out, or the room has. */
  int read(ShardView.Cursor cursor, int row, int most) {
    int first = count;
    for (int end = first + Math.min(most, room()); count < end; ) {
      if (count == capacity) {
        grow(count + input.size() - row + LEAST_ROOM, GROWTH);
      }
      int limit = Math.min(end, capacity);
      count += cursor.next(found[0], found[1], found[2], found[3], count, limit);
      if (count < limit) {
        break;
      }
    }
    assign(row, first);
    return count - first;
  }

  /** Makes room for a row with about so many matches, and no more. */
  void expect(long matches) {
    if (count + matches >= capacity && capacity < mostRows) {
      grow((int) Math.min(mostRows, count + matches + 1), 2);
    }
  }

  /** Whether all that it needs of a match is the one end that the input lacks, if any. */
  boolean takesStretches() {
    return !repeatsVariable && !isPartlyGiven(0) && !isPartlyGiven(2);
  }

  /** Whether no variable repeats, and none is given in only some rows. */
  boolean hasPlainKeys() {
    for (int slot : slots) {
      if (slot != NO_SLOT && input.column(slot) != null && !isGiven(slot)) {
        return false;
      }
    }
    return !repeatsVariable;
  }

  private boolean isPartlyGiven(int place) {
    return found[place] != null && input.column(slots[place]) != null;
  }

  /** There must be room. */
  void read(ShardView.Stretch stretch) {
    if (count + stretch.mostMatches() > capacity) {
      // The other rows will probably have as many.
      long likely = (long) (count + stretch.mostMatches()) * input.size() / stretch.endRow();
      grow(
          (int) Math.min(mostRows, likely + (stretch.endRow() < input.size() ? likely / 4 : 0)), 2);
    }
    int first = count;
    count = stretch.read(found[0] != null ? found[0] : found[2], origins, count);
    for (int at = first; oneEach && at < count; at++) {
      oneEach = origins[at] == at;
    }
  }

  /**
   * Gives a row matches for the one end that the input lacks: the values at a range of some
   * indexes. Returns how far in that range the room reached.
   */
  int add(int row, int[] values, int[] indexes, int from, int to) {
    int added = Math.min(to - from, room());
    if (count + added > capacity) {
      grow(count + added + LEAST_ROOM, GROWTH);
    }
    int[] column = found[0] != null ? found[0] : found[2];
    for (int i = 0; column != null && i < added; i++) {
      column[count + i] = values[indexes[from + i]];
    }
    count += added;
    assign(row, count - added);
    return from + added;
  }

  /** Gives a row the last so many matches again. There must be room. */
  void repeat(int row, int last) {
    if (count + last > capacity) {
      grow(count + last, GROWTH);
    }
    for (int[] column : found) {
      if (column != null) {
        System.arraycopy(column, count - last, column, count, last);
      }
    }
    count += last;
    assign(row, count - last);
  }

  /** The input's rows with their matches. Nothing may be added afterwards. */
  @SuppressWarnings("NullAway") // Columns may be missing.
  Batch take() {
    int[][] columns = input.columns().clone();
    for (int slot : dead) {
      columns[slot] = null;
    }
    for (int place = 0; place < PLACES; place++) {
      if (found[place] != null) {
        columns[slots[place]] = null;
      }
    }
    for (int slot = 0; !oneEach && slot < columns.length; slot++) {
      columns[slot] = columns[slot] == null ? null : Batch.gather(columns[slot], origins, count);
    }
    for (int place = 0; place < PLACES; place++) {
      if (found[place] != null) {
        columns[slots[place]] = found[place];
      }
    }
    run.giveBack(origins);
    Batch output = new Batch(columns, count);
    return repeatsVariable ? output.where(row -> agrees(output, row)).without(dead) : output;
  }

  private void assign(int row, int first) {
    oneEach &= count == first || (first == row && count == row + 1);
    for (int at = first; at < count; at++) {
      origins[at] = row;
    }
  }

  private void grow(int least, int factor) {
    capacity = Math.min(mostRows, Math.max(least, factor * capacity));
    origins = origins.length == 0 ? run.borrowRows() : origins;
    origins =
        origins.length < capacity
            ? Arrays.copyOf(origins, Math.max(capacity, 2 * origins.length))
            : origins;
    for (int place = 0; place < PLACES; place++) {
      if (found[place] != null) {
        found[place] = Arrays.copyOf(found[place], capacity);
      }
    }
  }

  private boolean isDead(int slot) {
    for (int other : dead) {
      if (other == slot) {
        return true;
      }
    }
    return false;
  }

  private boolean isGiven(int slot) {
    int[] column = input.column(slot);
    return column != null && !JoinTable.anyUnbound(column, input.size());
  }

  private boolean agrees(Batch output, int row) {
    for (int place = 0; place < PLACES; place++) {
      if (slots[place] != NO_SLOT && found[place][row] != output.value(slots[place], row)) {
        return false;
      }
    }
    return true;
  }
}
