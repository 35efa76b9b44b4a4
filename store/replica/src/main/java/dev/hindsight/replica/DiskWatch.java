package dev.hindsight.replica;

import dev.hindsight.core.Folders;
import dev.hindsight.ledger.raft.DiskProbe;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Tells whether a node's disk could take a write, by syncing a byte to the file {@code pulse} each
 * second. It is for probes alone: no write or query asks it.
 */
public final class DiskWatch implements AutoCloseable {
  /** A gateway waits no longer for a write to be staged. */
  private static final long FROZEN_MILLIS = 10_000;

  private static final long LEAST_ROOM_BYTES = 64 << 10;

  private final Path file;
  private final DiskProbe pulse;
  private volatile boolean failing;
  private boolean closed;

  public DiskWatch(Path folder) {
    file = folder.resolve("pulse");
    pulse = new DiskProbe(this::sync, () -> 0);
  }

  /** It does not block. */
  public boolean takesWrites() {
    return !failing && pulse.waitMillis() <= FROZEN_MILLIS;
  }

  private void sync() {
    try (FileChannel channel = open()) {
      Folders.write(channel, new byte[1], 0);
      channel.force(false);
      // That byte needs no new room.
      failing = file.toFile().getUsableSpace() < LEAST_ROOM_BYTES;
    } catch (NoSuchFileException _) {
      // The node has yet to make its folder.
    } catch (IOException _) {
      failing = true;
    }
  }

  private synchronized FileChannel open() throws IOException {
    if (closed) {
      throw new IOException("the node has stopped");
    }
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Afterwards it makes no file. */
  @Override
  public synchronized void close() {
    closed = true;
    pulse.close();
  }
}
