package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Idempotency keys as the ledger remembers them, oldest first: for each, two halves of a hash, the
 * version of its write and a fingerprint of the request, in eight bytes each.
 *
 * @param through it has the keys up to here
 * @param all false if it only adds to those that were asked after
 */
public record KeyTable(Mark through, boolean all, byte[] keys) {
  public static final int KEY_BYTES = 4 * Long.BYTES;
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
      if (new Decoder(keys, at + 2 * Long.BYTES, Long.BYTES).fixed() <= version) {
        out.raw(keys, at, KEY_BYTES);
      }
    }
    return out.toBytes();
  }
}
