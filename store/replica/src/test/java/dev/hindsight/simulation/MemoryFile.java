package dev.hindsight.simulation;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The content of one file of a {@link MemoryDisk}. */
final class MemoryFile {
  static final MemoryFile FOLDER = new MemoryFile();

  private byte[] bytes = {};

  /**
   * Files are written from front to back, over zeros, so a power cut leaves zeros from some byte
   * on.
   */
  private int firstUnsynced = Integer.MAX_VALUE;

  private int writtenEnd;

  MemoryFile copy(RandomGenerator random) {
    if (this == FOLDER) {
      return this;
    }
    MemoryFile copy = new MemoryFile();
    copy.bytes = bytes.clone();
    if (firstUnsynced < writtenEnd && random.nextBoolean()) {
      Arrays.fill(copy.bytes, random.nextInt(firstUnsynced, writtenEnd), writtenEnd, (byte) 0);
    }
    return copy;
  }

  void damage(RandomGenerator random) {
    if (bytes.length > 0) {
      bytes[random.nextInt(bytes.length)]++;
    }
  }

  FileChannel open(MemoryDisk disk) {
    return new Channel(disk);
  }

  private final class Channel extends FileChannel {
    private final MemoryDisk disk;
    private long position;

    Channel(MemoryDisk disk) {
      this.disk = disk;
    }

    private void requireOpen() throws IOException {
      if (!isOpen()) {
        throw new ClosedChannelException();
      }
    }

    @Override
    public void force(boolean metadata) throws IOException {
      requireOpen();
      disk.step();
      disk.syncNames();
      firstUnsynced = Integer.MAX_VALUE;
    }

    @Override
    public long size() {
      return bytes.length;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public FileChannel position(long next) {
      position = next;
      return this;
    }

    @Override
    protected void implCloseChannel() {}

    @Override
    public int read(ByteBuffer into) throws IOException {
      int count = read(into, position);
      position += Math.max(0, count);
      return count;
    }

    @Override
    public int read(ByteBuffer into, long at) throws IOException {
      requireOpen();
      if (at >= bytes.length) {
        return -1;
      }
      int count = Math.min(into.remaining(), bytes.length - (int) at);
      into.put(bytes, (int) at, count);
      return count;
    }

    @Override
    public long read(ByteBuffer[] into, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer from) throws IOException {
      int count = write(from, position);
      position += count;
      return count;
    }

    @Override
    public int write(ByteBuffer from, long at) throws IOException {
      requireOpen();
      disk.step();
      int count = Math.min(from.remaining(), disk.bytesPerWrite);
      firstUnsynced = Math.min(firstUnsynced, (int) at);
      writtenEnd = (int) at + count;
      if (writtenEnd > bytes.length) {
        bytes = Arrays.copyOf(bytes, writtenEnd);
      }
      from.get(bytes, (int) at, count);
      return count;
    }

    @Override
    public long write(ByteBuffer[] from, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
      disk.step();
      bytes = Arrays.copyOf(bytes, Math.min(bytes.length, (int) size));
      writtenEnd = Math.min(writtenEnd, bytes.length);
      return this;
    }

    @Override
    public long transferTo(long at, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long at, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long at, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long at, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long at, long size, boolean shared) {
      throw new UnsupportedOperationException();
    }
  }
}
