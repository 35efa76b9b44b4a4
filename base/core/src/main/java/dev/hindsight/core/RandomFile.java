package dev.hindsight.core;

import static dev.hindsight.core.ScratchCipher.NONCE_BYTES;

import java.io.Closeable;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written from front to back, and read anywhere. It is encrypted if it is temporary,
 * or lies in a {@linkplain ScratchCipher#folder scratch folder}. Thread-safe.
 */
public final class RandomFile implements Closeable {
  /** The JDK copies through a buffer outside the heap, as large as what it is asked for. */
  private static final int STEP_BYTES = 64 << 10;

  private final RandomAccessFile file;

  /** An encrypted file begins with its nonce, which positions do not count. */
  private final int nonceBytes;

  private @Nullable ScratchCipher cipher;

  private RandomFile(Path path, String mode, boolean encrypted) throws IOException {
    file = new RandomAccessFile(path.toFile(), mode);
    nonceBytes = encrypted ? NONCE_BYTES : 0;
  }

  public static RandomFile toRead(Path path) throws IOException {
    try {
      return new RandomFile(path, "r", ScratchCipher.covers(path));
    } catch (FileNotFoundException failure) {
      throw Files.notExists(path) ? new NoSuchFileException(path.toString()) : failure;
    }
  }

  /** Makes it if it is not there, and otherwise keeps what it holds. */
  public static RandomFile toWrite(Path path) throws IOException {
    return new RandomFile(path, "rw", ScratchCipher.covers(path));
  }

  /** A new file that gives up its name at once, and so is gone once it is closed. */
  public static RandomFile temporary(Path name) throws IOException {
    RandomFile made = new RandomFile(name, "rw", true);
    Folders.deleteOrWarn(name);
    return made;
  }

  public static RandomFile temporary(Path folder, String prefix) throws IOException {
    return temporary(folder.resolve(prefix + UUID.randomUUID()));
  }

  public long size() throws IOException {
    return Math.max(0, file.length() - nonceBytes);
  }

  /** A write at position 0 begins a new content. Any other must not go over earlier bytes. */
  public synchronized void write(long position, byte[] bytes, int offset, int length)
      throws IOException {
    if (nonceBytes > 0 && position == 0) {
      byte[] nonce = ScratchCipher.random(nonceBytes);
      file.seek(0);
      file.write(nonce);
      cipher = new ScratchCipher(nonce);
    }
    ScratchCipher own = cipher();
    byte[] sealed = new byte[own == null ? 0 : Math.min(STEP_BYTES, length)];
    file.seek(nonceBytes + position);
    for (int at = 0; at < length; at += STEP_BYTES) {
      int step = Math.min(STEP_BYTES, length - at);
      if (own == null) {
        file.write(bytes, offset + at, step);
      } else {
        own.apply(position + at, bytes, offset + at, step, sealed, 0);
        file.write(sealed, 0, step);
      }
    }
  }

  /** Reads exactly so many bytes, or throws {@link EOFException}. */
  public synchronized void read(long position, byte[] into, int offset, int length)
      throws IOException {
    ScratchCipher own = length == 0 ? null : cipher();
    byte[] sealed = new byte[own == null ? 0 : Math.min(STEP_BYTES, length)];
    file.seek(nonceBytes + position);
    for (int at = 0; at < length; at += STEP_BYTES) {
      int step = Math.min(STEP_BYTES, length - at);
      if (own == null) {
        file.readFully(into, offset + at, step);
      } else {
        file.readFully(sealed, 0, step);
        own.apply(position + at, sealed, 0, step, into, offset + at);
      }
    }
  }

  /**
   * Fills a buffer in the same way. Readers of a plain file do not wait for each other here, but an
   * interrupt closes it.
   */
  public void read(long position, ByteBuffer into) throws IOException {
    if (nonceBytes > 0) {
      byte[] bytes = new byte[into.remaining()];
      read(position, bytes, 0, bytes.length);
      into.put(bytes);
    }
    for (int start = into.position(); into.hasRemaining(); ) {
      if (file.getChannel().read(into, position + into.position() - start) < 0) {
        throw new EOFException();
      }
    }
  }

  private @Nullable ScratchCipher cipher() throws IOException {
    if (cipher == null && nonceBytes > 0) {
      byte[] nonce = new byte[nonceBytes];
      file.seek(0);
      file.readFully(nonce);
      cipher = new ScratchCipher(nonce);
    }
    return cipher;
  }

  /** Reads what it holds now. Closing the stream leaves the file open. */
  public InputStream stream() throws IOException {
    long size = size();
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int most) throws IOException {
        int length = (int) Math.min(most, size - position);
        RandomFile.this.read(position, into, offset, length);
        position += length;
        return length == 0 && most > 0 ? -1 : length;
      }
    };
  }

  /** Drops what it holds, and frees its room. */
  public synchronized void clear() throws IOException {
    if (file.length() > 0) {
      file.setLength(0);
    }
  }

  public void sync() throws IOException {
    file.getFD().sync();
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
