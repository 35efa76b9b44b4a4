package dev.hindsight.cli.backup;

import dev.hindsight.wire.Fiber;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.function.IORunnable;

/** Keeps a backup's chains from expiring while commands read them. It ends with their processes. */
record ReadersLock(Path file) {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One process's locks must not overlap, so each reader takes a byte of its own. */
  private static final AtomicLong NEXT_BYTE = new AtomicLong();

  void create() throws IOException {
    BackupFolder.openPrivate(file).close();
  }

  /** It needs no right to write. */
  Closeable share() {
    while (true) {
      try {
        return lockByte(FileChannel.open(file));
      } catch (OverlappingFileLockException _) {
        Fiber.sleepNanos(PAUSE_NANOS);
      } catch (IOException _) {
        // The backup keeps everything, or lies where nothing can be locked, and so deleted.
        return () -> {};
      }
    }
  }

  private static Closeable lockByte(FileChannel channel) throws IOException {
    try {
      channel.lock(NEXT_BYTE.getAndIncrement(), 1, true);
      return channel;
    } catch (IOException | RuntimeException failure) {
      channel.close();
      throw failure;
    }
  }

  /** Runs a brief step, unless there is a reader. New ones wait for it. */
  boolean runAlone(IORunnable step) throws IOException {
    try (FileChannel channel = BackupFolder.openPrivate(file)) {
      if (channel.tryLock() == null) {
        return false;
      }
      step.run();
      return true;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
