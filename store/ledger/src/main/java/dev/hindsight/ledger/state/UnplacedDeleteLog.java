package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.UnplacedDeletes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The {@link UnplacedDeletes} of the latest writes that had any, in bounded memory. */
final class UnplacedDeleteLog {
  private static final long MOST_BYTES = 8 << 20;

  private final NavigableMap<Long, UnplacedDeletes> byVersion = new TreeMap<>();
  private long bytes;

  /** The last version that has been dropped, or 0. */
  private long floor;

  void add(long version, UnplacedDeletes deletes) {
    if (!deletes.isEmpty()) {
      byVersion.put(version, deletes);
      bytes += deletes.bytes();
      dropWhile(_ -> bytes > MOST_BYTES);
    }
  }

  /** Drops the oldest version for as long as it passes a test. */
  void dropWhile(LongPredicate unwanted) {
    while (!byVersion.isEmpty() && unwanted.test(byVersion.firstKey())) {
      floor = byVersion.firstKey();
      bytes -= requireNonNull(byVersion.remove(floor)).bytes();
    }
  }

  UnplacedDeletes.Recalled between(int store, long after, long through) {
    List<UnplacedDeletes> found = new ArrayList<>();
    long lastUnknown = floor > after ? Math.min(floor, through) : 0;
    for (Map.Entry<Long, UnplacedDeletes> write :
        byVersion.subMap(after, false, through, true).entrySet()) {
      if ((write.getValue().stores() >>> store & 1) != 0) {
        found.add(write.getValue());
        lastUnknown = write.getValue().isComplete() ? lastUnknown : write.getKey();
      }
    }
    return new UnplacedDeletes.Recalled(found, lastUnknown);
  }

  /** So it is below {@link UnplacedDeletes#LEVEL}, whose snapshots must not have it. */
  boolean isUnused() {
    return byVersion.isEmpty() && floor == 0;
  }

  void encode(Encoder out) {
    out.number(floor)
        .list(
            byVersion.entrySet(),
            (_, write) -> write.getValue().encode(out.number(write.getKey())));
  }

  void decode(Decoder in) {
    floor = in.number();
    for (int left = in.count(); left > 0; left--) {
      add(in.number(), UnplacedDeletes.decode(in));
    }
  }
}
