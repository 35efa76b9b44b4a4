package dev.hindsight.rdf;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipMethod;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.deflate64.Deflate64CompressorInputStream;

/**
 * A file of a zip archive that the JDK cannot read: one in Deflate64 or bzip2, or a plain one whose
 * size comes after it, as when the archive was written to a pipe. The reader of Commons Compress
 * would hold the latter in memory, and end it at the first bytes that look like a header.
 */
final class RareZipEntry {
  /** The file may well be sound. */
  static final class Unreadable extends IOException {
    private static final long serialVersionUID = 1;

    Unreadable(String message) {
      super(message);
    }
  }

  private static final int ENCRYPTED_FLAG = 1;
  private static final int SIZE_FOLLOWS_FLAG = 1 << 3;
  private static final int ZIP64_FIELD = 1;
  private static final long ZIP64_SIZE = 0xffff_ffffL;

  /** As much as the JDK's stream takes back. */
  private static final int WINDOW_BYTES = 512;

  private final PushbackInputStream archive;
  private final ZipEntry entry;
  private final boolean sizeFollows;
  private final InputStream packed = new BufferedInputStream(new Packed());
  private final InputStream plain;
  private final CRC32 checksum = new CRC32();
  private boolean zip64;
  private long packedSize;
  private long packedBytes;
  private long plainBytes;
  private boolean ended;

  /** The archive is at the file's data. The entry is given the checksum of what was read. */
  RareZipEntry(PushbackInputStream archive, ByteBuffer header, ByteBuffer extra, ZipEntry entry)
      throws IOException {
    this.archive = archive;
    this.entry = entry;
    sizeFollows = has(header, SIZE_FOLLOWS_FLAG);
    packedSize = Integer.toUnsignedLong(header.getInt(ZipEntry.LOCSIZ));
    for (int at = 0; at + 20 <= extra.limit(); at += 4 + extra.getChar(at + 2)) {
      if (extra.getChar(at) == ZIP64_FIELD) {
        zip64 = true;
        packedSize = packedSize == ZIP64_SIZE ? extra.getLong(at + 12) : packedSize;
      }
    }
    if (has(header, ENCRYPTED_FLAG)) {
      throw new Unreadable(entry.getName() + " is encrypted");
    }
    int method = header.getChar(ZipEntry.LOCHOW);
    plain =
        switch (ZipMethod.getMethodByCode(method)) {
          case STORED -> packed;
          case ENHANCED_DEFLATED -> new Deflate64CompressorInputStream(packed);
          case BZIP2 -> new BZip2CompressorInputStream(packed);
          case null, default ->
              throw new Unreadable(
                  "%s is packed by zip's method %d, which is not read"
                      .formatted(entry.getName(), method));
        };
  }

  static boolean isRare(ByteBuffer header) {
    int method = header.getChar(ZipEntry.LOCHOW);
    return has(header, ENCRYPTED_FLAG)
        || (method == ZipEntry.STORED
            ? has(header, SIZE_FOLLOWS_FLAG)
            : method != ZipEntry.DEFLATED);
  }

  private static boolean has(ByteBuffer header, int flag) {
    return (header.getChar(ZipEntry.LOCFLG) & flag) != 0;
  }

  int read(byte[] into, int at, int length) throws IOException {
    int count = ended ? -1 : plain.read(into, at, length);
    if (count >= 0) {
      checksum.update(into, at, count);
      plainBytes += count;
    } else if (!ended) {
      ended = true;
      entry.setCrc(checksum.getValue());
      packed.transferTo(OutputStream.nullOutputStream());
      if (sizeFollows) {
        boolean wide = zip64 || Math.max(packedBytes, plainBytes) >= ZIP64_SIZE;
        archive.skipNBytes(ZipEntry.EXTHDR + (wide ? Long.BYTES : 0));
      }
    }
    return count;
  }

  /** The file's bytes in the archive. It reads none beyond them. */
  private final class Packed extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      long left = sizeFollows ? bytesBeforeSize() : packedSize - packedBytes;
      if (left <= 0) {
        return -1;
      }
      int count = archive.read(into, at, (int) Math.min(length, left));
      if (count < 0) {
        throw new ZipException("the archive ends inside a file");
      }
      packedBytes += count;
      return count;
    }

    /** The file goes on until a record whose size is that of the bytes before it. */
    private int bytesBeforeSize() throws IOException {
      ByteBuffer next = ByteBuffer.wrap(archive.readNBytes(WINDOW_BYTES)).order(LITTLE_ENDIAN);
      archive.unread(next.array());
      if (next.limit() < ZipEntry.EXTHDR) {
        throw new ZipException("the archive ends inside a file");
      }
      int at = 0;
      while (at + ZipEntry.EXTHDR <= next.limit()
          && (next.getInt(at) != ZipEntry.EXTSIG
              || next.getInt(at + ZipEntry.EXTSIZ) != (int) (packedBytes + at))) {
        at++;
      }
      return at;
    }
  }
}
