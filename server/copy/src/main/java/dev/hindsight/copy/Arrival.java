package dev.hindsight.copy;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The files of an offer as they arrive in a folder, from front to back. One thread fills them, and
 * others may read what has come.
 */
final class Arrival {
  /** On many file systems a sync of any file, such as a replica's log, waits for all others. */
  private static final long MOST_UNSYNCED_BYTES = 64 << 20;

  /** The disk works on so many files while the next arrive. */
  private static final int MOST_SYNCING = 16;

  final Loans.Offer offer;
  final List<Path> files;

  private final long[] received;
  private boolean failed;

  /** Makes the files, at their full lengths. */
  Arrival(Loans.Offer offer, Path folder) throws IOException {
    this.offer = offer;
    files = offer.files().stream().map(item -> folder.resolve(item.name())).toList();
    received = new long[files.size()];
    for (int file = 0; file < files.size(); file++) {
      try (RandomAccessFile created = new RandomAccessFile(files.get(file).toFile(), "rw")) {
        created.setLength(length(file));
      }
    }
  }

  long length(int file) {
    return offer.files().get(file).length();
  }

  /** Writes chunk after chunk, until all files are whole and synced. The caller checks them. */
  void fill(Supplier<byte[]> chunks) throws IOException {
    try {
      Deque<CompletableFuture<?>> syncing = new ArrayDeque<>();
      for (int file = 0; file < files.size(); file++) {
        fill(file, chunks);
        Path whole = files.get(file);
        syncing.add(
            BlockingWork.call(
                Thread::startVirtualThread,
                () -> {
                  Folders.sync(whole);
                  return whole;
                }));
        if (syncing.size() > MOST_SYNCING) {
          Fiber.await(syncing.remove());
        }
      }
      syncing.forEach(Fiber::await);
    } catch (IOException | RuntimeException | Error failure) {
      fail();
      throw failure;
    }
  }

  private void fill(int file, Supplier<byte[]> chunks) throws IOException {
    try (FileChannel channel = FileChannel.open(files.get(file), StandardOpenOption.WRITE)) {
      long synced = 0;
      for (long offset = 0; offset < length(file); ) {
        byte[] chunk = chunks.get();
        Folders.write(channel, chunk, offset);
        offset += chunk.length;
        reached(file, offset);
        if (offset - synced >= MOST_UNSYNCED_BYTES) {
          channel.force(false);
          synced = offset;
        }
      }
    }
  }

  private synchronized void reached(int file, long offset) {
    received[file] = offset;
    notifyAll();
  }

  private synchronized void fail() {
    failed = true;
    notifyAll();
  }

  /** Waits until a file has come so far, or to its end. It fails if the rest will never come. */
  synchronized void await(int file, long offset) {
    try {
      while (received[file] < Math.min(offset, length(file))) {
        if (failed) {
          throw new HindsightException(ErrorCode.NOT_READY, "its own source has failed");
        }
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new HindsightException(ErrorCode.CANCELLED, "the gateway is stopping");
    }
  }
}
