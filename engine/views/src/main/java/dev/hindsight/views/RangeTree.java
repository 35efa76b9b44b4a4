package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cells whose key ends in a dimension that queries ask for ranges of. A node holds values of one
 * scale that lie side by side, and their totals, so a range is put together from a few nodes and
 * two leaves.
 */
final class RangeTree {
  private static final int FAN_OUT = 4;

  /** A leaf is split when it has more cells. */
  private static final int LEAF_CELLS = 512;

  private final Grouping grouping;
  private final Dictionary dictionary;
  private final int scale;
  private double least = Double.POSITIVE_INFINITY;
  private double most = Double.NEGATIVE_INFINITY;

  /** Null once it has children. */
  private @Nullable Cells cells;

  private RangeTree[] children = {};

  /** Without the dimension. Null where that would not halve the cells to read. */
  private @Nullable Cells totals;

  private long bytes;

  RangeTree(Grouping grouping, Dictionary dictionary, int scale) {
    this.grouping = grouping;
    this.dictionary = dictionary;
    this.scale = scale;
    cells = grouping.newCells(grouping.keyWidth() + 1, dictionary, true);
  }

  long bytes() {
    return bytes;
  }

  /** See {@link Cells#add}. Leaves are split as they fill only once the tree is {@code settled}. */
  void add(int[] ids, long[] counts, boolean settled) {
    double value = dictionary.value(ids[grouping.keyWidth()]);
    cover(value);
    if (totals != null) {
      totals.add(ids, counts);
    }
    if (cells == null) {
      int child = 0;
      while (child + 1 < children.length && children[child + 1].least <= value) {
        child++;
      }
      children[child].add(ids, counts, settled);
    } else {
      cells.add(ids, counts);
      if (settled && cells.size() > 2 * LEAF_CELLS && least < most) {
        settle();
      }
    }
    weigh();
  }

  /**
   * Splits a leaf as far as it needs, and adds up the totals. Returns the cells that reading all
   * takes.
   */
  int settle() {
    Cells own = requireNonNull(cells);
    int toRead = own.size();
    if (own.size() > LEAF_CELLS && least < most) {
      split(own);
      toRead = 0;
      for (RangeTree child : children) {
        toRead += child.settle();
      }
    }
    totals = null;
    Cells sums = grouping.newCells(grouping.keyWidth(), dictionary, true);
    addAllTo(sums);
    if (2 * sums.size() <= toRead) {
      totals = sums;
      toRead = sums.size();
    }
    weigh();
    return toRead;
  }

  void addTo(Cells sums, Range range) {
    if (range.holdsAll(scale, least, most)) {
      addAllTo(sums);
    } else if (!range.holdsNone(scale, least, most)) {
      for (RangeTree child : children) {
        child.addTo(sums, range);
      }
      for (int cell = 0; cells != null && cell < cells.size(); cell++) {
        if (cells.isLive(cell) && range.holds(cells.key(cell, grouping.keyWidth()))) {
          sums.merge(cells, cell);
        }
      }
    }
  }

  private void addAllTo(Cells sums) {
    Cells whole = totals != null ? totals : cells;
    if (whole != null) {
      sums.mergeAll(whole);
      if (whole.size() > LEAF_CELLS) {
        Fiber.breathe();
      }
      return;
    }
    for (RangeTree child : children) {
      child.addAllTo(sums);
    }
  }

  /** Equal values stay together, and each child is narrower than this. */
  private void split(Cells own) {
    int stride = 1 + own.size() / 256;
    double[] sample = new double[own.size() / stride];
    Arrays.setAll(sample, i -> valueOf(own, i * stride));
    Arrays.sort(sample);
    double[] quantiles =
        IntStream.range(1, FAN_OUT)
            .mapToDouble(i -> sample[i * sample.length / FAN_OUT])
            .filter(value -> value > least)
            .distinct()
            .toArray();
    double[] starts = quantiles.length > 0 ? quantiles : new double[] {most};
    children = new RangeTree[starts.length + 1];
    for (int i = 0; i < children.length; i++) {
      children[i] = new RangeTree(grouping, dictionary, scale);
      children[i].cover(i == 0 ? least : starts[i - 1]);
    }
    for (int cell = 0; cell < own.size(); cell++) {
      double value = valueOf(own, cell);
      int child = 0;
      while (child < starts.length && starts[child] <= value) {
        child++;
      }
      if (own.isLive(cell)) {
        children[child].cover(value);
        requireNonNull(children[child].cells).merge(own, cell);
      }
      if (cell % 1024 == 1023) {
        Fiber.breathe();
      }
    }
    cells = null;
  }

  private double valueOf(Cells own, int cell) {
    return dictionary.value(own.key(cell, grouping.keyWidth()));
  }

  private void cover(double value) {
    least = Math.min(least, value);
    most = Math.max(most, value);
  }

  private void weigh() {
    bytes = 100 + (cells == null ? 0 : cells.bytes()) + (totals == null ? 0 : totals.bytes());
    for (RangeTree child : children) {
      bytes += child.bytes;
    }
  }
}
