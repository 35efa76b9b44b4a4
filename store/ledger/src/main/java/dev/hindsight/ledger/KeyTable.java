package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Idempotency keys as the ledger remembers them, oldest first: for each, two halves of a hash, the
 * version of its write, a fingerprint of the request and the mask of the write's stores, in eight
 * bytes each. A <i>bare</i> key lacks the mask, as in backups.
 */
public final class KeyTable {
  public static final int BARE_KEY_BYTES = 4 * Long.BYTES;
  public static final int KEY_BYTES = BARE_KEY_BYTES + Long.BYTES;

  /** Of an <i>expired</i> key, only the first eight bytes are left. */
  public static final int MOST_EXPIRED = 2_000_000;

  private static final int EXPIRED_PART_BYTES = 512 << 10;

  private KeyTable() {}

  /**
   * The newest of some expired keys, in parts of which each makes one entry of the ledger's log.
   */
  public static List<byte[]> expiredInParts(byte[] hashes) {
    return IntStream.iterate(
            Math.max(0, hashes.length - MOST_EXPIRED * Long.BYTES),
            from -> from < hashes.length,
            from -> from + EXPIRED_PART_BYTES)
        .mapToObj(
            from ->
                Arrays.copyOfRange(
                    hashes, from, Math.min(hashes.length, from + EXPIRED_PART_BYTES)))
        .toList();
  }

  /** Gives each of some bare keys a mask of stores. */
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

  /** The version of one key's write. */
  public static long versionOf(byte[] key) {
    return new Decoder(key, 2 * Long.BYTES, Long.BYTES).fixed();
  }

  /** The keys at some places, bare. Each has so many bytes now. */
  public static byte[] select(byte[] keys, int keyBytes, IntStream places) {
    Encoder out = new Encoder();
    places.forEach(key -> out.raw(keys, key * keyBytes, BARE_KEY_BYTES));
    return out.toBytes();
  }
}
