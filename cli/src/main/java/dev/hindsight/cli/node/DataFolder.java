package dev.hindsight.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.cli.config.Role;
import dev.hindsight.cli.config.TextFiles;
import dev.hindsight.cli.config.Usage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A node's folder, held by one process at a time and never mistaken for another node's. */
final class DataFolder implements AutoCloseable {
  private static final String HEADING = "hindsight node folder, format 1: ";

  private final Path root;
  private final FileChannel lock;

  private DataFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  static DataFolder claim(Path root, String cluster, String node) throws IOException {
    Files.createDirectories(root);
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    FileLock held = channel.tryLock();
    Usage.require(held != null, root + " is in use by another process");
    Path label = root.resolve("node");
    String own = checked(HEADING + node + " of cluster " + cluster);
    String found = Files.exists(label) ? new String(Files.readAllBytes(label), UTF_8) : "";
    if (!found.equals(own)) {
      // A damaged label says nothing, and must not keep the node from repairing itself.
      String claim = found.lines().findFirst().orElse("");
      Usage.require(
          !found.equals(checked(claim)),
          root
              + " belongs to "
              + claim.replace(HEADING, "")
              + ", not to "
              + node
              + " of "
              + cluster);
      TextFiles.writePrivate(label, own);
    }
    return new DataFolder(root, channel);
  }

  private static String checked(String line) {
    return line + "\n" + Integer.toHexString(line.hashCode()) + "\n";
  }

  Path of(Role role) throws IOException {
    return Files.createDirectories(root.resolve(role.toString()));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
