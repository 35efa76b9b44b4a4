package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.CountedFold;
import dev.hindsight.functions.Magnitude;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that must know each of its values to take one away: MIN, MAX, any DISTINCT one, a
 * median. Each subgroup counts its values by id, in a hash table of its own.
 */
final class ValueColumn implements Column {
  private static final int[] NO_VALUES = {};

  private final Aggregate aggregate;
  private final int place;
  private final Dictionary dictionary;
  private final boolean extreme;
  private final boolean countsValues;

  /** Pairs of an id plus one and its count. A count of 0 stays until the table is next rebuilt. */
  private int[][] tables = {};

  private int[] used = {};

  /** For COUNT, how many values are bound. For MIN and MAX, the best one's id plus one. */
  private int[] summaries = {};

  private long heldBytes;

  /**
   * A column of one of the input's ids.
   *
   * @param lasting false if nothing will be taken away, so that an extreme needs no other value
   */
  ValueColumn(Aggregate aggregate, int place, Dictionary dictionary, boolean lasting) {
    this.aggregate = aggregate;
    this.place = place;
    this.dictionary = dictionary;
    extreme =
        aggregate.kind() == Aggregate.Kind.MIN
            || aggregate.kind() == Aggregate.Kind.MAX
            || aggregate.kind() == Aggregate.Kind.SAMPLE;
    countsValues = lasting || !extreme;
  }

  @Override
  public void grow(int capacity) {
    int before = tables.length;
    tables = Arrays.copyOf(tables, capacity);
    Arrays.fill(tables, before, capacity, NO_VALUES);
    used = Arrays.copyOf(used, capacity);
    summaries = Arrays.copyOf(summaries, capacity);
  }

  @Override
  public void add(int subgroup, int[] ids, long[] counts) {
    count(subgroup, ids[place], counts[0]);
  }

  @Override
  public void merge(int subgroup, Column other, int theirs) {
    ValueColumn source = (ValueColumn) other;
    if (!countsValues) {
      offer(subgroup, source.summaries[theirs] - 1);
      return;
    }
    int[] table = source.tables[theirs];
    for (int at = 0; at < table.length; at += 2) {
      if (table[at + 1] != 0) {
        count(subgroup, table[at] - 1, table[at + 1]);
      }
    }
  }

  @Override
  public @Nullable Term result(int subgroup) {
    if (aggregate.kind() == Aggregate.Kind.COUNT) {
      return Term.integer(summaries[subgroup]);
    }
    if (extreme) {
      return dictionary.term(best(subgroup));
    }
    CountedFold fold = new CountedFold(aggregate);
    int[] table = tables[subgroup];
    for (int at = 0; at < table.length; at += 2) {
      if (table[at + 1] != 0) {
        fold.add(dictionary.term(table[at] - 1), table[at + 1]);
        Fiber.maybeYield();
      }
    }
    return fold.result();
  }

  @Override
  public double number(int subgroup) {
    return aggregate.kind() == Aggregate.Kind.COUNT
        ? summaries[subgroup]
        : extreme ? dictionary.number(best(subgroup)) : Double.NaN;
  }

  @Override
  public long bytes() {
    return 100 + 12L * tables.length + heldBytes;
  }

  private int best(int subgroup) {
    return Math.max(Terms.UNBOUND, summaries[subgroup] - 1);
  }

  private void count(int subgroup, int id, long times) {
    if (8L * (used[subgroup] + 1) > 3L * tables[subgroup].length) {
      rebuild(subgroup);
    }
    int[] table = tables[subgroup];
    int at = placeOf(table, id);
    used[subgroup] += table[at] == 0 ? 1 : 0;
    table[at] = id + 1;
    int before = table[at + 1];
    if (before + times > Integer.MAX_VALUE) {
      throw new TooLarge();
    }
    table[at + 1] = (int) (before + times);
    if (!extreme) {
      summaries[subgroup] +=
          id == Terms.UNBOUND ? 0 : Integer.signum(table[at + 1]) - Integer.signum(before);
    } else if (before == 0) {
      offer(subgroup, id);
    } else if (table[at + 1] == 0 && summaries[subgroup] == id + 1) {
      summaries[subgroup] = 0;
      for (int each = 0; each < table.length; each += 2) {
        if (table[each + 1] != 0) {
          offer(subgroup, table[each] - 1);
        }
      }
    }
  }

  private void offer(int subgroup, int id) {
    int best = summaries[subgroup] - 1;
    if (best < 0 || (id != best && beats(id, best))) {
      summaries[subgroup] = id + 1;
    }
  }

  private boolean beats(int id, int best) {
    int scale = dictionary.scale(id);
    double gap = dictionary.value(id) - dictionary.value(best);
    if (scale == dictionary.scale(best)
        && Math.abs(gap) > Magnitude.slack(scale, dictionary.value(id))) {
      return (gap < 0) == (aggregate.kind() == Aggregate.Kind.MIN);
    }
    CountedFold fold = new CountedFold(aggregate);
    fold.add(dictionary.term(id), 1);
    fold.add(dictionary.term(best), 1);
    return Objects.equals(fold.result(), dictionary.term(id));
  }

  private static int placeOf(int[] table, int id) {
    int hash = id * 0x9E3779B9;
    int mask = table.length - 2;
    int at = (hash ^ hash >>> 15) & mask;
    while (table[at] != 0 && table[at] != id + 1) {
      at = (at + 2) & mask;
    }
    return at;
  }

  private void rebuild(int subgroup) {
    int[] old = tables[subgroup];
    int live = 0;
    for (int at = 1; at < old.length; at += 2) {
      live += old[at] == 0 ? 0 : 1;
    }
    int[] table = new int[4 * Integer.highestOneBit(2 * live + 1)];
    for (int at = 0; at < old.length; at += 2) {
      if (old[at + 1] != 0) {
        System.arraycopy(old, at, table, placeOf(table, old[at] - 1), 2);
      }
    }
    tables[subgroup] = table;
    used[subgroup] = live;
    heldBytes += 4L * (table.length - old.length) + (old.length == 0 ? 16 : 0);
  }
}
