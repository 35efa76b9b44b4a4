package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A segment's rows sorted by predicate, key, value and tag. Forward, keys are subjects and values
 * are objects; backward, the reverse. A tag is {@code graph number << 1 | deleted}.
 *
 * <p>The columns are the distinct keys of each predicate, each key's first row, the values and the
 * tags. A directory cuts each predicate's range of keys into equal buckets of about four keys, so
 * finding a key takes a step or two.
 */
final class Adjacency {
  private static final int KEYS_PER_BUCKET = 4;

  /** One predicate: the ordinals and indexes of its keys, and its part of the directory. */
  record Part(
      int predicate,
      int lowest,
      int highest,
      int firstKey,
      int endKey,
      int firstBucket,
      int shift) {}

  final Part[] parts;
  final Column keys;
  final Column starts;
  final Column values;
  private final Column tags;
  private final Column directory;
  private final int[] predicates;

  /** False when every tag is 0, and none is stored. */
  private final boolean tagged;

  Adjacency(MemorySegment file, Decoder metadata) {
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
                        in.natural()))
            .toArray(Part[]::new);
    predicates = Arrays.stream(parts).mapToInt(Part::predicate).toArray();
    tagged = metadata.bool();
    keys = new Column(file, metadata);
    starts = new Column(file, metadata);
    values = new Column(file, metadata);
    tags = new Column(file, metadata);
    directory = new Column(file, metadata);
  }

  /** The index of a predicate's part, or a negative number. */
  int findPart(int predicate) {
    return Arrays.binarySearch(predicates, predicate);
  }

  /** The index of a key, or -1. */
  int findKey(Part part, int key) {
    if (key < part.lowest || key > part.highest) {
      return -1;
    }
    int bucket = part.firstBucket + ((key - part.lowest) >>> part.shift);
    int index = keys.lowerBound(directory.get(bucket), directory.get(bucket + 1), key);
    return keys.get(index) == key ? index : -1;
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

  /** Among the rows of one triple, the tag for a graph number, or -1. */
  int findTag(int from, int to, int graph) {
    int row = tagged ? tags.lowerBound(from, to, graph << 1) : from;
    return row < to && tag(row) >>> 1 == graph ? tag(row) : -1;
  }

  /** Takes distinct rows in order. */
  static final class Writer {
    private final List<Part> parts = new ArrayList<>();
    private final boolean tagged;
    private final Column.Writer keys;
    private final Column.Writer starts;
    private final Column.Writer values;
    private final Column.Writer tags;
    private final Column.Writer directory;
    private int[] partKeys = new int[64];
    private int partKeyCount;
    private int lastPredicate;
    private int lastValue;
    private boolean repeatsTriples;

    Writer(StoredFile.Output output, boolean tagged) {
      this.tagged = tagged;
      keys = new Column.Writer(output);
      starts = new Column.Writer(output);
      values = new Column.Writer(output);
      tags = new Column.Writer(output);
      directory = new Column.Writer(output);
    }

    void add(int predicate, int key, int value, int tag) throws IOException {
      if (predicate != lastPredicate) {
        finishPart();
        lastPredicate = predicate;
      }
      if (partKeyCount == 0 || partKeys[partKeyCount - 1] != key) {
        if (partKeyCount == partKeys.length) {
          partKeys = Arrays.copyOf(partKeys, 2 * partKeyCount);
        }
        partKeys[partKeyCount++] = key;
        keys.add(key);
        starts.add(values.size());
      } else {
        repeatsTriples |= value == lastValue;
      }
      lastValue = value;
      values.add(value);
      if (tagged) {
        tags.add(tag);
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
                  .number(part.firstBucket)
                  .number(part.shift));
      metadata.bool(tagged);
      for (Column.Writer column : List.of(keys, starts, values, tags, directory)) {
        column.finish(metadata);
      }
    }

    private void finishPart() throws IOException {
      if (partKeyCount == 0) {
        return;
      }
      int lowest = partKeys[0];
      int highest = partKeys[partKeyCount - 1];
      int shift = 0;
      while ((highest - lowest) >>> shift > partKeyCount / KEYS_PER_BUCKET) {
        shift++;
      }
      int firstKey = keys.size() - partKeyCount;
      parts.add(
          new Part(lastPredicate, lowest, highest, firstKey, keys.size(), directory.size(), shift));
      int bucket = 0;
      for (int i = 0; i < partKeyCount; i++) {
        for (; bucket <= (partKeys[i] - lowest) >>> shift; bucket++) {
          directory.add(firstKey + i);
        }
      }
      directory.add(keys.size());
      partKeyCount = 0;
    }
  }
}
