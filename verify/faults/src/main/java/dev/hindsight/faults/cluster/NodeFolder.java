package dev.hindsight.faults.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a bad disk or a careless operator does to a node's files. */
public record NodeFolder(Path path) {
  private static final int MAX_SCANNED_BYTES = 8 << 20;

  /** Where a gateway keeps its serving copy. */
  public NodeFolder servingCopies() throws IOException {
    return new NodeFolder(Files.createDirectories(path.resolve("gateway").resolve("copies")));
  }

  /** The queries that its gateway warms up on. */
  public Path querySample() {
    return path.resolve("gateway").resolve("queries");
  }

  /** Its keeper's logs with entries that the ledger has gone on without. */
  public List<Path> logsSetAside() throws IOException {
    Path aside = path.resolve("replica", "keeper", "aside");
    try (Stream<Path> logs = Files.exists(aside) ? Files.list(aside) : Stream.empty()) {
      return logs.toList();
    }
  }

  /** Deletes everything in it. */
  public void empty() throws IOException, InterruptedException {
    Programs.run("find", path, "-mindepth", "1", "-delete");
  }

  /** Makes it a copy of another folder. */
  public void copyFrom(NodeFolder other) throws IOException, InterruptedException {
    Files.createDirectories(path);
    empty();
    Programs.run("cp", "-a", other.path.resolve("."), path);
  }

  /** Cuts every file down to its first tenth. */
  public void keepATenth() throws IOException {
    try (Stream<Path> all = Files.walk(path)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
          open.setLength(open.length() / 10);
        }
      }
    }
  }

  /** A file's name without its numbers. Each kind is as likely to be hit, however few it has. */
  private static String kind(Path file) {
    return String.valueOf(file.getFileName()).replaceAll("[0-9a-f-]{8,}|[0-9]", "");
  }

  /** Flips one bit, or cuts the file short, in each of a few files. Says what it did. */
  public List<String> damage(SplittableRandom random, boolean cut) throws IOException {
    List<List<Path>> kinds;
    try (Stream<Path> all = Files.walk(path)) {
      kinds =
          List.copyOf(
              all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                  .sorted()
                  .collect(
                      Collectors.groupingBy(NodeFolder::kind, TreeMap::new, Collectors.toList()))
                  .values());
    }
    List<String> done = new ArrayList<>();
    for (int left = random.nextInt(1, 4); left > 0 && !kinds.isEmpty(); left--) {
      List<Path> files = kinds.get(random.nextInt(kinds.size()));
      Path file = files.get(random.nextInt(files.size()));
      done.add(path.relativize(file) + "@" + damage(file, random, cut));
    }
    return done;
  }

  /** Gives the position. It never makes a file, should its node have just deleted it. */
  static int damage(Path file, SplittableRandom random, boolean cut) throws IOException {
    try (FileChannel open =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      // Logs are padded with zeros, in which damage would prove little.
      byte[] bytes = Channels.newInputStream(open).readNBytes(MAX_SCANNED_BYTES);
      int used = bytes.length;
      while (used > 1 && bytes[used - 1] == 0) {
        used--;
      }
      int position = (int) (random.nextDouble() * used);
      int bit = 1 << random.nextInt(8);
      if (cut || used == 0) {
        open.truncate(position);
      } else {
        open.write(ByteBuffer.wrap(new byte[] {(byte) (bytes[position] ^ bit)}), position);
      }
      return position;
    }
  }
}
