package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * The changes that a member executed in one go. They are compressed once, and from then on kept and
 * passed on as these bytes. Members may cut blocks differently, so two can overlap.
 *
 * @param base the version just before the first change
 * @param plainBytes the length of the changes once inflated, or 0 if they are not compressed
 */
public record Block(long base, int count, int plainBytes, byte[] bytes) {
  /** A smaller block fits in one packet, and has few repeats. */
  private static final int LEAST_COMPRESSED_BYTES = 1_400;

  public static Block of(long base, List<? extends Change> changes) {
    Encoder plain = new Encoder(512 * Math.min(changes.size(), 1_024));
    changes.forEach(change -> Change.encode(plain, change));
    if (plain.size() >= LEAST_COMPRESSED_BYTES) {
      try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
        deflater.setInput(plain.array(), 0, plain.size());
        deflater.finish();
        byte[] packed = new byte[plain.size()];
        int length = deflater.deflate(packed);
        if (deflater.finished()) {
          return new Block(base, changes.size(), plain.size(), Arrays.copyOf(packed, length));
        }
      }
    }
    return new Block(base, changes.size(), 0, plain.toBytes());
  }

  /** The version of its last change. */
  public long end() {
    return base + count;
  }

  /** Whether it has the change after a version. */
  public boolean continues(long version) {
    return base <= version && version < end();
  }

  /** The changes after a version that it {@link #continues}. */
  public List<Change> after(long version) {
    Decoder in = new Decoder(plainBytes == 0 ? bytes : inflate());
    List<Change> changes = new ArrayList<>(count);
    for (int left = count; left > 0; left--) {
      changes.add(Change.decode(in));
    }
    return changes.subList((int) (version - base), count);
  }

  private byte[] inflate() {
    try (Inflater inflater = new Inflater(true)) {
      byte[] plain = new byte[plainBytes];
      inflater.setInput(bytes);
      if (inflater.inflate(plain) != plainBytes) {
        throw Decoder.malformed("a block of the feed ends early");
      }
      return plain;
    } catch (DataFormatException damaged) {
      throw Decoder.malformed("a block of the feed: " + damaged.getMessage());
    }
  }

  Encoder encode(Encoder out) {
    return out.number(base).number(count).number(plainBytes).bytes(bytes);
  }

  static Block decode(Decoder in) {
    return new Block(in.number(), in.natural(), in.natural(), in.bytes());
  }
}
