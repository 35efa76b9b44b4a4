package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * One whole version, its base, and every write after it.
 *
 * <pre>
 * backup.json, data.nq.gz, SHA256SUMS   the base: see {@link Backup}
 * changes/VERSION.rdfp.gz               batches of the writes after that version
 * changes/head                          the {@link Head}
 * </pre>
 *
 * A batch is a gzip member, so it has a checksum. It holds the change stream's text between two
 * comments, which name the versions that it spans.
 */
record Chain(Path folder, Backup base) {
  static final String AFTER = "# After version ";
  static final String THROUGH = "# Through version ";

  private static final int DIGITS = 20;
  private static final String SUFFIX = ".rdfp.gz";

  static Path changesIn(Path folder) {
    return folder.resolve("changes");
  }

  static Path headIn(Path folder) {
    return changesIn(folder).resolve("head");
  }

  Path headFile() {
    return headIn(folder);
  }

  Path file(long after) {
    return changesIn(folder)
        .resolve(String.format(Locale.ROOT, "%0" + DIGITS + "d%s", after, SUFFIX));
  }

  /** By the versions that they follow. */
  NavigableSet<Long> files() throws IOException {
    NavigableSet<Long> files = new TreeSet<>();
    if (Files.exists(changesIn(folder))) {
      Folders.list(changesIn(folder)).stream()
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.matches("0\\d{" + (DIGITS - 1) + "}" + Pattern.quote(SUFFIX)))
          .forEach(name -> files.add(Long.parseLong(name, 0, DIGITS, 10)));
    }
    return files;
  }

  /** As it is now. */
  Head head() throws IOException {
    // A head is written before the first file.
    if (!Files.exists(headFile()) && files().isEmpty()) {
      return new Head(base.version(), base.millis(), base.version(), 0, 0, base.eras());
    }
    try {
      return Head.read(headFile());
    } catch (IOException failure) {
      throw new Damaged(
          Usage.describe(failure) + "; only a restore with --to VERSION can do without it", -1);
    }
  }

  /** False if that is lost or damaged. */
  boolean hasHead() throws IOException {
    try {
      head();
      return true;
    } catch (Damaged _) {
      return false;
    }
  }

  /** With a damaged head, only reading the changes can tell. */
  boolean mayHave(long version) throws IOException {
    return version >= base.version() && (!hasHead() || version <= head().through());
  }

  /** Throws {@link Damaged} if any of its files is missing, or shorter than it was. */
  void requireFiles(Head head) throws IOException {
    requireLength(folder.resolve(Backup.SUMS), 1);
    requireLength(folder.resolve(Backup.MANIFEST), 1);
    requireLength(folder.resolve(Backup.DATA), base.bytes());
    requireLength(file(head.file()), head.bytes());
    if (files().headSet(head.file()).stream().mapToLong(each -> file(each).toFile().length()).sum()
        < head.earlierBytes()) {
      throw new Damaged("a file of " + changesIn(folder) + " is missing or cut short", -1);
    }
  }

  /** Reads the base and all changes, and throws {@link Damaged} if any checksum is wrong. */
  void verify() throws IOException {
    Backup.read(folder);
    Backup.checkedData(folder);
    verifyChanges();
  }

  void verifyChanges() throws IOException {
    verifyChangesAfter(base.version());
  }

  /** Verifies the last file of changes, which is what a standby needs next. */
  void verifyLastFile() throws IOException {
    verifyChangesAfter(head().file());
  }

  private void verifyChangesAfter(long version) throws IOException {
    new ChainReader(this).read(version, head().through(), _ -> {});
  }

  /** Reads all changes for the date of the last. With none, it gives the base's. */
  long lastWriteMillis() throws IOException {
    long[] millis = {base.millis()};
    new ChainReader(this)
        .read(
            base.version(),
            head().through(),
            new Source.Visitor() {
              @Override
              public boolean takes(long version, Instant time) {
                millis[0] = time.toEpochMilli();
                return true;
              }

              @Override
              public void line(ChangeLine line) {}
            });
    return millis[0];
  }

  private static void requireLength(Path file, long bytes) {
    if (file.toFile().length() < bytes) {
      throw new Damaged(file + " is missing or cut short", -1);
    }
  }

  /** What it spans, in words. */
  String span() throws IOException {
    Head head = head();
    return base.millis() == 0
        ? "version " + base.version()
        : "versions %d to %d (%s to %s)"
            .formatted(
                base.version(),
                head.through(),
                Instant.ofEpochMilli(base.millis()),
                Instant.ofEpochMilli(head.millis()));
  }
}
