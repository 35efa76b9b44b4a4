package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.storage.Tables.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A segment's rows sorted by predicate, key, value and tag. Forward, keys are subjects and values
 * are objects; backward, the reverse. A tag is {@code graph number << 1 | deleted}.
 *
 * <p>The columns are the distinct keys of each predicate, each key's first row, the values and the
 * tags. A directory finds a key: a bitmap over each predicate's range of keys, in longs that hold
 * 32 bits and the index of their first key. Where keys are dense, a bit is one ordinal and counting
 * bits gives the index. Where they are sparse, a bit covers {@code 2^shift} ordinals and a short
 * search follows.
 */
final class Adjacency {
  private static final int WORD_BITS = 5;
  private static final int WORD_MASK = (1 << WORD_BITS) - 1;

  /** At least, so the directory takes at most four bytes a key. */
  private static final int KEYS_PER_WORD = 2;

  /** One predicate: the ordinals and indexes of its keys, its rows, and where its directory is. */
  record Part(
      int predicate,
      int lowest,
      int highest,
      int firstKey,
      int endKey,
      int firstRow,
      int endRow,
      long directory,
      int shift) {
    boolean hasOneRowPerKey() {
      return endRow - firstRow == endKey - firstKey;
    }
  }

  final Part[] parts;
  final Column keys;
  final Column starts;
  final Column values;
  final Column tags;
  private final SegmentBytes file;
  private final int[] predicates;

  /** False when every tag is 0, and none is stored. */
  final boolean tagged;

  Adjacency(SegmentBytes file, Decoder metadata) {
    parts =
        metadata
            .list(
                in ->
                    new Part(
                        in.natural(),
                        in.natural(),
                        in.natural(),
                        in.natural(),
                        in.natural(),
                        in.natural(),
                        in.natural(),
                        in.number(),
                        in.natural()))
            .toArray(Part[]::new);
    predicates = Arrays.stream(parts).mapToInt(Part::predicate).toArray();
    tagged = metadata.bool();
    keys = new Column(file, metadata);
    starts = new Column(file, metadata);
    values = new Column(file, metadata);
    tags = new Column(file, metadata);
    this.file = file;
  }

  /** The index of a predicate's part, or a negative number. */
  int findPart(int predicate) {
    return Arrays.binarySearch(predicates, predicate);
  }

  /** The index of a key, or -1. */
  int findKey(Part part, int key) {
    int index = leastIndex(part, key, directoryWord(part, key, 0));
    if (index < 0 || part.shift == 0) {
      return index;
    }
    index = keys.lowerBound(index, endOfWord(part, key), key);
    return keys.get(index) == key ? index : -1;
  }

  /** The word of the directory that covers a key, or one so many later. Any word, if none does. */
  long directoryWord(Part part, int key, int later) {
    int bit = (Math.min(part.highest, Math.max(part.lowest, key)) - part.lowest) >>> part.shift;
    return file.getLong(part.directory + (long) Long.BYTES * ((bit >>> WORD_BITS) + later));
  }

  /**
   * By its word of the directory: the index of a key, or one below it if keys are sparse, or -1.
   */
  static int leastIndex(Part part, int key, long word) {
    int bit = ((key - part.lowest) >>> part.shift) & WORD_MASK;
    int index = (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & ((1 << bit) - 1));
    int outside = ((key - part.lowest) | (part.highest - key)) >> 31;
    return index | outside | ((((int) word >>> bit) & 1) - 1);
  }

  /** The index after those of the keys that share a word of the directory with this one. */
  int endOfWord(Part part, int key) {
    return (int) (directoryWord(part, key, 1) >>> Integer.SIZE);
  }

  /** The first row of a predicate's key, by its index, or the end of its rows. */
  int start(Part part, int index) {
    return part.hasOneRowPerKey() ? part.firstRow + index - part.firstKey : starts.get(index);
  }

  /** The same for some neighbouring keys. */
  void readStarts(Part part, int index, int[] into, int count) {
    if (part.hasOneRowPerKey()) {
      for (int i = 0; i < count; i++) {
        into[i] = part.firstRow + index + i - part.firstKey;
      }
    } else {
      starts.read(index, into, 0, count);
    }
  }

  void readTags(int row, int[] into, int count) {
    if (tagged) {
      tags.read(row, into, 0, count);
    } else {
      Arrays.fill(into, 0, count, 0);
    }
  }

  /** Among some keys, by their indexes, the one that has a row. */
  int keyOfRow(int firstKey, int endKey, int row) {
    return starts.lowerBound(firstKey, endKey, row + 1) - 1;
  }

