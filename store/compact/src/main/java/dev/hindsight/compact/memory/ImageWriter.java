package dev.hindsight.compact.memory;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Folders;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Saves records and blobs in a folder. A large blob is a file of its own, which later images share.
 * All else is in one file, the image: a marker, a format, then records and small blobs, each after
 * its length, and a CRC-32C.
 */
public final class ImageWriter implements AutoCloseable {
  public static final String IMAGE = "image";
  public static final String BLOB_SUFFIX = ".blob";

  static final String MARKER = "hindsight-copy";
  static final int FORMAT = 1;
  static final int LEAST_FILE_BYTES = 64 << 10;

  private final Path folder;
  private final Path draft;
  private final FileChannel channel;
  private final CheckedOutputStream checked;
  private final DataOutputStream out;
  private final List<Path> files = new ArrayList<>();

  public ImageWriter(Path folder) throws IOException {
    this.folder = folder;
    draft = folder.resolve(IMAGE + ".tmp");
    channel = create(draft);
    checked = new CheckedOutputStream(Channels.newOutputStream(channel), new CRC32C());
    out = new DataOutputStream(new BufferedOutputStream(checked, LEAST_FILE_BYTES));
    record(new Encoder().string(MARKER).number(FORMAT));
  }

  public void record(Encoder record) throws IOException {
    out.writeInt(record.size());
    out.write(record.array(), 0, record.size());
  }

  public void blob(Blob blob) throws IOException {
    out.writeInt(blob.bytes());
    out.writeLong(blob.name());
    if (blob.bytes() < LEAST_FILE_BYTES) {
      byte[] bytes = new byte[blob.bytes()];
      blob.buffer().get(bytes);
      out.write(bytes);
      return;
    }
    Path file = fileOf(folder, blob.name());
    files.add(file);
    if (Files.notExists(file)) {
      Path part = folder.resolve("blob.tmp");
      try (FileChannel own = create(part)) {
        ByteBuffer checksum =
            ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.of(blob.buffer()));
        for (ByteBuffer[] rest = {blob.buffer(), checksum}; checksum.hasRemaining(); ) {
          own.write(rest);
        }
        own.force(false);
      }
      Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /**
   * Replaces the folder's image, deletes the blobs that only earlier ones had, and lists its files.
   */
  public List<Path> publish() throws IOException {
    out.flush();
    out.writeInt((int) checked.getChecksum().getValue());
    out.flush();
    channel.force(false);
    Folders.sync(folder);
    files.add(Files.move(draft, folder.resolve(IMAGE), StandardCopyOption.ATOMIC_MOVE));
    Folders.sync(folder);
    Set<Path> kept = new HashSet<>(files);
    for (Path file : Folders.list(folder)) {
      if (file.toString().endsWith(BLOB_SUFFIX) && !kept.contains(file)) {
        Files.delete(file);
      }
    }
    return files;
  }

  static Path fileOf(Path folder, long name) {
    return folder.resolve(HexFormat.of().toHexDigits(name) + BLOB_SUFFIX);
  }

  private static FileChannel create(Path file) throws IOException {
    return FileChannel.open(
        file,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.WRITE);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
