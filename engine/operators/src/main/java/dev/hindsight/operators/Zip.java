package dev.hindsight.operators;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lays the solutions of independent branches side by side, where no reader needs two of them in one
 * row. A key then gives the sum of its branches' lengths at most, in place of their product.
 * Neighbouring rows with one key count as one more branch. Each row given is a true solution, and
 * each solution of a branch is in some. With counts, it is in as many as in the product, by the
 * north-west corner rule of transport problems.
 */
final class Zip {
  /** Rows in the order of their keys. */
  private static final class Lists {
    final Batch all;

    /** Where those of each key begin, and then where the last end. */
    final int[] starts;

    final long[] counts;

    /** For each row that is being made, its part from here. */
    int[] picked = {};

    Lists(Batch all, int[] starts, int countSlot) {
      this.all = all;
      this.starts = starts;
      counts = RowCounts.of(all, countSlot);
    }

    int length(int key) {
      return starts[key + 1] - starts[key];
    }

    long count(int key) {
      long sum = 0;
      for (int at = starts[key]; at < starts[key + 1]; at++) {
        sum = RowCounts.plus(sum, counts[at]);
      }
      return sum;
    }
  }

  private final Passage passage;
  private final Run run;
  private final Plan.Merging merging;
  private final List<Branch> branches;
  private final int keys;

  /** The given rows, and then the solutions of each branch. */
  private final List<Lists> lists = new ArrayList<>();

  private long bytes;

  // The rows that are being made.
  private long[] counts = {};
  private int size;

  private Zip(Passage passage, List<Branch> branches, Batch rows, int[] starts) {
    this.passage = passage;
    this.branches = branches;
    run = passage.run;
    merging = passage.members.merging();
    keys = starts.length - 1;
    lists.add(new Lists(rows, starts, merging.countSlot()));
  }

  /** Takes rows through all steps from one on. Those whose lists do not fit are joined plainly. */
  static boolean join(Passage passage, JoinStep step, Factoring.Apart apart, Batch rows) {
    int[] starts = startsOfKeys(rows, apart.ownSlots(), passage.members.merging().countSlot());
    if (!apart.areManyValued() && 2 * (starts.length - 1) > rows.size()) {
      return passage.join(step, rows);
    }
    Zip zip = new Zip(passage, apart.branches(), rows, starts);
    boolean fits = zip.collect();
    boolean wanted = !passage.isAbandoned() && (!fits || zip.passOn());
    passage.run.release(zip.bytes);
    if (fits || !wanted) {
      return wanted;
    }
    int half = starts[zip.keys / 2];
    return half == 0
        ? passage.join(step, rows)
        : join(passage, step, apart, rows.range(0, half))
            && join(passage, step, apart, rows.range(half, rows.size()));
  }

  /** The rows that differ from the one before in more than their own slots, and then the size. */
  private static int[] startsOfKeys(Batch rows, int[] ownSlots, int countSlot) {
    int[] differences = new int[rows.size() + 1];
    for (int[] column : rows.without(ownSlots).without(countSlot, countSlot + 1).columns()) {
      for (int row = 1; column != null && row < rows.size(); row++) {
        differences[row] |= column[row] ^ column[row - 1];
      }
    }
    int count = 1;
    for (int row = 1; row <= rows.size(); row++) {
      if (differences[row] != 0 || row == rows.size()) {
        differences[count++] = row;
      }
    }
    return Arrays.copyOf(differences, count);
  }

  /** Runs each branch for the keys that the earlier ones have left, and says whether all fitted. */
  private boolean collect() {
    int origin = merging.originSlot();
    Batch left = lists.getFirst().all.select(lists.getFirst().starts, keys).numbered(origin);
    for (Branch branch : branches) {
      List<Batch> found = new ArrayList<>(List.of(left.range(0, 0).only(new int[] {origin})));
      Sink holding =
          more -> {
            found.add(more);
            long added = JoinTable.bytes(branch.outputs.length + 4, more.size());
            bytes += added;
            run.reserve(added);
            return run.mayKeep(bytes);
          };
      Batch asked =
          left.only(passage.members.slotsOf(branch.keys(left)))
              .with(origin, left.columns()[origin]);
      if (asked.size() > 0
          && !run.seeking(null, () -> passage.into(holding).through(branch, asked))) {
        return false;
      }
      Lists own = byKey(Buffer.concatenate(found));
      lists.add(own);
      left = left.where(row -> own.length(asked.value(origin, row) - 1) > 0);
    }
    return true;
  }

