package dev.hindsight.operators;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import java.util.Arrays;

/**
 * The {@link Region}s that a run has read, by their digests. A write that touches none of them, in
 * any store, leaves its answer as it is.
 */
public final class Footprint {

  private static final int MAX_REGIONS = 8192;

  private long[] regions = new long[16];
  private int size;
  private boolean tooLarge;
  private long asked;

  public void add(Region region) {
    add(region.digest());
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

  private void add(long region) {
    tooLarge |= size == MAX_REGIONS;
    if (!tooLarge) {
      if (size == regions.length) {
        regions = Arrays.copyOf(regions, 2 * size);
      }
      regions[size++] = region;
    }
  }
}
