package dev.hindsight.cli.backup;

import dev.hindsight.wire.Fiber;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.function.IORunnable;

/**
 * Keeps a backup's chains from expiring while commands read them. It ends with their processes.
 *
 * @param writersFile the one that a backup locks
 */
record ReadersLock(Path file, Path writersFile) {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One process's locks must not overlap, so each reader takes a byte of its own. */
  private static final AtomicLong NEXT_BYTE = new AtomicLong();

  void create() throws IOException {
    BackupFolder.openPrivate(file).close();
  }

  /** The first trim may begin during a reading. It must be able to open what root has made. */
  private void createForWriter() throws IOException {
    UserPrincipal writer = Files.getOwner(writersFile);
    create();
    Files.setOwner(file, writer);
  }

  /** It needs no right to write, once the backup has been trimmed or read. */
  Closeable share() {
    while (true) {
      try {
        if (!Files.exists(file)) {
          createForWriter();
        }
        return lockByte(FileChannel.open(file));
      } catch (OverlappingFileLockException _) {
        Fiber.sleepNanos(PAUSE_NANOS);
      } catch (IOException _) {
        // The backup lies where nothing can be written or locked, and so nothing deleted.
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
