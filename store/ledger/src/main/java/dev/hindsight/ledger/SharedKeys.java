package dev.hindsight.ledger;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * The key of a write to several stores says in a backup how many those were, since each may be
 * restored alone. Its fingerprint then has that number in its upper half, and keeps the lower.
 */
public final class SharedKeys {
  /** In the place of that number: a store may have lost any part of the write. */
  public static final int DOUBTFUL = Long.SIZE + 1;

  /** In the place of that number: it has stores which the backup's token could not read. */
  public static final int PARTLY_HIDDEN = DOUBTFUL + 1;

  /** In the place of the lower half: it fits any request with the key. */
  private static final int WITHHELD = 0;

  private static final int FINGERPRINT_AT = 3 * Long.BYTES;

  private SharedKeys() {}

  /**
   * The keys of a {@link KeyTable}, where each that names no store names all of these. Earlier
   * releases did not record the stores, so it may be of any.
   */
  public static byte[] spread(byte[] keys, long live) {
    long[] stores = KeyTable.storesOf(keys);
    Encoder out = new Encoder();
    for (int key = 0; key < stores.length; key++) {
      out.raw(keys, key * KeyTable.KEY_BYTES, KeyTable.BARE_KEY_BYTES);
      out.fixed(stores[key] == 0 ? live : stores[key]);
    }
    return out.toBytes();
  }

  /** The keys of a {@link KeyTable} as a backup has them, given the mask of the live stores. */
  public static byte[] counted(byte[] keys, long live) {
    return counted(keys, live, ReadSet.ALL_STORES);
  }

  /**
   * The same for a reader of some stores. A request's text may tell of any store, so only a reader
   * of all gets fingerprints, against which guesses at that text could be tested.
   */
  public static byte[] counted(byte[] keys, long live, long visible) {
    Encoder out = new Encoder();
    for (int at = 0; at < keys.length; at += KeyTable.KEY_BYTES) {
      Decoder in = new Decoder(keys, at + FINGERPRINT_AT, 2 * Long.BYTES);
      long fingerprint = in.fixed();
      long stores = in.fixed();
      out.raw(keys, at, FINGERPRINT_AT);
      long full = counted(fingerprint, stores & live);
      out.fixed(visible == ReadSet.ALL_STORES ? full : withheld(full, stores & live & visible));
      out.fixed(stores);
    }
    return out.toBytes();
  }

  private static long withheld(long fingerprint, long visibleStores) {
    int count = storesIn(fingerprint);
    return withCount(
        WITHHELD,
        count == DOUBTFUL || count <= Long.bitCount(visibleStores) ? count : PARTLY_HIDDEN);
  }

  /** A fingerprint with the number of these stores, if they are several and it has none yet. */
  public static long counted(long fingerprint, long stores) {
    int count = Long.bitCount(stores);
    return count > 1 && storesIn(fingerprint) == 0 ? withCount(fingerprint, count) : fingerprint;
  }

  /**
   * The fingerprint of a key of these stores, once one of them has lost its write. With no store
   * left, it would otherwise pass for one that a whole cluster's restore has brought.
   */
  public static long afterLoss(long fingerprint, long stores, long lost) {
    return stores == lost ? withCount(fingerprint, DOUBTFUL) : counted(fingerprint, stores);
  }

  /** The same for a whole bare key. */
  public static byte[] afterLoss(byte[] bare, long stores, long lost) {
    return new Encoder()
        .raw(bare, 0, FINGERPRINT_AT)
        .fixed(afterLoss(new Decoder(bare, FINGERPRINT_AT, Long.BYTES).fixed(), stores, lost))
        .toBytes();
  }

  public static long withCount(long fingerprint, int count) {
    return (long) count << Integer.SIZE | Integer.toUnsignedLong((int) fingerprint);
  }

  /** How many stores a restored key's write had, or 0 if the key is not of this request. */
  public static int storesOf(long restored, long request) {
    if ((int) restored == WITHHELD) {
      return Math.max(1, storesIn(restored));
    }
    return (int) restored == (int) request ? storesIn(restored) : 0;
  }

  private static int storesIn(long fingerprint) {
    long upper = fingerprint >>> Integer.SIZE;
    return upper <= PARTLY_HIDDEN ? (int) upper : 0;
  }
}
