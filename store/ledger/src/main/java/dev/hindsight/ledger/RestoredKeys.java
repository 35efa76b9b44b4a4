package dev.hindsight.ledger;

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
}
