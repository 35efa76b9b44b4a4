package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Idempotency keys as the ledger remembers them, oldest first: for each, two halves of a hash, the
 * version of its write, a fingerprint of the request and the mask of the write's stores, in eight
 * bytes each. A <i>bare</i> key lacks the mask, as in backups and in formats before 5.
 *
 * @param through it has the keys up to here
 * @param all false if it only adds to those that were asked after
 */
public record KeyTable(Mark through, boolean all, byte[] keys) {
  public static final int BARE_KEY_BYTES = 4 * Long.BYTES;
  public static final int KEY_BYTES = BARE_KEY_BYTES + Long.BYTES;
  public static final KeyTable NONE = new KeyTable(Mark.NONE, true, new byte[0]);

  public Encoder encode(Encoder out) {
    return through.encode(out).bool(all).bytes(keys);
  }

  public static KeyTable decode(Decoder in) {
    return new KeyTable(Mark.decode(in), in.bool(), in.bytes());
  }

  /** The keys of the writes up to a version. */
  public byte[] upTo(long version) {
    Encoder out = new Encoder();
    for (int at = 0; at < keys.length; at += KEY_BYTES) {
      if (version(at / KEY_BYTES) <= version) {
        out.raw(keys, at, KEY_BYTES);
      }
    }
    return out.toBytes();
  }

  /**
   * Its keys, after those of another table whose writes changed no store, or one of the waived
   * ones. Any other key of that table may be of a write that was dropped.
   */
  public byte[] withUndroppedOf(KeyTable other, long waived) {
    Set<ByteBuffer> own =
        IntStream.range(0, keys.length / KEY_BYTES)
            .mapToObj(this::name)
            .collect(Collectors.toSet());
    long[] stores = storesOf(other.keys);
    Encoder out = new Encoder();
    IntStream.range(0, stores.length)
        .filter(key -> stores[key] == 0 || (stores[key] & waived) != 0)
        .filter(key -> !own.contains(other.name(key)))
        .forEach(key -> out.raw(other.keys, key * KEY_BYTES, KEY_BYTES));
    out.raw(keys, 0, keys.length);
    return out.toBytes();
  }

  /** Without the keys whose writes' stores and version pass a test. */
  public KeyTable without(BiPredicate<Long, Long> dropped) {
    long[] stores = storesOf(keys);
    Encoder out = new Encoder();
    IntStream.range(0, stores.length)
        .filter(key -> !dropped.test(stores[key], version(key)))
        .forEach(key -> out.raw(keys, key * KEY_BYTES, KEY_BYTES));
    return new KeyTable(through, all, out.toBytes());
  }

  private long version(int key) {
    return new Decoder(keys, key * KEY_BYTES + 2 * Long.BYTES, Long.BYTES).fixed();
  }

  private ByteBuffer name(int key) {
    return ByteBuffer.wrap(keys, key * KEY_BYTES, 2 * Long.BYTES);
  }

  public static byte[] ofBare(byte[] bare, long stores) {
    Encoder out = new Encoder();
    for (int at = 0; at < bare.length; at += BARE_KEY_BYTES) {
      out.raw(bare, at, BARE_KEY_BYTES);
      out.fixed(stores);
    }
    return out.toBytes();
  }

  /** The masks of some keys' stores, in order. */
  public static long[] storesOf(byte[] keys) {
    return IntStream.range(0, keys.length / KEY_BYTES)
        .mapToLong(key -> new Decoder(keys, key * KEY_BYTES + BARE_KEY_BYTES, Long.BYTES).fixed())
        .toArray();
  }

  /** The keys at some places, bare. Each has so many bytes now. */
  public static byte[] select(byte[] keys, int keyBytes, IntStream places) {
    Encoder out = new Encoder();
    places.forEach(key -> out.raw(keys, key * keyBytes, BARE_KEY_BYTES));
    return out.toBytes();
  }
}
