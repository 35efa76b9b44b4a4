package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.NativeMemory;
import dev.hindsight.core.RandomFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedFileTest {
  private static final int SLOTS = 1100;

  @TempDir Path scratch;

  @Test
  void readersSeeTheFileWhileOthersEvictItsPagesAndShrinkTheCache() throws IOException {
    byte[] bytes = new byte[1500 * PageCache.PAGE_BYTES + 77];
    new Random(1).nextBytes(bytes);
    Path path = Files.write(scratch.resolve("file"), bytes);
    int size = bytes.length - StoredFile.FOOTER_BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, size);
    PageCache cache =
        new PageCache(
            NativeMemory.allocate((long) SLOTS * PageCache.PAGE_BYTES, Arena.ofAuto()), _ -> true);
    PagedFile file =
        new PagedFile(
            new CheckedPages(path, RandomFile.toRead(path), (int) checksum.getValue()), cache);

    IntStream.range(0, 4)
        .mapToObj(
            seed ->
                CompletableFuture.runAsync(
                    () -> compare(cache, file, bytes, new Random(seed)),
                    Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);

    cache.shrinkTo(0);
    assertTrue(cache.bytes() < SLOTS * PageCache.PAGE_BYTES / 2);
    file.close();
  }

  /** With a ticket for every page, these would take more heap than a test has. */
  @Test
  void hugeFilesTakeHeapOnlyForThePagesInTheCache() {
    PageCache cache =
        new PageCache(
            NativeMemory.allocate((long) SLOTS * PageCache.PAGE_BYTES, Arena.ofAuto()), _ -> true);
    PagedFile.Source numberedPages =
        new PagedFile.Source() {
          @Override
          public long size() {
            return 1L << 40;
          }

          @Override
          public long load(PageCache into, PageTable tickets, int page) {
            return into.load(
                tickets, page, slot -> slot.order(ByteOrder.LITTLE_ENDIAN).putLong(page));
          }
        };
    List<PagedFile> files =
        Stream.generate(() -> new PagedFile(numberedPages, cache)).limit(2).toList();

    // One page of each mebibyte: keeping a table for each of those would take as much.
    for (PagedFile file : files) {
      for (long at = 0; at < file.size(); at += 1 << 20) {
        assertEquals(at / PageCache.PAGE_BYTES, file.getLong(at));
      }
    }
  }

  private static void compare(PageCache cache, PagedFile file, byte[] bytes, Random random) {
    ByteBuffer expected = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int round = 0; round < 50_000; round++) {
      if (round % 5_000 == 0) {
        cache.shrinkTo(0);
      }
      byte[] some = new byte[Long.BYTES + random.nextInt(2 * PageCache.PAGE_BYTES)];
      int at = random.nextInt((int) file.size() - some.length + 1);
      assertEquals(expected.getLong(at), file.getLong(at));
      file.copy(at, some, 0, some.length);
      assertTrue(Arrays.equals(some, 0, some.length, bytes, at, at + some.length));
    }
  }
}
