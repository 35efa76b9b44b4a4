package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.ledger.SharedKeys;
import dev.hindsight.ledger.state.PackedMap.Packing;
import java.util.function.BiConsumer;

/**
 * The write that has used an idempotency key.
 *
 * @param fingerprint of its request. See {@link SharedKeys} for what else it can say
 * @param stores the mask of those that hold it
 * @param marked the version, or its complement for one of the {@link RestoredKeys}
 */
record KeyUse(long marked, long fingerprint, long stores) {
  static final Packing<KeyUse> PACKING =
      new Packing<>(
          3,
          (use, to, at) -> {
            to[at] = use.marked;
            to[at + 1] = use.fingerprint;
            to[at + 2] = use.stores;
          },
          (from, at) -> new KeyUse(from[at], from[at + 1], from[at + 2]));

  long version() {
    return Math.max(marked, ~marked);
  }

  KeyUse with(long otherFingerprint) {
    return new KeyUse(marked, otherFingerprint, stores);
  }

  KeyUse without(long store, long live) {
    return new KeyUse(
        marked, SharedKeys.afterLoss(fingerprint, stores & live, store), stores & ~store);
  }

  KeyUse and(long more) {
    return new KeyUse(marked, fingerprint, stores | more);
  }

  /** What to answer a request that has the same key, and the fingerprint {@code repeat}. */
  Outcome answerTo(long repeat) {
    if (fingerprint == repeat) {
      return new Outcome.Duplicate(version());
    }
    int written = SharedKeys.storesOf(fingerprint, repeat);
    if (written == 0) {
      return Outcome.Refused.invalid("this Idempotency-Key was used for another request");
    }
    if (written == SharedKeys.DOUBTFUL) {
      return Outcome.Refused.invalid(
          "the write with this Idempotency-Key was applied, but its store has since lost data or been taken back;"
              + " look at what is left of it, and send the rest with a new key");
    }
    if (written == SharedKeys.PARTLY_HIDDEN) {
      return Outcome.Refused.invalid(
          "the write with this Idempotency-Key was restored from a backup whose token could not read"
              + " all its stores; look at what is there, and send the rest with a new key");
    }
    // Only the restore of a whole cluster gives a key no stores.
    return stores == 0 || Long.bitCount(stores) >= written
        ? new Outcome.Duplicate(version())
        : Outcome.Refused.invalid(
            ("the write with this Idempotency-Key may have changed %d stores, and was restored in only %d;"
                    + " restore or salvage the others with it, or send their part with a"
                    + " new key")
                .formatted(written, Long.bitCount(stores)));
  }

  /** Writes a row of a {@link KeyTable}. */
  static void addToTable(Encoder out, KeyHash key, KeyUse use) {
    out.fixed(key.high()).fixed(key.low()).fixed(use.version());
    out.fixed(use.fingerprint).fixed(use.stores);
  }

  /** Reads the rows of a {@link KeyTable}. */
  static void forEachIn(byte[] table, BiConsumer<KeyHash, KeyUse> action) {
    Decoder in = new Decoder(table);
    for (int left = table.length / KeyTable.KEY_BYTES; left > 0; left--) {
      action.accept(
          new KeyHash(in.fixed(), in.fixed()), new KeyUse(in.fixed(), in.fixed(), in.fixed()));
    }
  }
}
