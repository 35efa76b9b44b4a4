package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint;
import io.netty.util.collection.IntObjectHashMap;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The groups of one aggregation for one selection. */
final class Groups implements Model.Fold {
  private static final long REPORTS = Fingerprint.hash("reports");
  private static final Comparator<Group> BY_KEYS = Comparator.comparingLong(it -> it.order);
  private static final Comparator<Group> LARGEST_FIRST =
      (a, b) -> a.count != b.count ? b.count - a.count : Long.compare(a.order, b.order);
  private static final ThreadLocal<int[][]> SCRATCH =
      ThreadLocal.withInitial(() -> new int[8][Column.MOST_VALUES]);

  final class Group {
    final int key;
    int count;
    private final long order;
    private final Measure.State[] states;
    private long lastCounted;

    private Group(int key) {
      this.key = key;
      long place = 0;
      for (int i = 0; i < shape.keys().size(); i++) {
        place = place << 20 | (columns[i].order().applyAsInt(value(i)) + 1);
      }
      this.order = place;
      this.states =
          shape.measures().stream().map(it -> it.new State()).toArray(Measure.State[]::new);
    }

    void addKeysTo(Fingerprint row) {
      for (int i = 0; i < names.length; i++) {
        columns[i].cells().add(row, names[i], value(i));
      }
    }

    private int value(int column) {
      return (key >>> (16 * column) & 0xFFFF) - 1;
    }
  }

  private final Aggregation shape;
  private final Column[] columns;
  private final long[] names;
  private final int[] measured;
  private final int[] solution;
  private final IntObjectHashMap<Group> groups = new IntObjectHashMap<>();
  private long additions;
  private @Nullable Answer answer;

  Groups(Aggregation shape) {
    List<Column> all = shape.columns();
    this.shape = shape;
    this.columns = all.toArray(Column[]::new);
    this.names = shape.keys().stream().mapToLong(Column::name).toArray();
    this.measured = shape.measures().stream().mapToInt(it -> all.indexOf(it.column())).toArray();
    this.solution = new int[columns.length];
    if (names.length == 0) {
      groups.put(0, new Group(0));
    }
  }

  @Override
  public void add(SafetyReport report, int sign) {
    additions++;
    answer = null;
    join(report, sign, 0, SCRATCH.get());
  }

  /** The size of the group with that key. */
  int count(int key) {
    Group group = groups.get(spread(key));
    return group == null ? 0 : group.count;
  }

  /** The groups that the panel shows, in its order. */
  List<Group> shown() {
    if (shape.top() == 0) {
      return groups.values().stream()
          .filter(group -> group.count >= shape.least())
          .sorted(BY_KEYS)
          .toList();
    }
    PriorityQueue<Group> largest = new PriorityQueue<>(LARGEST_FIRST.reversed());
    for (Group group : groups.values()) {
      if (group.count >= shape.least()
          && (largest.size() < shape.top()
              || LARGEST_FIRST.compare(group, largest.element()) < 0)) {
        largest.add(group);
        if (largest.size() > shape.top()) {
          largest.remove();
        }
      }
    }
    return largest.stream().sorted(LARGEST_FIRST).toList();
  }

  Answer answer(Fingerprint.Numbers numbers) {
    if (answer == null) {
      Fingerprint rows = new Fingerprint(numbers);
      for (Group group : shown()) {
        group.addKeysTo(rows);
        rows.number(REPORTS, BigDecimal.valueOf(group.count), true);
        for (Measure.State state : group.states) {
          state.addTo(rows);
        }
        rows.endRow();
      }
      answer = rows.answer();
    }
    return answer;
  }

  private void join(SafetyReport report, int sign, int column, int[][] scratch) {
    if (column == columns.length) {
      addSolution(sign);
      return;
    }
    for (int i = columns[column].values().of(report, scratch[column]) - 1; i >= 0; i--) {
      solution[column] = scratch[column][i];
      join(report, sign, column + 1, scratch);
    }
  }

  private void addSolution(int sign) {
    int key = 0;
    for (int i = 0; i < names.length; i++) {
      key |= (solution[i] + 1) << (16 * i);
    }
    Group group = groups.get(spread(key));
    if (group == null) {
      if (sign < 0) {
        // An earlier solution of this report emptied a group that counts each report once.
        return;
      }
      group = new Group(key);
      groups.put(spread(key), group);
    }
    if (!shape.distinct() || group.lastCounted != additions) {
      group.count += sign;
      group.lastCounted = additions;
    }
    for (int i = 0; i < measured.length; i++) {
      group.states[i].add(solution[measured[i]], sign);
    }
    if (group.count == 0 && names.length > 0) {
      groups.remove(spread(key));
    }
  }

  /** One-to-one. The map looks only at a key's lowest bits. */
  private static int spread(int key) {
    return Integer.rotateLeft(key * 0x9E3779B9, 16);
  }
}
