package dev.hindsight.operators;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link SideJoin} that binds nothing for a reader, as the set of its keys. It only
 * drops rows, or multiplies their counts, so the join is a semi-join and makes no row twice.
 */
final class SideKeys {
  private final Run run;
  private final int[] slots;

  /** Where rows have their counts, or {@link Plan.Group#UNCOUNTED}. */
  private final int countSlot;

  private final TupleSet keys;
  private long[] counts = {};
  private boolean anyRepeats;

  /** For a key of one variable, once it is needed. */
  private @Nullable IdBitmap bitmap;

  private long matches;

  SideKeys(Run run, int[] slots, int countSlot) {
    this.run = run;
    this.slots = slots;
    this.countSlot = countSlot;
    keys = TupleSet.roomy(slots.length);
  }

  /** Takes rows of the side, whose keys are terms of the view. */
  void add(Batch rows) {
    int before = keys.size();
    long held = bytes();
    int[] numbers = new int[rows.size()];
    keys.expect(numbers.length).addAll(rows.columns(slots), 0, numbers.length, numbers);
    run.reserve(bytes() - held);
    if (countSlot != Plan.Group.UNCOUNTED) {
      anyRepeats |= keys.size() - before < numbers.length;
      counts = counts.length < keys.size() ? Arrays.copyOf(counts, 2 * keys.size()) : counts;
      for (int number : numbers) {
        counts[number]++;
      }
    }
  }

  long bytes() {
    return keys.bytes(2) + (long) IdBitmap.BYTES_PER_ID * keys.size();
  }

  /** The rows whose key it has, less some slots. Every row must bind the key. */
  Batch keep(Batch rows, int[] dead) {
    int[][] columns = rows.columns(slots);
    int[] kept = new int[rows.size()];
    int count = 0;
    if (slots.length == 1) {
      count = bitmap().select(columns[0], 0, rows.size(), kept, 0);
    } else {
      for (int row = 0; row < kept.length; row++) {
        kept[count] = row;
        count += ~keys.find(columns, row) >>> 31;
      }
    }
    run.spend(kept.length);
    Batch rest = rows.without(dead).keep(kept, count);
    matches = count;
    if (!anyRepeats) {
      return rest;
    }
    long[] factors = new long[count];
    for (int at = 0; at < count; at++) {
      factors[at] = counts[keys.find(columns, kept[at])];
      matches += factors[at] - 1;
    }
    return RowCounts.multiplied(rest, countSlot, factors);
  }

  /** How many solutions the last {@link #keep} would have made of rows that each count once. */
  long matches() {
    return matches;
  }

  private IdBitmap bitmap() {
    if (bitmap == null) {
      bitmap = IdBitmap.roomy();
      System.arraycopy(keys.column(0), 0, bitmap.clear(keys.size()), 0, keys.size());
      bitmap.fill(keys.size());
    }
    return bitmap;
  }
}
