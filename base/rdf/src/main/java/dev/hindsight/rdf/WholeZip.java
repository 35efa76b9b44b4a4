package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a zip archive as it arrives, and ends only if its files were exactly those of its
 * directory. The JDK's stream takes any bytes that are no file's header for the end, and never
 * looks at the directory.
 */
final class WholeZip extends ZipInputStream {
  private static final int UTF8_FLAG = 1 << 11;

  private @Nullable ZipEntry current;

  /** The current file, if it is one that the JDK cannot read. */
  private @Nullable RareZipEntry rare;

  /** The sum of the fingerprints of the files that were read, less those that were listed. */
  private long balance;

  WholeZip(InputStream archive) {
    super(archive, ISO_8859_1);
  }

  @Override
  public @Nullable ZipEntry getNextEntry() throws IOException {
    closeEntry();
    rare = null;
    if (current != null) {
      balance += fingerprint(current.getName(), (int) current.getCrc());
    }
    if (!comes(LOCSIG)) {
      checkDirectory();
      return null;
    }
    byte[] start = bytes(LOCHDR);
    ByteBuffer header = ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN);
    if (RareZipEntry.isRare(header)) {
      current = new ZipEntry(name(header.getChar(LOCNAM), header.getChar(LOCFLG)));
      ByteBuffer extra = take(header.getChar(LOCEXT));
      rare = new RareZipEntry((PushbackInputStream) in, header, extra, current);
      return current;
    }
    ((PushbackInputStream) in).unread(start);
    current = super.getNextEntry();
    if (current == null) {
      throw new ZipException("the archive ends inside a file's header");
    }
    return current;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    return rare == null ? super.read(into, at, length) : rare.read(into, at, length);
  }

  private String name(int length, int flags) throws IOException {
    return new String(bytes(length), (flags & UTF8_FLAG) != 0 ? UTF_8 : ISO_8859_1);
  }

  private void checkDirectory() throws IOException {
    while (comes(CENSIG)) {
      ByteBuffer header = take(CENHDR);
      String name = name(header.getChar(CENNAM), header.getChar(CENFLG));
      balance -= fingerprint(name, header.getInt(CENCRC));
      in.skipNBytes(header.getChar(CENEXT) + header.getChar(CENCOM));
    }
    // The end record of a large archive, and the record that points to it.
    if (comes(0x06064b50)) {
      in.skipNBytes(take(12).getLong(4));
    }
    if (comes(0x07064b50)) {
      take(20);
    }
    if (!comes(ENDSIG) || balance != 0) {
      throw new ZipException("the archive's files are not those that its directory lists");
    }
    in.skipNBytes(take(ENDHDR).getChar(ENDCOM));
    // Some programs fill the last block with zeros, or add a line end.
    for (int unit = in.read(); unit >= 0; unit = in.read()) {
      if (unit > ' ') {
        throw new ZipException("more follows the archive's end");
      }
    }
  }

  private boolean comes(long signature) throws IOException {
    byte[] next = bytes(Integer.BYTES);
    ((PushbackInputStream) in).unread(next);
    return ByteBuffer.wrap(next).order(ByteOrder.LITTLE_ENDIAN).getInt() == signature;
  }

  private ByteBuffer take(int count) throws IOException {
    return ByteBuffer.wrap(bytes(count)).order(ByteOrder.LITTLE_ENDIAN);
  }

  private byte[] bytes(int count) throws IOException {
    byte[] bytes = new byte[count];
    if (IOUtils.read(in, bytes) < count) {
      throw new ZipException("the archive has no end");
    }
    return bytes;
  }

  private static long fingerprint(String name, int checksum) {
    return Term.string(checksum + " " + name).hash();
  }
}
