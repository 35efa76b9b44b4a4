package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.NO_TICKET;
import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that is read through a {@link PageCache}. Each page's checksum is taken while the whole
 * file is checked, and a page enters the cache only if it still has it. For any thread.
 */
final class PagedFile implements SegmentBytes {
  private static final int PAGE_MASK = PAGE_BYTES - 1;
  private static final int CHUNK_BYTES = 64 * PAGE_BYTES;

  /** A constant, so that the compiler drops its checks. Tickets only ever lead into the cache. */
  private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final Path path;
  private final FileChannel channel;
  private final PageCache cache;
  private final long address;
  private final long size;
  private final int[] checksums;
  private final long[] tickets;
  private volatile @Nullable HindsightException damage;

  /** Takes over the open channel of a file that was found to have this checksum. */
  PagedFile(Path path, FileChannel channel, int checksum, PageCache cache) throws IOException {
    this.path = path;
    this.channel = channel;
    this.cache = cache;
    address = cache.memory.address();
    size = channel.size() - StoredFile.FOOTER_BYTES;
    checksums = new int[Math.toIntExact(Math.ceilDiv(size, PAGE_BYTES))];
    tickets = new long[checksums.length];
    CRC32C whole = new CRC32C();
    ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
    for (long at = 0; at < size; at += CHUNK_BYTES) {
      StoredFile.read(path, channel, at, chunk.clear().limit(length(at, CHUNK_BYTES)));
      for (int start = 0; start < chunk.limit(); start += PAGE_BYTES) {
        checksums[(int) ((at + start) >>> PAGE_BITS)] =
            Checksums.of(chunk.slice(start, length(at + start, PAGE_BYTES)));
      }
      whole.update(chunk);
    }
    StoredFile.requireChecksum(path, whole, checksum);
  }

  private int length(long at, int most) {
    return (int) Math.min(most, size - at);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public long getLong(long at) {
    int page = (int) (at >>> PAGE_BITS);
    int offset = (int) at & PAGE_MASK;
    long ticket = PageCache.ticket(tickets, page);
    if (ticket != NO_TICKET && offset <= PAGE_BYTES - Long.BYTES) {
      long value = ALL_MEMORY.get(StoredFile.LONG, address + PageCache.start(ticket) + offset);
      if (stillHolds(page, ticket)) {
        return value;
      }
    }
    return getLongSlowly(at);
  }

  private long getLongSlowly(long at) {
    byte[] bytes = new byte[Long.BYTES];
    copy(at, bytes, 0, Long.BYTES);
    return MemorySegment.ofArray(bytes).get(StoredFile.LONG, 0);
  }

  @Override
  public void copy(long at, byte[] into, int offset, int length) {
    Objects.checkFromIndexSize(at, length, size);
    for (int done = 0; done < length; ) {
      int page = (int) ((at + done) >>> PAGE_BITS);
      int start = (int) (at + done) & PAGE_MASK;
      int count = Math.min(length - done, PAGE_BYTES - start);
      long ticket = PageCache.ticket(tickets, page);
      if (ticket == NO_TICKET) {
        ticket = cache.load(tickets, page, slot -> fill(page, slot));
      }
      long from = address + PageCache.start(ticket) + start;
      MemorySegment.copy(ALL_MEMORY, ValueLayout.JAVA_BYTE, from, into, offset + done, count);
      done += stillHolds(page, ticket) ? count : 0;
    }
  }

  private boolean stillHolds(int page, long ticket) {
    VarHandle.acquireFence();
    return PageCache.ticket(tickets, page) == ticket;
  }

  private void fill(int page, ByteBuffer slot) {
    long at = (long) page << PAGE_BITS;
    HindsightException found;
    try {
      StoredFile.read(path, channel, at, slot.limit(length(at, PAGE_BYTES)));
      if (Checksums.of(slot) == checksums[page]) {
        return;
      }
      found = StoredFile.damaged(path, "the page at byte " + at + " has changed");
    } catch (IOException failure) {
      found = StoredFile.damaged(path, failure.toString());
    } catch (HindsightException cutShort) {
      found = cutShort;
    }
    damage = found;
    throw found;
  }

  @Override
  public @Nullable HindsightException damage() {
    return damage;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
