package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The quick way to read what joins mostly ask for: a list, that is, the triples of a predicate with
 * one subject or one object. Its values are copied from the bottom segment, and corrected by the
 * few {@link ListChanges} above it. Every other pattern goes to a {@link StackCursor}.
 */
final class ListCursor implements ShardView.Cursor, ListChanges.Bottom {
  /** More are not worth sorting, since the reader may want only the first. */
  private static final int MOST_CHANGES = 2048;

  private static final int ROWS_BETWEEN_PAUSES = 256;

  private final Stack stack;
  private final Segment bottom;

  private final PreparedLists lists;
  private Runnable pause = () -> {};
  private boolean byObject;
  private @Nullable StackCursor general;
  private @Nullable ListChanges changes;
  private int @Nullable [] unwanted;

  /** Whether the last seek went to the general cursor. */
  private boolean handedOver;

  // The list being read.
  private int entry;
  private int row;
  private int endRow;
  private int lastValue;
  private int changeCount;
  private boolean started;
  private int nextMentioned;
  private int nextHeld;
  private int unpaused;

  private ListCursor(Stack stack, Segment bottom) {
    this.stack = stack;
    this.bottom = bottom;
    lists = new PreparedLists(stack, bottom);
  }

  /** The best cursor for a stack. */
  static ShardView.Cursor on(Stack stack) {
    return stack.layers.length > 0
            && stack.layers.length <= Integer.SIZE
            && stack.layers[0] instanceof Segment bottom
            && stack.links[0].base == 0
            && !bottom.hasDeletions
            && stack.floor() == 0
        ? new ListCursor(stack, bottom)
        : new StackCursor(stack);
  }

  @Override
  public void preferObjectOrder() {
    byObject = true;
  }

  @Override
  public void pauseWith(Runnable pause) {
    this.pause = pause;
  }

  @Override
  public void prepare(
      int[] pattern, int @Nullable [] subjects, int @Nullable [] objects, int from, int size) {
    lists.prepare(pattern, subjects, objects, from, size);
    entry = 0;
  }

  @Override
  public ShardView.@Nullable Stretch stretch(int from, boolean oneEach, int mostMatches) {
    return lists.stretch(from, oneEach, mostMatches);
  }

  @Override
  public void seekTriples(int subject, int predicate, int object, int @Nullable [] graphs) {
    handedOver =
        graphs != null
            || predicate == ShardView.ANY
            || (subject | object) == ShardView.ANY
            || !seekList(subject, predicate, object);
    if (handedOver) {
      general().seekTriples(subject, predicate, object, graphs);
    }
  }

  /** False if the list has too many changes. */
  private boolean seekList(int subject, int predicate, int object) {
    entry = lists.entryOf(subject, predicate, object, entry);
    row = lists.ranges.starts[entry];
    endRow = lists.ranges.ends[entry];
    started = false;
    changeCount = 0;
    return lists.changedLevels[entry] == 0 || seekChanges(subject, object);
  }

  private boolean seekChanges(int subject, int object) {
    changes = changes == null ? new ListChanges(stack, pause) : changes;
    long count = changes.seek(lists.changedLevels[entry], subject, lists.predicate, object);
    changeCount = (int) count;
    return count <= MOST_CHANGES;
  }

  @Override
  public void seekQuads(int subject, int predicate, int object, int @Nullable [] graphs) {
    handedOver = true;
    general().seekQuads(subject, predicate, object, graphs);
  }

  private StackCursor general() {
    if (general == null) {
      general = new StackCursor(stack);
      general.pauseWith(pause);
      if (byObject) {
        general.preferObjectOrder();
      }
    }
    return general;
  }

  @Override
  public int next(
      int @Nullable [] subjects,
      int @Nullable [] predicates,
      int @Nullable [] objects,
      int @Nullable [] graphs,
      int from,
      int to) {
    if (handedOver) {
      return general().next(subjects, predicates, objects, graphs, from, to);
    }
    int[] keys = lists.backward ? objects : subjects;
    int[] values = lists.backward ? subjects : objects;
    int end;
    if (!started && changeCount == 0 && !lists.testsGraphs && endRow - row <= 1) {
      end = Math.min(to, from + endRow - row);
      row += end - from;
      if (values != null && end > from) {
        values[from] = lists.ranges.firstValues[entry];
      }
    } else {
      end = values == null ? from + (int) pass(to - from) : read(values, from, to);
    }
    if (keys != null) {
      Arrays.fill(keys, from, end, lists.ranges.keys[entry]);
    }
    if (predicates != null) {
      Arrays.fill(predicates, from, end, lists.predicate);
    }
    return end - from;
  }

