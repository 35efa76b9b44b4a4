package dev.hindsight.compact.memory;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * An {@link Image} in a folder. A large blob is a file of its own, which later images share. All
 * else is in one file: a marker, a format, the outline, and the small blobs. Each file ends with a
 * CRC-32C.
 */
public final class ImageFiles {
  private static final String IMAGE = "image";
  private static final String BLOB_SUFFIX = ".blob";
  private static final String MARKER = "hindsight-copy";
  private static final int FORMAT = 3;
  private static final int LEAST_FILE_BYTES = 64 << 10;

  private ImageFiles() {}

  /** About how much a {@link #save} would write. */
  public static long unsavedBytes(Image image, Path folder) {
    return image.blobs.stream()
        .filter(blob -> blob.bytes() < LEAST_FILE_BYTES || Files.notExists(fileOf(folder, blob)))
        .mapToLong(Blob::bytes)
        .sum();
  }

  /** Durably replaces a folder's image, and lists its files. */
  public static List<Path> save(Image image, Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    Path draft = Folders.create(folder).resolve(IMAGE + ".tmp");
    try (FileChannel channel = create(draft)) {
      var checked = new CheckedOutputStream(Channels.newOutputStream(channel), new CRC32C());
      var out = new DataOutputStream(new BufferedOutputStream(checked, LEAST_FILE_BYTES));
      Encoder head = image.outline(new Encoder().string(MARKER).number(FORMAT));
      out.writeInt(head.size());
      out.write(head.array(), 0, head.size());
      for (Blob blob : image.blobs) {
        if (blob.bytes() < LEAST_FILE_BYTES) {
          out.write(blob.toBytes());
        } else {
          files.add(save(blob, folder));
        }
      }
      out.flush();
      out.writeInt((int) checked.getChecksum().getValue());
      out.flush();
    }
    DurableFiles.publish(draft, folder.resolve(IMAGE));
    files.add(folder.resolve(IMAGE));
    Set<Path> kept = new HashSet<>(files);
    for (Path file : Folders.list(folder)) {
      if (file.toString().endsWith(BLOB_SUFFIX) && !kept.contains(file)) {
        Files.delete(file);
      }
    }
    return files;
  }

  private static Path save(Blob blob, Path folder) throws IOException {
    Path file = fileOf(folder, blob);
    if (Files.notExists(file)) {
      Path part = folder.resolve("blob.tmp");
      try (FileChannel own = create(part)) {
        ByteBuffer checksum =
            ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.of(blob.buffer()));
        for (ByteBuffer[] rest = {blob.buffer(), checksum}; checksum.hasRemaining(); ) {
          own.write(rest);
        }
      }
      DurableFiles.publish(part, file);
    }
    return file;
  }

  /** Reads what was saved, and checks all of it. */
  public static Image read(Path folder) throws IOException {
    Path file = folder.resolve(IMAGE);
    check(file);
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      Decoder head = new Decoder(in.readNBytes(in.readInt()));
      if (!head.string().equals(MARKER) || head.number() != FORMAT) {
        throw new IOException(file + " is not of format " + FORMAT);
      }
      Image image = Image.blank(head);
      try {
        for (Blob blob : image.blobs) {
          if (blob.bytes() < LEAST_FILE_BYTES) {
            blob.buffer().put(in.readNBytes(blob.bytes()));
          } else {
            read(blob, fileOf(folder, blob));
          }
        }
        return image;
      } catch (IOException | RuntimeException | Error failure) {
        image.close();
        throw failure;
      }
    }
  }

  private static void check(Path file) throws IOException {
    try (var checked =
        new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), new CRC32C())) {
      checked.skipNBytes(Files.size(file) - Integer.BYTES);
      if (Files.size(file) <= Integer.BYTES
          || (int) checked.getChecksum().getValue() != new DataInputStream(checked).readInt()) {
        throw damaged(file);
      }
    }
  }

  private static void read(Blob blob, Path file) throws IOException {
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
  }

  private static IOException damaged(Path file) {
    return new IOException(file + " is damaged");
  }

  private static Path fileOf(Path folder, Blob blob) {
    return folder.resolve(HexFormat.of().toHexDigits(blob.name()) + BLOB_SUFFIX);
  }

  private static FileChannel create(Path file) throws IOException {
    return FileChannel.open(
        file,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.WRITE);
  }
}
