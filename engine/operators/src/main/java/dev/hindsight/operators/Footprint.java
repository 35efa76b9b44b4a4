package dev.hindsight.operators;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;

/**
 * What an answer depends on, as hashes of regions of the graph. A region is a predicate, or any,
 * with one subject, with one object, or with neither. A write that touches none of them, in any
 * store, leaves the answer as it is.
 */
public final class Footprint {
  /** In place of a term's hash, any term. */
  public static final long ANY = 0;

  private static final int MAX_REGIONS = 8192;

  private long[] regions = new long[16];
  private int size;
  private boolean tooLarge;
  private long asked;

  /** The narrowest region that holds all matches of a pattern. */
  public static long region(long subject, long predicate, long object) {
    long hash =
        (subject != ANY ? subject : Long.rotateLeft(object, 21)) * 0x9E3779B97F4A7C15L + predicate;
    return (hash ^ (hash >>> 31)) * 0xBF58476D1CE4E5B9L;
  }

  public void add(long subject, long predicate, long object) {
    add(region(subject, predicate, object));
  }

  /** Notes that a store's own replicas were asked. */
  public void ask(int store) {
    asked |= 1L << store;
  }

  /** The mask of the stores that were asked. */
  public long asked() {
    return asked;
  }

  /** Gives up: the answer may depend on anything. */
  public void overflow() {
    tooLarge = true;
  }

  public boolean isTooLarge() {
    return tooLarge;
  }

  /** The regions, each once. */
  public long[] regions() {
    Arrays.sort(regions, 0, size);
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (i == 0 || regions[i] != regions[i - 1]) {
        regions[kept++] = regions[i];
      }
    }
    size = kept;
    return Arrays.copyOf(regions, size);
  }

  public void write(Encoder out) {
    int count = tooLarge ? 0 : size;
    out.bool(tooLarge).number(count);
    for (int i = 0; i < count; i++) {
      out.fixed(regions[i]);
    }
  }

  /** Adds a footprint that was written. */
  public void read(Decoder in) {
    tooLarge |= in.bool();
    for (int left = in.count(); left > 0; left--) {
      add(in.fixed());
    }
  }

  public void add(long region) {
    tooLarge |= size == MAX_REGIONS;
    if (!tooLarge) {
      if (size == regions.length) {
        regions = Arrays.copyOf(regions, 2 * size);
      }
      regions[size++] = region;
    }
  }
}
