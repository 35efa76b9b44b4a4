package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one partition that are asked for again and again, and are dear to put together.
 * Each is kept up with the partition, until it has not been read for a while.
 */
final class StandingRanges {
  private static final int MOST = 128;
  private static final long DEAR_NANOS = 50_000;
  private static final long UNUSED_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Puts a range together. Only {@code lasting} subgroups can have rows taken away. */
  interface Merger {
    Subgroups merge(Range range, boolean lasting);
  }

  /** With no subgroups, a range that has been asked for once. */
  private record Standing(Range range, @Nullable Subgroups subgroups, long readAtNanos) {}

  /** By their bounds, the least lately read first. */
  private final LinkedHashMap<List<Term>, Standing> byBounds = new LinkedHashMap<>(2);

  private long bytes;

  Subgroups get(List<Term> bounds, Supplier<Range> made, Merger merger) {
    long now = Time.nanos();
    Standing known = byBounds.get(bounds);
    Range range = known == null ? made.get() : known.range;
    long start = Fiber.computingNanos();
    Subgroups subgroups =
        known != null && known.subgroups != null
            ? known.subgroups
            : merger.merge(range, known != null);
    if (known != null || (range.hasScale() && Fiber.computingNanos() - start > DEAR_NANOS)) {
      Standing read = new Standing(range, known == null ? null : subgroups, now);
      bytes += bytesOf(read) - (known == null ? 0 : bytesOf(known));
      byBounds.putLast(bounds, read);
    }
    while (byBounds.size() > MOST
        || (!byBounds.isEmpty()
            && now - byBounds.firstEntry().getValue().readAtNanos > UNUSED_NANOS)) {
      bytes -= bytesOf(byBounds.pollFirstEntry().getValue());
    }
    return subgroups;
  }

  /** See {@link Subgroups#add}. The row has this value of the dimension. */
  void add(int value, int[] ids, long[] counts) {
    for (Standing standing : byBounds.values()) {
      if (standing.subgroups != null && standing.range.holds(value)) {
        bytes -= standing.subgroups.bytes();
        standing.subgroups.add(ids, counts);
        bytes += standing.subgroups.bytes();
      }
    }
  }

  long bytes() {
    return bytes;
  }

  private static long bytesOf(Standing standing) {
    return 2000 + (standing.subgroups == null ? 0 : standing.subgroups.bytes());
  }
}
