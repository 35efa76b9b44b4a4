package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RandomFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Names one segment of a bulk load, and its content.
 *
 * @param load random, and the same for all files of one load
 * @param checksum the CRC-32C of the whole file
 */
public record SegmentFile(long load, int number, long length, long checksum) {

  public static final int CHUNK_BYTES = 2 << 20;

  private static final int READ_BYTES = 64 << 10;

  /** The CRC-32C of any bytes that end in their own, as a segment does. */
  private static final long SOUND = 0x48674BC7;

  /** Describes a file by reading it. */
  public static SegmentFile of(long load, int number, Path file) throws IOException {
    try (RandomFile open = RandomFile.toRead(file)) {
      CheckedInputStream input = new CheckedInputStream(open.stream(), new CRC32C());
      byte[] buffer = new byte[READ_BYTES];
      long length = 0;
      for (int read = 0; read >= 0; read = input.read(buffer)) {
        length += read;
      }
      return new SegmentFile(load, number, length, input.getChecksum().getValue());
    }
  }

  /** What a file of this length is, if it is sound. */
  public static SegmentFile sound(long load, int number, long length) {
    return new SegmentFile(load, number, length, SOUND);
  }

  public boolean isSound() {
    return checksum == SOUND;
  }

  /** Reads the chunk of any file that starts at an offset. It is short only at the end. */
  public static byte[] readChunk(Path file, long offset, int mostBytes) throws IOException {
    try (RandomFile open = RandomFile.toRead(file)) {
      byte[] chunk = new byte[Math.clamp(open.size() - offset, 0, mostBytes)];
      open.read(offset, chunk, 0, chunk.length);
      return chunk;
    }
  }

  /** Fills a new file with the chunk that is given for each offset. The caller checks it. */
  public static void download(LongFunction<byte[]> chunkAt, long length, Path target)
      throws IOException {
    try (RandomFile file = RandomFile.toWrite(Files.createFile(target))) {
      for (long offset = 0; offset < length; ) {
        byte[] chunk = chunkAt.apply(offset);
        if (chunk.length == 0) {
          throw new HindsightException(ErrorCode.NOT_READY, "a file arrived in part");
        }
        file.write(offset, chunk, 0, chunk.length);
        offset += chunk.length;
      }
    }
  }

  public void encode(Encoder out) {
    out.fixed(load).number(number).number(length).number(checksum);
  }

  public static SegmentFile decode(Decoder in) {
    return new SegmentFile(in.fixed(), in.natural(), in.number(), in.number());
  }
}