  /** Passes over so many values, or all that are left, and counts them. */
  private long pass(long most) {
    unwanted = unwanted == null ? new int[PREPARED] : unwanted;
    long count = 0;
    for (int read = PREPARED; read == PREPARED && count < most; count += read) {
      read = read(unwanted, 0, (int) Math.min(PREPARED, most - count));
    }
    return count;
  }

  private void start() {
    if (!started) {
      started = true;
      lastValue = 0;
      if (changeCount > 0) {
        nextMentioned = 0;
        nextHeld = 0;
        requireNonNull(changes).read(changeCount, lists.backward, this);
      }
    }
  }

  /** Returns the index after the last value. */
  private int read(int[] into, int from, int to) {
    start();
    int at = from;
    while (at < to && row < endRow) {
      int count = Math.min(Math.min(to - at, endRow - row), ROWS_BETWEEN_PAUSES);
      lists.index.values.read(row, into, at, at + count);
      int kept = lists.testsGraphs ? lists.dropHidden(row, into, at, at + count) : at + count;
      row += count;
      kept = bottom.repeatsTriples ? dropRepeats(into, at, kept) : kept;
      at = changeCount > 0 ? dropMentioned(into, at, kept) : kept;
      pace(count);
    }
    if (changeCount > 0 && row == endRow) {
      ListChanges newer = requireNonNull(changes);
      int count = Math.min(to - at, newer.heldCount - nextHeld);
      System.arraycopy(newer.held, nextHeld, into, at, count);
      nextHeld += count;
      at += count;
    }
    return at;
  }

  private void pace(int rows) {
    unpaused += rows;
    if (unpaused >= ROWS_BETWEEN_PAUSES) {
      unpaused = 0;
      pause.run();
    }
  }

  /** The graphs of a triple lie side by side. */
  private int dropRepeats(int[] values, int from, int to) {
    int kept = PreparedLists.dropRepeats(values, from, to, lastValue);
    lastValue = kept > from ? values[kept - 1] : lastValue;
    return kept;
  }

  private int dropMentioned(int[] values, int from, int to) {
    int[] mentioned = requireNonNull(changes).mentioned;
    int kept = from;
    for (int at = from; at < to; at++) {
      while (mentioned[nextMentioned] < values[at]) {
        nextMentioned++;
      }
      values[kept] = values[at];
      kept += mentioned[nextMentioned] == values[at] ? 0 : 1;
    }
    return kept;
  }

  @Override
  public boolean holds(int value, IntPredicate graphs) {
    for (int at = lists.index.values.lowerBound(lists.ranges.starts[entry], endRow, value);
        at < endRow && lists.index.values.get(at) == value;
        at++) {
      if (lists.shows(at) && graphs.test(lists.graphOf(at))) {
        return true;
      }
      pace(1);
    }
    return false;
  }

  @Override
  public long estimate() {
    return handedOver ? general().estimate() : (long) endRow - row + changeCount;
  }

  @Override
  public void skip(long matches) {
    if (handedOver) {
      general().skip(matches);
      return;
    }
    start();
    int below = (int) Math.min(matches, endRow - row);
    row += below;
    if (changeCount > 0) {
      nextHeld = (int) Math.min(requireNonNull(changes).heldCount, nextHeld + matches - below);
    }
  }

  @Override
  public long skipAll() {
    if (!handedOver && !started && endRow - row > ROWS_BETWEEN_PAUSES) {
      // That one can count a long list without reading it.
      handedOver = true;
      int key = lists.ranges.keys[entry];
      int value = lists.ranges.values[entry];
      general()
          .seekTriples(
              lists.backward ? value : key, lists.predicate, lists.backward ? key : value, null);
    }
    return handedOver ? general().skipAll() : pass(Long.MAX_VALUE);
  }
}
