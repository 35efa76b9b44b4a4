package dev.hindsight.compact.memory;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads what an {@link ImageWriter} wrote, in the same order. It gives no byte unchecked. */
public final class ImageReader implements AutoCloseable {
  private final Path folder;
  private final Allocator allocator;
  private final DataInputStream in;

  public ImageReader(Path folder, Allocator allocator) throws IOException {
    this.folder = folder;
    this.allocator = allocator;
    Path image = folder.resolve(ImageWriter.IMAGE);
    check(image);
    in = new DataInputStream(new BufferedInputStream(Files.newInputStream(image)));
    Decoder head = record();
    if (!head.string().equals(ImageWriter.MARKER) || head.number() != ImageWriter.FORMAT) {
      in.close();
      throw new IOException(image + " is not of format " + ImageWriter.FORMAT);
    }
  }

  private static void check(Path image) throws IOException {
    try (var checked =
        new CheckedInputStream(
            new BufferedInputStream(Files.newInputStream(image)), new CRC32C())) {
      checked.skipNBytes(Files.size(image) - Integer.BYTES);
      if (Files.size(image) <= Integer.BYTES
          || (int) checked.getChecksum().getValue() != new DataInputStream(checked).readInt()) {
        throw damaged(image);
      }
    }
  }

  public Decoder record() throws IOException {
    return new Decoder(in.readNBytes(in.readInt()));
  }

  public Blob blob() throws IOException {
    Blob blob = allocator.allocate(in.readInt(), in.readLong());
    if (blob.bytes() < ImageWriter.LEAST_FILE_BYTES) {
      blob.buffer().put(in.readNBytes(blob.bytes()));
      return blob;
    }
    Path file = ImageWriter.fileOf(folder, blob.name());
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES);
      for (ByteBuffer[] rest = {blob.buffer(), checksum}; checksum.hasRemaining(); ) {
        if (channel.read(rest) < 0) {
          throw damaged(file);
        }
      }
      if (checksum.getInt(0) != Checksums.of(blob.buffer())) {
        throw damaged(file);
      }
    }
    return blob;
  }

  private static IOException damaged(Path file) {
    return new IOException(file + " is damaged");
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
