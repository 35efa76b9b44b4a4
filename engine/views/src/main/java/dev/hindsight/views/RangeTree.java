package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Subgroups whose key ends in a dimension that queries ask for ranges of. A node holds values of
 * one scale that lie side by side, and their totals, so a range is put together from a few nodes
 * and two leaves.
 */
final class RangeTree {
  private static final int FAN_OUT = 4;

  /** A leaf is split when it has more subgroups. */
  private static final int LEAF_SUBGROUPS = 512;

  private final Grouping grouping;
  private final Dictionary dictionary;
  private final int scale;
  private double least = Double.POSITIVE_INFINITY;
  private double most = Double.NEGATIVE_INFINITY;

  /** Null once it has children. */
  private @Nullable Subgroups subgroups;

  private RangeTree[] children = {};

  /** Without the dimension. Null where that would not halve the subgroups to read. */
  private @Nullable Subgroups totals;

  private long bytes;

  RangeTree(Grouping grouping, Dictionary dictionary, int scale) {
    this.grouping = grouping;
    this.dictionary = dictionary;
    this.scale = scale;
    subgroups = grouping.newSubgroups(grouping.keyWidth() + 1, dictionary, true);
  }

  long bytes() {
    return bytes;
  }

  /**
   * See {@link Subgroups#add}. Leaves are split as they fill only once the tree is {@code settled}.
   */
  void add(int[] ids, long[] counts, boolean settled) {
    double value = dictionary.value(ids[grouping.keyWidth()]);
    cover(value);
    if (totals != null) {
      totals.add(ids, counts);
    }
    if (subgroups == null) {
      int child = 0;
      while (child + 1 < children.length && children[child + 1].least <= value) {
        child++;
      }
      children[child].add(ids, counts, settled);
    } else {
      subgroups.add(ids, counts);
      if (settled && subgroups.size() > 2 * LEAF_SUBGROUPS && least < most) {
        settle();
      }
    }
    weigh();
  }

  /**
   * Splits a leaf as far as it needs, and adds up the totals. Returns the subgroups that reading
   * all takes.
   */
  int settle() {
    Subgroups own = requireNonNull(subgroups);
    int toRead = own.size();
    if (own.size() > LEAF_SUBGROUPS && least < most) {
      split(own);
      toRead = 0;
      for (RangeTree child : children) {
        toRead += child.settle();
      }
    }
    totals = null;
    Subgroups sums = grouping.newSubgroups(grouping.keyWidth(), dictionary, true);
    addAllTo(sums);
    if (2 * sums.size() <= toRead) {
      totals = sums;
      toRead = sums.size();
    }
    weigh();
    return toRead;
  }

  void addTo(Subgroups sums, Range range) {
    if (range.holdsAll(scale, least, most)) {
      addAllTo(sums);
    } else if (!range.holdsNone(scale, least, most)) {
      for (RangeTree child : children) {
        child.addTo(sums, range);
      }
      for (int subgroup = 0; subgroups != null && subgroup < subgroups.size(); subgroup++) {
        if (subgroups.isLive(subgroup)
            && range.holds(subgroups.key(subgroup, grouping.keyWidth()))) {
          sums.merge(subgroups, subgroup);
        }
      }
    }
  }

  private void addAllTo(Subgroups sums) {
    Subgroups whole = totals != null ? totals : subgroups;
    if (whole != null) {
      sums.mergeAll(whole);
      if (whole.size() > LEAF_SUBGROUPS) {
        Fiber.maybeYield();
      }
      return;
    }
    for (RangeTree child : children) {
      child.addAllTo(sums);
    }
  }

  /** Equal values stay together, and each child is narrower than this. */
  private void split(Subgroups own) {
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
    for (int subgroup = 0; subgroup < own.size(); subgroup++) {
      double value = valueOf(own, subgroup);
      int child = 0;
      while (child < starts.length && starts[child] <= value) {
        child++;
      }
      if (own.isLive(subgroup)) {
        children[child].cover(value);
        requireNonNull(children[child].subgroups).merge(own, subgroup);
      }
      if (subgroup % 1024 == 1023) {
        Fiber.maybeYield();
      }
    }
    subgroups = null;
  }

  private double valueOf(Subgroups own, int subgroup) {
    return dictionary.value(own.key(subgroup, grouping.keyWidth()));
  }

  private void cover(double value) {
    least = Math.min(least, value);
    most = Math.max(most, value);
  }

  private void weigh() {
    bytes =
        100 + (subgroups == null ? 0 : subgroups.bytes()) + (totals == null ? 0 : totals.bytes());
    for (RangeTree child : children) {
      bytes += child.bytes;
    }
  }
}
