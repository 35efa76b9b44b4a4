package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * A key from a backup is counted apart from those of the cluster's own writes, since nothing says
 * which is newer. In a {@link KeyTable} and in a snapshot it has the complement of its version.
 */
public final class RestoredKeys {
  private RestoredKeys() {}

  /** The bare keys of a backup, as {@link Command.Remember} takes them. */
  public static byte[] ofBare(byte[] bare, long stores) {
    Encoder out = new Encoder();
    for (int at = 0; at < bare.length; at += KeyTable.BARE_KEY_BYTES) {
      out.raw(bare, at, 2 * Long.BYTES);
      out.fixed(~0L);
      out.raw(bare, at + 3 * Long.BYTES, Long.BYTES);
      out.fixed(stores);
    }
    return out.toBytes();
  }

  /**
   * The keys that come back with a salvaged store, bare.
   *
   * @param keys those of the store's own branch, {@linkplain SharedKeys#counted(byte[], long)
   *     counted}
   * @param store the store's mask in that branch
   * @param lastShared the last version that the branch shares with the running history. A later
   *     update that changed nothing is of no store, and its repeat might change this one
   */
  public static byte[] salvaged(byte[] keys, long store, Coverage export, long lastShared) {
    Encoder out = new Encoder();
    for (int at = 0; at < keys.length; at += KeyTable.KEY_BYTES) {
      Decoder in = new Decoder(keys, at + 2 * Long.BYTES, 3 * Long.BYTES);
      long version = in.fixed();
      long fingerprint = in.fixed();
      long stores = in.fixed();
      if (((stores & store) != 0 || (stores == 0 && version > lastShared))
          && version <= export.noneAfter()) {
        out.raw(keys, at, 2 * Long.BYTES);
        out.fixed(version).fixed(export.judge(version, fingerprint));
      }
    }
    return out.toBytes();
  }
}