  private Lists byKey(Batch found) {
    int[] origins = found.columns()[merging.originSlot()];
    int[] starts = new int[keys + 1];
    for (int at = 0; at < found.size(); at++) {
      starts[origins[at]]++;
    }
    for (int key = 0; key < keys; key++) {
      starts[key + 1] += starts[key];
    }
    int[] next = starts.clone();
    int[] order = new int[found.size()];
    for (int at = 0; at < order.length; at++) {
      order[next[origins[at] - 1]++] = at;
    }
    run.passed(order.length);
    return new Lists(found.select(order, order.length), starts, merging.countSlot());
  }

  private boolean passOn() {
    run.took(Shortcut.ZIPPED_BRANCHES);
    for (int key = 0; key < keys; key++) {
      if (lists.getLast().length(key) > 0 && !(merging.counted() ? share(key) : layOut(key, 1))) {
        return false;
      }
    }
    return flush();
  }

  /** The shorter lists repeat their last row. */
  private boolean layOut(int key, long count) {
    int longest = 0;
    for (Lists own : lists) {
      longest = Math.max(longest, own.length(key));
    }
    for (int index = 0; index < longest; index++) {
      makeRoom();
      for (Lists own : lists) {
        own.picked[size] = own.starts[key] + Math.min(index, own.length(key) - 1);
      }
      if (!made(count)) {
        return false;
      }
    }
    return true;
  }

  /** Walks all lists at once. Each of their rows lasts for its share of the product. */
  private boolean share(int key) {
    long total = 1;
    long[] scales = new long[lists.size()];
    for (int i = 0; i < scales.length; i++) {
      scales[i] = lists.get(i).count(key);
      total = RowCounts.times(total, scales[i]);
    }
    if (total == RowCounts.MOST) {
      return layOut(key, total);
    }
    int[] at = new int[scales.length];
    long[] ends = new long[scales.length];
    for (int i = 0; i < scales.length; i++) {
      scales[i] = total / scales[i];
      at[i] = lists.get(i).starts[key] - 1;
    }
    for (long done = 0, next; done < total; done = next) {
      makeRoom();
      next = total;
      for (int i = 0; i < scales.length; i++) {
        ends[i] += ends[i] == done ? scales[i] * lists.get(i).counts[++at[i]] : 0;
        lists.get(i).picked[size] = at[i];
        next = Math.min(next, ends[i]);
      }
      if (!made(next - done)) {
        return false;
      }
    }
    return true;
  }

  private void makeRoom() {
    if (size == counts.length) {
      counts = Arrays.copyOf(counts, Math.max(16, 2 * size));
      lists.forEach(own -> own.picked = Arrays.copyOf(own.picked, counts.length));
    }
  }

  private boolean made(long count) {
    counts[size++] = count;
    return size < run.batchRows() || flush();
  }

  private boolean flush() {
    int count = size;
    size = 0;
    Batch made = lists.getFirst().all.select(lists.getFirst().picked, count);
    for (int at = 0; at < branches.size(); at++) {
      Branch branch = branches.get(at);
      Lists own = lists.get(at + 1);
      made = made.without(branch.dead);
      for (int slot : branch.outputs) {
        int[] column = own.all.column(slot);
        if (column != null) {
          made.columns()[slot] = Batch.gather(column, own.picked, count);
        }
      }
    }
    run.passed(count);
    return count == 0
        || passage.follow(
            null, merging.counted() ? RowCounts.with(made, merging.countSlot(), counts, 0) : made);
  }
}
