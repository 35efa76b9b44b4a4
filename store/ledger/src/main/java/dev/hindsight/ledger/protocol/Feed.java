package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest committed changes, from whoever told of them first: the Raft log, the leader, a parent
 * or a reader. A block goes once it is past both a count and an age, or to make room. Thread-safe.
 */
public final class Feed {
  /** So many are kept whatever their age. */
  static final int LEAST_CHANGES = 16_384;

  private static final long REPLAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MESSAGE_BYTES = 24 << 20;

  /** A minute of 25,000 small writes a second, if the heap can spare that. */
  private static final long REPLAY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, MESSAGE_BYTES, 256 << 20);

  private static final int BLOCK_OVERHEAD_BYTES = 160;

  /** {@code bytesBefore} counts all the blocks that were ever added before it. */
  private record Kept(Block block, long bytesBefore, long addedNanos) {}

  private final NavigableMap<Long, Kept> byEnd = new TreeMap<>();
  private final long keptNanos;
  private final long mostBytes;
  private final LongSupplier clock;

  /** For the one thread that executes. */
  private final List<Change> unsealed = new ArrayList<>();

  private long unsealedEnd;
  private long addedBytes;
  private volatile long end;
  private volatile long known;

  Feed(long keptNanos, long mostBytes, LongSupplier clock) {
    this.keptNanos = keptNanos;
    this.mostBytes = mostBytes;
    this.clock = clock;
  }

  /** A member's or a relay's, from which a gateway that was paused replays what it missed. */
  public static Feed forReplay() {
    return new Feed(REPLAY_NANOS, REPLAY_BYTES, Time::nanos);
  }

  /** Any other reader's, from which it tells a member that is a little behind. */
  public static Feed forWriteBack() {
    return new Feed(0, MESSAGE_BYTES, Time::nanos);
  }

  /** Takes the change that led to a version. Nobody sees it until {@link #seal}. */
  public void executed(long version, Change change) {
    if (version != unsealedEnd + 1) {
      seal();
    }
    unsealed.add(change);
    unsealedEnd = version;
  }

  /** Makes a block of what has been executed, unless another member's has come first. */
  public void seal() {
    if (!unsealed.isEmpty() && unsealedEnd > end) {
      learn(
          new CommitBatch(unsealedEnd, List.of(Block.of(unsealedEnd - unsealed.size(), unsealed))));
    }
    unsealed.clear();
  }

  public void learn(CommitBatch batch) {
    if (batch.known() > known || !batch.blocks().isEmpty()) {
      add(batch);
    }
  }

  private synchronized void add(CommitBatch batch) {
    long nowNanos = clock.getAsLong();
    for (Block block : batch.blocks()) {
      if (block.continues(end)) {
        byEnd.put(block.end(), new Kept(block, addedBytes, nowNanos));
        addedBytes += block.bytes().length;
        end = block.end();
      }
    }
    known = Math.max(known, Math.max(batch.known(), end));
    while (byEnd.size() > 1 && isSpare(byEnd.firstEntry().getValue(), nowNanos)) {
      byEnd.pollFirstEntry();
    }
  }

  private boolean isSpare(Kept oldest, long nowNanos) {
    return addedBytes - oldest.bytesBefore + (long) BLOCK_OVERHEAD_BYTES * byEnd.size() > mostBytes
        || (end - oldest.block.end() >= LEAST_CHANGES && nowNanos - oldest.addedNanos >= keptNanos);
  }

  public long known() {
    return known;
  }

  /** Goes on from a version that was reached without its changes. For the thread that executes. */
  public void skipTo(long version) {
    if (version > end && (unsealed.isEmpty() || version > unsealedEnd)) {
      restartAt(version);
    }
  }

  private synchronized void restartAt(long version) {
    if (version > end) {
      byEnd.clear();
      end = version;
      known = Math.max(known, version);
    }
  }

  /** Whether the change after a version has come and gone, or was skipped. */
  synchronized boolean hasLost(long version) {
    return version < end && next(version) == null;
  }

  private @Nullable Kept next(long version) {
    Map.Entry<Long, Kept> next = byEnd.higherEntry(version);
    return next != null && next.getValue().block.continues(version) ? next.getValue() : null;
  }

  /** The size of the blocks that lead from one version towards another, or 0 if there are none. */
  synchronized long bytesBetween(long version, long through) {
    Kept first = next(version);
    Map.Entry<Long, Kept> last = byEnd.floorEntry(through);
    return first == null || last == null || last.getKey() <= version
        ? 0
        : last.getValue().bytesBefore + last.getValue().block.bytes().length - first.bytesBefore;
  }

  /** As much of what follows a version as one message takes. Nothing, if the first is gone. */
  public CommitBatch after(long version) {
    return between(version, Long.MAX_VALUE, MESSAGE_BYTES);
  }

  /**
   * What follows one version, up to a version, which is then the highest known. It stops once it
   * has enough.
   */
  synchronized CommitBatch between(long version, long through, long enoughBytes) {
    List<Block> blocks = new ArrayList<>();
    long bytes = 0;
    for (Kept kept = next(version);
        kept != null && kept.block.end() <= through && bytes < enoughBytes;
        kept = next(kept.block.end())) {
      blocks.add(kept.block);
      bytes += kept.block.bytes().length;
    }
    return new CommitBatch(Math.min(known, through), blocks);
  }
}
