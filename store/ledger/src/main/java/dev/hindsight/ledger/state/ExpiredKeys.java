package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.state.PackedMap.Packing;

/**
 * The idempotency keys whose writes are no longer known, as 64 bits of their hashes. That is enough
 * to refuse a repeat, though not to answer it. One new key in 10^13 is taken for one of them.
 */
final class ExpiredKeys {
  /** They take about 35 MB. */
  static final int MOST = 2_000_000;

  private final PackedMap<Long, Boolean> hashes =
      new PackedMap<>(Packing.NUMBER, new Packing<>(0, (_, _, _) -> {}, (_, _) -> true));

  void add(long hash) {
    hashes.put(hash, true);
    if (hashes.size() > MOST) {
      hashes.removeOldest();
    }
  }

  boolean contains(long hash) {
    return hashes.get(hash) != null;
  }

  /** With none it writes nothing, as at level 1. */
  void encode(Encoder out) {
    if (!hashes.isEmpty()) {
      out.number(hashes.size());
      hashes.forEach((hash, _) -> out.fixed(hash));
    }
  }

  void decode(Decoder in) {
    for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
      add(in.fixed());
    }
  }
}
