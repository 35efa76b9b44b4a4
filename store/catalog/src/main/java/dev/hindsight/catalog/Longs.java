package dev.hindsight.catalog;

import java.util.Arrays;

/**
 * An immutable row of numbers, zero until set. Setting one copies a chunk, and a pointer for each
 * chunk.
 */
final class Longs {
  static final Longs ZEROS = new Longs(new long[0][]);

  private static final int CHUNK = 64;

  private final long[][] chunks;

  private Longs(long[][] chunks) {
    this.chunks = chunks;
  }

  long get(int index) {
    return index / CHUNK < chunks.length ? chunks[index / CHUNK][index % CHUNK] : 0;
  }

  Longs with(int index, long value) {
    int at = index / CHUNK;
    long[][] copy = Arrays.copyOf(chunks, Math.max(chunks.length, at + 1));
    for (int added = chunks.length; added < copy.length; added++) {
      copy[added] = new long[CHUNK];
    }
    copy[at] = copy[at].clone();
    copy[at][index % CHUNK] = value;
    return new Longs(copy);
  }
}
