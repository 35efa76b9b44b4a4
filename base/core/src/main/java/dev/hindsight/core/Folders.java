package dev.hindsight.core;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File system steps that several modules need. */
public final class Folders {
  private static final Logger LOG = LoggerFactory.getLogger(Folders.class);

  /** Small, because the JDK keeps a native buffer of a thread's largest write. */
  private static final int WRITE_BYTES = 256 << 10;

  private Folders() {}

  /** Makes a file's content, or a folder's list of names, durable. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Makes a folder and its missing parents, durably. */
  public static Path create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = create(requireNonNull(folder.toAbsolutePath().getParent()));
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  /** Deletes a file, or a folder with all that it holds, if it is there. */
  public static void delete(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : list(path)) {
        delete(child);
      }
    }
    Files.deleteIfExists(path);
  }

  /** The same for a scratch file, which its owner's next start deletes if this cannot. */
  public static void deleteOrWarn(Path path) {
    try {
      delete(path);
    } catch (IOException failure) {
      LOG.warn("{} stays until the next start: {}", path, failure.toString());
    }
  }

  public static void write(FileChannel channel, byte[] bytes, long position) throws IOException {
    for (int done = 0; done < bytes.length; ) {
      ByteBuffer part = ByteBuffer.wrap(bytes, done, Math.min(WRITE_BYTES, bytes.length - done));
      done += channel.write(part, position + done);
    }
  }
}
