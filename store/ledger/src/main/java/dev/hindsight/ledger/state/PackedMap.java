package dev.hindsight.ledger.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map in the order of insertion, whose keys and values are a few numbers each. An entry takes
 * those numbers and about ten bytes, and is nothing for the collector to trace, so it can hold
 * millions. For one thread at a time.
 */
final class PackedMap<K, V> {
  private static final int CHUNK_ROWS = 1 << 10;
  private static final int LEAST_SLOTS = 16;

  /** Rows are numbered round and round below this, which is far more than are ever held. */
  private static final int ROW_MASK = (1 << 30) - 1;

  /** How a key or a value lies in an array. */
  record Packing<T>(int width, Writer<T> writer, Reader<T> reader) {
    static final Packing<Long> NUMBER =
        new Packing<>(1, (number, to, at) -> to[at] = number, (from, at) -> from[at]);

    interface Writer<T> {
      void write(T item, long[] to, int at);
    }

    interface Reader<T> {
      T read(long[] from, int at);
    }
  }

  private record Chunk(long[] numbers, boolean[] removed) {}

  private final Packing<K> keys;
  private final Packing<V> values;
  private final int width;
  private final long[] sought;
  private final List<Chunk> chunks = new ArrayList<>();

  /** A hash table with linear probing. A slot has a row's number plus one, or 0. */
  private int[] slots = new int[LEAST_SLOTS];

  /** The number of the first chunk's first row. */
  private int firstRow;

  /** Counted from that row. The one at the head is never a removed one. */
  private int head;

  private int tail;
  private int size;

  PackedMap(Packing<K> keys, Packing<V> values) {
    this.keys = keys;
    this.values = values;
    width = keys.width + values.width;
    sought = new long[keys.width];
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  @Nullable V get(K key) {
    int slot = slotOf(key);
    return slots[slot] == 0 ? null : valueAt(placeIn(slot));
  }

  /** A key that is there keeps its place. */
  void put(K key, V value) {
    int slot = slotOf(key);
    if (slots[slot] == 0) {
      if (tail == chunks.size() * CHUNK_ROWS) {
        chunks.add(new Chunk(new long[CHUNK_ROWS * width], new boolean[CHUNK_ROWS]));
      }
      keys.writer.write(key, numbersAt(tail), startOf(tail));
      slots[slot] = slotFor(tail++);
      size++;
    }
    setValue(placeIn(slot), value);
    if (3L * size > 2L * slots.length) {
      rehash(2 * slots.length);
    }
  }

  void remove(K key) {
    int slot = slotOf(key);
    if (slots[slot] != 0) {
      vacate(slot);
      trim();
    }
  }

  /** It must not be empty. */
  V oldest() {
    return valueAt(head);
  }

  K oldestKey() {
    return keys.reader.read(numbersAt(head), startOf(head));
  }

  V removeOldest() {
    V value = oldest();
    vacate(slotOf(numbersAt(head), startOf(head)));
    trim();
    return value;
  }

  void clear() {
    rewrite(_ -> null);
  }

  /** Oldest first. */
  void forEach(BiConsumer<K, V> action) {
    for (int place = head; place < tail; place++) {
      if (!isRemoved(place)) {
        action.accept(keys.reader.read(numbersAt(place), startOf(place)), valueAt(place));
      }
    }
  }

  /**
   * The entries from the first whose value passes a test, which all that were put later must too.
   */
  Stream<Map.Entry<K, V>> from(Predicate<V> reached) {
    int low = head;
    for (int high = tail; low < high; ) {
      int middle = (low + high) >>> 1;
      if (reached.test(valueAt(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return IntStream.range(low, tail)
        .filter(place -> !isRemoved(place))
        .mapToObj(
            place -> Map.entry(keys.reader.read(numbersAt(place), startOf(place)), valueAt(place)));
  }

  /** Replaces each value, oldest first. Null removes its entry. */
  void rewrite(Function<V, @Nullable V> change) {
    for (int place = head; place < tail; place++) {
      if (!isRemoved(place)) {
        V value = change.apply(valueAt(place));
        if (value == null) {
          vacate(slotOf(numbersAt(place), startOf(place)));
        } else {
          setValue(place, value);
        }
      }
    }
    trim();
  }

  private int slotOf(K key) {
    keys.writer.write(key, sought, 0);
    return slotOf(sought, 0);
  }

  /** The slot that has a key, or else the free one where it belongs. */
  private int slotOf(long[] key, int at) {
    int slot = homeOf(key, at);
    while (slots[slot] != 0) {
      int place = placeIn(slot);
      int start = startOf(place);
      if (Arrays.equals(key, at, at + keys.width, numbersAt(place), start, start + keys.width)) {
        break;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int homeOf(long[] key, int at) {
    long hash = 0;
    for (int i = 0; i < keys.width; i++) {
      hash = (hash ^ (hash >>> 29) ^ key[at + i]) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  /** Removes a slot's entry, and closes the hole that would end later probes too soon. */
  private void vacate(int slot) {
    int place = placeIn(slot);
    chunks.get(place / CHUNK_ROWS).removed[place % CHUNK_ROWS] = true;
    size--;
    int mask = slots.length - 1;
    int hole = slot;
    for (int next = (slot + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
      int home = homeOf(numbersAt(placeIn(next)), startOf(placeIn(next)));
      if (((next - home) & mask) >= ((next - hole) & mask)) {
        slots[hole] = slots[next];
        hole = next;
      }
    }
    slots[hole] = 0;
  }

  private void trim() {
    while (head < tail && isRemoved(head)) {
      head++;
    }
    int rows = head - head % CHUNK_ROWS;
    if (rows > 0) {
      chunks.subList(0, rows / CHUNK_ROWS).clear();
      firstRow = (firstRow + rows) & ROW_MASK;
      head -= rows;
      tail -= rows;
    }
    if (slots.length > LEAST_SLOTS && size < slots.length / 16) {
      rehash(slots.length / 2);
    }
  }

  private void rehash(int slotCount) {
    slots = new int[slotCount];
    for (int place = head; place < tail; place++) {
      if (!isRemoved(place)) {
        int slot = homeOf(numbersAt(place), startOf(place));
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slotCount - 1);
        }
        slots[slot] = slotFor(place);
      }
    }
  }

  private int slotFor(int place) {
    return ((firstRow + place) & ROW_MASK) + 1;
  }

  private int placeIn(int slot) {
    return (slots[slot] - 1 - firstRow) & ROW_MASK;
  }

  private long[] numbersAt(int place) {
    return chunks.get(place / CHUNK_ROWS).numbers;
  }

  private int startOf(int place) {
    return place % CHUNK_ROWS * width;
  }

  private boolean isRemoved(int place) {
    return chunks.get(place / CHUNK_ROWS).removed[place % CHUNK_ROWS];
  }

  private V valueAt(int place) {
    return values.reader.read(numbersAt(place), startOf(place) + keys.width);
  }

  private void setValue(int place, V value) {
    values.writer.write(value, numbersAt(place), startOf(place) + keys.width);
  }
}
