package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * One replica of one shard, in a folder of its own. One thread at a time applies changes; any
 * thread may call the rest. Only {@link #view} and the getters are fit for an event loop. There is
 * no log: after a restart the caller applies again what lies above {@link #durableVersion}.
 *
 * <p>After damage or a failed background write, {@link #failure} completes and calls throw it.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class ShardStore implements AutoCloseable {
  /**
   * Opens a store and checks every checksum. A missing or empty folder becomes an empty store at
   * version 0. Damage fails as {@code CORRUPT}, a format that is too new as {@code UNSUPPORTED}.
   */
  public static ShardStore open(Path directory) {
    throw new UnsupportedOperationException();
  }

  /** Syncs, checks and opens a folder that holds a copy of a {@link Checkpoint}'s files. */
  public static ShardStore install(Path directory, byte[] manifest) {
    throw new UnsupportedOperationException();
  }

  /**
   * Applies a change atomically, at a version above {@link #appliedVersion}. Segment files are
   * checked and hard-linked, so they must be on the store's file system; the caller keeps its own
   * names for them, and may remove those at any time.
   */
  public void apply(long version, Change change) {
    throw new UnsupportedOperationException();
  }

  public long appliedVersion() {
    throw new UnsupportedOperationException();
  }

  /** The version that a restart would find. It also rises by itself, as the delta fills. */
  public long durableVersion() {
    throw new UnsupportedOperationException();
  }

  /** Waits until all that was applied is durable, and returns the durable version. */
  public long flush() {
    throw new UnsupportedOperationException();
  }

  /**
   * The state after all changes at or below a version, which the caller knows to be applied. The
   * version may be above {@link #appliedVersion}. One that is too old fails as {@code
   * VERSION_GONE}.
   */
  public ShardView view(long version) {
    throw new UnsupportedOperationException();
  }

  /** Flushes, and pins the durable state. */
  public Checkpoint checkpoint() {
    throw new UnsupportedOperationException();
  }

  /** Checks every durable file in full. Damage fails as {@code CORRUPT}. */
  public void verify() {
    throw new UnsupportedOperationException();
  }

  /**
   * Like {@link #verify}, for files that were touched or have not been checked for ten minutes. It
   * mostly costs one stat a file, so call it every second or so.
   */
  public void scrub() {
    throw new UnsupportedOperationException();
  }

  /**
   * Durably drops the subjects whose upper 32 hash bits lie outside {@code [from, to)}, by
   * rewriting the shard. For the applying thread.
   */
  public void keepSubjects(long from, long to) {
    throw new UnsupportedOperationException();
  }

  /** Completes with the cause once this store is out of service. */
  public CompletableFuture<HindsightException> failure() {
    throw new UnsupportedOperationException();
  }

  public long diskBytes() {
    throw new UnsupportedOperationException();
  }

  /** Stops background work without flushing. Open views stay readable. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
