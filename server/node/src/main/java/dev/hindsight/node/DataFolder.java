package dev.hindsight.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Release;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder, held by one process at a time and never mistaken for another node's. */
final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final int FORMAT = 1;
  private static final String KIND = "hindsight node folder, format ";
  private static final String HEADING = KIND + FORMAT + ": ";
  private static final Pattern ANY_HEADING = Pattern.compile(KIND + "(\\d{1,9}): ");

  private final Path root;
  private final FileChannel lock;

  private DataFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Another node's folder is refused, or with {@code takeOver} has its content set aside. */
  static DataFolder claim(Path root, String cluster, String node, boolean takeOver)
      throws IOException {
    Folders.create(root);
    // Whoever can read the files needs no token.
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      Usage.require(channel.tryLock() != null, root + " is in use by another process");
      label(root, cluster, node, takeOver);
      return new DataFolder(root, channel);
    } catch (IOException | RuntimeException failure) {
      channel.close();
      throw failure;
    }
  }

  private static void label(Path root, String cluster, String node, boolean takeOver)
      throws IOException {
    Path label = root.resolve("node");
    String own = checked(HEADING + node + " of cluster " + cluster);
    String found = Files.exists(label) ? new String(Files.readAllBytes(label), UTF_8) : "";
    if (!found.equals(own)) {
      // A damaged label says nothing, and must not keep the node from repairing itself.
      String claim = found.lines().findFirst().orElse("");
      if (found.equals(checked(claim))) {
        Matcher heading = ANY_HEADING.matcher(claim);
        if (heading.lookingAt()) {
          Release.requireKnownFormat(root, Integer.parseInt(heading.group(1)), FORMAT);
        }
        String problem = root + " belongs to " + claim.replace(HEADING, "");
        Usage.require(takeOver, problem + ", not to " + node + " of cluster " + cluster);
        LOG.warn("{}; what it held is now in {}", problem, setAside(root));
      }
      TextFiles.writePrivate(label, own);
    }
  }

  private static Path setAside(Path root) throws IOException {
    Path aside = Files.createTempDirectory(root, "foreign-");
    for (Role role : Role.values()) {
      if (Files.exists(root.resolve(role.toString()))) {
        DurableFiles.move(root.resolve(role.toString()), aside.resolve(role.toString()));
      }
    }
    return aside;
  }

  private static String checked(String line) {
    return line + "\n" + Integer.toHexString(line.hashCode()) + "\n";
  }

  Path of(Role role) throws IOException {
    return Folders.create(root.resolve(role.toString()));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