  /** Among the rows of one key from the first that has a value, the end of those that have it. */
  int endOfValue(int first, int end, int value) {
    if (first == end || values.get(first) != value) {
      return first;
    }
    return first + 1 == end || !tagged || values.get(first + 1) != value
        ? first + 1
        : values.lowerBound(first + 1, end, value + 1);
  }

  int tag(int row) {
    return tagged ? tags.get(row) : 0;
  }

  private int findRowOfGraph(int from, int to, int graph) {
    int row = tagged ? tags.lowerBound(from, to, graph << 1) : from;
    return row < to && tag(row) >>> 1 == graph ? row : -1;
  }

  /** The row of a quad, by the number of its graph, or -1. */
  int findRow(int predicate, int key, int value, int graph) {
    int part = findPart(predicate);
    int index = part < 0 || graph < 0 ? -1 : findKey(parts[part], key);
    if (index < 0) {
      return -1;
    }
    int end = start(parts[part], index + 1);
    int first = values.lowerBound(start(parts[part], index), end, value);
    return findRowOfGraph(first, endOfValue(first, end, value), graph);
  }

  /** Takes distinct rows in order. */
  static final class Writer {
    private final List<Part> parts = new ArrayList<>();
    private final boolean tagged;
    private final Column.Writer keys;
    private final Column.Writer starts;
    private final Column.Writer values;
    private final Column.Writer tags;
    private final StoredFile.Output output;
    private final Ints partKeys;
    private int partKeyCount;
    private int partRowCount;
    private int lastPredicate;
    private int lastKey;
    private int lastValue;
    private boolean repeatsTriples;

    /** Hears of each row's graph. */
    GraphIndex.@Nullable Writer byGraph;

    /** The table is scratch, with room for every term. */
    Writer(StoredFile.Output output, boolean tagged, Ints partKeys) {
      this.partKeys = partKeys;
      this.tagged = tagged;
      keys = new Column.Writer(output);
      starts = new Column.Writer(output);
      values = new Column.Writer(output);
      tags = new Column.Writer(output);
      this.output = output;
    }

    void add(int predicate, int key, int value, int tag) throws IOException {
      if (predicate != lastPredicate) {
        finishPart();
        lastPredicate = predicate;
      }
      if (partKeyCount == 0 || lastKey != key) {
        lastKey = key;
        partKeys.set(partKeyCount++, key);
        keys.add(key);
        starts.add(values.size());
      } else {
        repeatsTriples |= value == lastValue;
      }
      lastValue = value;
      values.add(value);
      partRowCount++;
      if (tagged) {
        tags.add(tag);
        if (byGraph != null) {
          byGraph.add(tag >>> 1);
        }
      }
    }

    /** Whether some triple came with more than one graph. */
    boolean repeatsTriples() {
      return repeatsTriples;
    }

    void finish(Encoder metadata) throws IOException {
      finishPart();
      starts.add(values.size());
      metadata.list(
          parts,
          (out, part) ->
              out.number(part.predicate)
                  .number(part.lowest)
                  .number(part.highest)
                  .number(part.firstKey)
                  .number(part.endKey)
                  .number(part.firstRow)
                  .number(part.endRow)
                  .number(part.directory)
                  .number(part.shift));
      metadata.bool(tagged);
      for (Column.Writer column : List.of(keys, starts, values, tags)) {
        column.finish(metadata);
      }
    }

    private void finishPart() throws IOException {
      if (partKeyCount == 0) {
        return;
      }
      int lowest = partKeys.get(0);
      int highest = partKeys.get(partKeyCount - 1);
      int shift = 0;
      while ((highest - lowest) >>> shift >>> WORD_BITS > partKeyCount / KEYS_PER_WORD) {
        shift++;
      }
      int firstKey = keys.size() - partKeyCount;
      parts.add(
          new Part(
              lastPredicate,
              lowest,
              highest,
              firstKey,
              keys.size(),
              values.size() - partRowCount,
              values.size(),
              output.position(),
              shift));
      // The last word is empty, and ends the keys of the one before it.
      int words = ((highest - lowest) >>> shift >>> WORD_BITS) + 2;
      int next = 0;
      for (int number = 0; number < words; number++) {
        long word = (long) (firstKey + next) << Integer.SIZE;
        for (;
            next < partKeyCount && (partKeys.get(next) - lowest) >>> shift >>> WORD_BITS == number;
            next++) {
          word |= 1L << (((partKeys.get(next) - lowest) >>> shift) & WORD_MASK);
        }
        output.buffer().fixed(word);
      }
      partRowCount = 0;
      partKeyCount = 0;
    }
  }
}
