package dev.hindsight.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.state.PackedMap.Packing;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * What stands for an idempotency key: bits of a cryptographic hash, since clients choose their
 * keys, and {@linkplain KeyDates its date} if it has one.
 */
record KeyHash(long high, long low) {
  static final Packing<KeyHash> PACKING =
      new Packing<>(
          2,
          (hash, to, at) -> {
            to[at] = hash.high;
            to[at + 1] = hash.low;
          },
          (from, at) -> new KeyHash(from[at], from[at + 1]));

  /** As a ledger below level 3 records the key. */
  static KeyHash of(String key) {
    try {
      Decoder digest =
          new Decoder(
              MessageDigest.getInstance("SHA-256").digest(key.split(" ", 2)[0].getBytes(UTF_8)));
      return new KeyHash(digest.fixed(), digest.fixed());
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** As it is recorded from level 3, with its date or {@link KeyDates#NONE}. */
  KeyHash dated(long date) {
    return new KeyHash(high, KeyDates.secondHalf(low, date));
  }

  long date() {
    return KeyDates.ofSecondHalf(low);
  }

  boolean isHorizon() {
    return high == 0 && date() != KeyDates.NONE;
  }
}
