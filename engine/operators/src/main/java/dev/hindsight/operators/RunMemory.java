package dev.hindsight.operators;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.functions.Scope;
import dev.hindsight.operators.spill.ExternalSort;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The memory of a {@link Run}: what it holds, what it may hold, and when it spills or forgets. */
public abstract class RunMemory implements Scope {

  private static final int CHUNKS_PER_SPILL = 8;

  /** As read, as a term and as characters; and the result as it grows, and in those forms. */
  private static final int COPIES_OF_TEXT = 6;

  /** Just under a power of two, since a chunk's array doubles as it grows. */
  private static final long MAX_CHUNK_BYTES = 30 << 20;

  /** The share of its memory that a run spends on one table that only saves work. */
  private static final int OPTIONAL_TABLES = 8;

  private final long memoryLimitBytes;
  private final MemoryAccount.Holding memory;
  private final List<IdHolder> holders = new ArrayList<>(0);
  private long reservedBytes;

  /** What functions have needed for their longest text. */
  private long textBytes;

  RunMemory(long memoryLimitBytes, MemoryAccount account) {
    this.memoryLimitBytes = memoryLimitBytes;
    memory = account.open();
  }

  final MemoryAccount memoryAccount() {
    return memory.account();
  }

  /** What operators have reserved. */
  final long reservedBytes() {
    return reservedBytes;
  }

  /** What operators keep when the run forgets its terms. */
  abstract Stream<Lasting> lasting();

  /** Called every thousand rows or so: the time to stop, or to let other work run. */
  protected abstract void breathe();

  /** The memory that this run's terms take, or would take if none were on disk. */
  protected abstract long termBytes();

  protected abstract long termBytesOnDisk();

  /**
   * The last resort, for terms that cannot be forgotten because a join holds their ids. Says
   * whether it freed memory.
   */
  abstract boolean movesTextToDisk();

  /** What it holds beyond that and what operators reserve: buffers, and room for more terms. */
  protected abstract long overheadBytes();

  /** The failure for a run that is within its own limit, when the node's memory is spent. */
  protected HindsightException shortage() {
    return MemoryAccount.spent();
  }

  /** The memory past which sorts, groups and DISTINCT move to disk, in a run that has one. */
  protected long spillBytes() {
    return Long.MAX_VALUE;
  }

  /** The folder for what spills. */
  protected Path scratch() {
    throw new UnsupportedOperationException("this run cannot spill");
  }

  /** For a point where nothing holds an id but {@link IdHolder}s. */
  public void forgetTermsIfMany() {}

  /**
   * Like {@link #forgetTermsIfMany}, where forgetting seldom pays, so it waits until terms would
   * soon be a danger.
   */
  final void forgetTermsIfTooMany() {
    if (termBytes() > spillBytes() / 2) {
      forgetTermsIfMany();
    }
  }

  /**
   * Whether terms are worth forgetting. If so, every {@link IdHolder} has now given up its ids.
   *
   * @param usualBytes how much is worth it while no holder gathers rows
   */
  protected final boolean readyToForget(long usualBytes) {
    if (bytesHeld() <= usualBytes
        || (bytesHeld() <= spillBytes() && holders.stream().anyMatch(IdHolder::gathers))) {
      return false;
    }
    // Later ones are nearer the source, and may pass rows to earlier ones.
    List.copyOf(holders).reversed().forEach(IdHolder::giveUpIds);
    lasting().forEach(Lasting::giveUpIds);
    return true;
  }

  final boolean holding(IdHolder holder, BooleanSupplier work) {
    holders.add(holder);
    try {
      return work.getAsBoolean();
    } finally {
      holders.removeLast();
    }
  }

  /** Whether memory is short, and an operator that holds this much would help by spilling. */
  final boolean shouldSpill(long ownBytes) {
    return bytesHeld() > spillBytes() && ownBytes > spillBytes() / CHUNKS_PER_SPILL;
  }

  /** Whether there is room to keep, and to double, a table that only saves work. */
  final boolean mayKeep(long tableBytes) {
    return tableBytes <= Math.min(memoryLimitBytes, spillBytes()) / OPTIONAL_TABLES
        && bytesHeld() <= memoryLimitBytes / 2
        && hasRoomToGrow(tableBytes);
  }

  final ExternalSort externalSort() {
    return new ExternalSort(
        scratch(),
        Math.min(MAX_CHUNK_BYTES, spillBytes() / CHUNKS_PER_SPILL),
        memory.account(),
        this::breathe);
  }

  @Override
  public final void checkRoomFor(long bytes) {
    try {
      reserve(bytes);
    } finally {
      release(bytes);
    }
  }

  final long memoryLimitBytes() {
    return memoryLimitBytes;
  }

  /** Accounts for memory that an operator holds, and fails the run if it is too much. */
  public final void reserve(long bytes) {
    reservedBytes += bytes;
    if (fits() || (movesTextToDisk() && fits())) {
      return;
    }
    if (bytesInMemory() > memoryLimitBytes) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT,
          "the query needs more than its limit of " + (memoryLimitBytes >> 20) + " MiB of memory");
    }
    HindsightException refusal = memory.refusalOf(chargeableBytes());
    throw refusal.code() == ErrorCode.OVERLOADED ? shortage() : refusal;
  }

  /** Whether so much more would take it past its own limit. */
  final boolean passesLimit(long moreBytes) {
    return bytesInMemory() + moreBytes > memoryLimitBytes;
  }

  private boolean fits() {
    return bytesInMemory() <= memoryLimitBytes && tryCharging();
  }

  private long bytesInMemory() {
    return bytesHeld() - termBytesOnDisk();
  }

  /** Charges the node's account with what the run holds now, unless there is no room. */
  protected final boolean tryCharging() {
    return memory.tryResize(chargeableBytes());
  }

  private long chargeableBytes() {
    return bytesInMemory() + overheadBytes() + textBytes;
  }

  @Override
  public final void worksOn(long length) {
    if (COPIES_OF_TEXT * length > textBytes) {
      textBytes = COPIES_OF_TEXT * length;
      reserve(0);
    }
  }

  /** Whether it may replace arrays that it holds with new ones of this size. */
  final boolean hasRoomToGrow(long bytes) {
    return memory.account().canCopyInto(bytes);
  }

  /** For the end of the run, however it ends. */
  protected final void releaseMemory() {
    memory.close();
  }

  public final void release(long bytes) {
    // It may have gone already, with all that the run forgot.
    reservedBytes = Math.max(0, reservedBytes - bytes);
  }

  protected final long bytesHeld() {
    return reservedBytes + termBytes();
  }
}
