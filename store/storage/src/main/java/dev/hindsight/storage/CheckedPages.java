package dev.hindsight.storage;

import static dev.hindsight.storage.PageCache.PAGE_BITS;
import static dev.hindsight.storage.PageCache.PAGE_BYTES;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RandomFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a file on disk. Each one's checksum is taken while the whole file is checked, and a
 * page enters the cache only if it still has it.
 */
final class CheckedPages implements PagedFile.Source {
  private static final int CHUNK_BYTES = 64 * PAGE_BYTES;

  private final Path path;
  private final RandomFile source;
  private final long size;
  private final int[] checksums;
  private volatile @Nullable HindsightException damage;

  /** Takes over an open file that was found to have this checksum. */
  CheckedPages(Path path, RandomFile source, int checksum) throws IOException {
    this.path = path;
    this.source = source;
    size = source.size() - StoredFile.FOOTER_BYTES;
    checksums = new int[Math.toIntExact(Math.ceilDiv(size, PAGE_BYTES))];
    CRC32C whole = new CRC32C();
    ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
    for (long at = 0; at < size; at += CHUNK_BYTES) {
      StoredFile.read(path, source, at, chunk.clear().limit(length(at, CHUNK_BYTES)));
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
  public long load(PageCache cache, PageTable tickets, int page) {
    return cache.load(tickets, page, slot -> fill(page, slot));
  }

  private void fill(int page, ByteBuffer slot) {
    long at = (long) page << PAGE_BITS;
    HindsightException found;
    try {
      StoredFile.read(path, source, at, slot.limit(length(at, PAGE_BYTES)));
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
      source.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
