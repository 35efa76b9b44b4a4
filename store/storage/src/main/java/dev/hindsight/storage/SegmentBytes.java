package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A segment's file without its checksum. Every byte that it gives has been checked since it left
 * the disk: a read that meets damage fails as {@code CORRUPT}. For any thread.
 */
sealed interface SegmentBytes permits CopiedFile, PagedFile {
  long size();

  /** Eight bytes, little-endian. */
  long getLong(long at);

  void copy(long at, byte[] into, int offset, int length);

  /**
   * Like {@link #copy}, but quicker for a few bytes. It may copy up to {@link Slice#SLACK} more.
   */
  default void copyWords(long at, byte[] into, int offset, int length) {
    copy(at, into, offset, length);
  }

  /** Says that a stretch will soon be read, so that it can be on its way. It does not block. */
  default void willRead(long from, long to) {}

  /** Whether so much is on its way that readers should not ask far ahead. */
  default boolean isCrowded() {
    return false;
  }

  /** What a read has found, if one has failed. */
  @Nullable HindsightException damage();

  /** Says that it will soon be closed, so that what replaces it may take its share of memory. */
  default void retire() {}

  /** Only once nothing reads any more. It may block. */
  void close();
}
