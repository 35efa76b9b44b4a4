package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.state.PackedMap.Packing;

/**
 * The idempotency keys whose writes are no longer known, as 64 bits of their hashes. That is enough
 * to refuse a repeat, though not to answer it. One new key in 10^13 is taken for one of them.
 */
final class ExpiredKeys {
  /** They take about 35 MB. */
  static final int MOST = KeyTable.MOST_EXPIRED;

  private final PackedMap<Long, Boolean> hashes =
      new PackedMap<>(Packing.NUMBER, new Packing<>(0, (_, _, _) -> {}, (_, _) -> true));

  final KeyHorizon horizon = new KeyHorizon();

  void add(long hash, long date) {
    if (date != KeyDates.NONE) {
      if (contains(hash)) {
        // It keeps its place in the queue, which is not known.
        horizon.raise(date);
      } else {
        horizon.queued(date, hashes.size() + 1);
      }
    }
    hashes.put(hash, true);
    if (hashes.size() > MOST) {
      hashes.removeOldest();
      horizon.forgotOne();
    }
  }

  /** Takes those of a backup, as far as they push out none of its own. */
  void takeOver(byte[] more) {
    for (Decoder in = new Decoder(more); in.remaining() >= Long.BYTES && hashes.size() < MOST; ) {
      add(in.fixed(), KeyDates.NONE);
    }
  }

  boolean isEmpty() {
    return hashes.isEmpty();
  }

  /** Oldest first. */
  Encoder addTo(Encoder out) {
    hashes.forEach((hash, _) -> out.fixed(hash));
    return out;
  }

  boolean contains(long hash) {
    return hashes.get(hash) != null;
  }

  /** With none it writes nothing, as at level 1. */
  void encode(Encoder out) {
    if (!hashes.isEmpty()) {
      addTo(out.number(hashes.size()));
    }
  }

  void decode(Decoder in) {
    for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
      add(in.fixed(), KeyDates.NONE);
    }
  }
}
