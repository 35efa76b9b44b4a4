package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.node.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A backup's list of the files that no other file names: its {@link Origin}, and each {@link
 * Chain}'s sums and head. Without it, a copy that lacks one would pass for a smaller backup. A file
 * is listed after it is made, and leaves the list before it is deleted. Releases before 0.7.0 kept
 * no list.
 */
record Contents(Path folder) {
  static final String NAME = "contents";

  private static final Pattern OF_CHAIN =
      Pattern.compile("(?:base-([1-9]\\d{0,8})/)?(?:" + Backup.SUMS + "|changes/head)");

  boolean exists() {
    return Files.exists(folder.resolve(NAME));
  }

  private List<String> entries() throws IOException {
    return exists()
        ? new String(Files.readAllBytes(folder.resolve(NAME)), UTF_8).lines().toList()
        : List.of();
  }

  /** The number of an entry's chain, or 0. */
  private static int chainOf(String entry) {
    Matcher parts = OF_CHAIN.matcher(entry);
    return !parts.matches() ? 0 : parts.group(1) == null ? 1 : Integer.parseInt(parts.group(1));
  }

  /**
   * Lists the origin and the files of some chains, the newest first. That one must be up to date.
   * So it has taken the place of any later one, which has been lost.
   */
  void add(List<Path> places) throws IOException {
    List<String> prefixes =
        places.stream()
            .map(place -> place.equals(folder) ? "" : place.getFileName() + "/")
            .toList();
    int newest = chainOf(prefixes.getFirst() + Backup.SUMS);
    change(
        entry -> chainOf(entry) > 0 && chainOf(entry) < newest,
        Stream.concat(
                Stream.of(Origin.NAME),
                prefixes.stream()
                    .flatMap(prefix -> Stream.of(prefix + Backup.SUMS, prefix + "changes/head")))
            .filter(this::has)
            .toList());
  }

  /** Forgets chains that are about to expire, and any before them that have been lost. */
  void remove(Set<Integer> expiring) throws IOException {
    int last = expiring.stream().reduce(0, Math::max);
    try {
      change(
          entry -> {
            int chain = chainOf(entry);
            return !expiring.contains(chain) && (chain == 0 || chain > last || has(entry));
          },
          List.of());
    } catch (IOException _) {
      // A full disk must be freed all the same. The next round writes the list again.
      Files.deleteIfExists(folder.resolve(NAME));
    }
  }

  private void change(Predicate<String> kept, Collection<String> added) throws IOException {
    List<String> present = entries();
    Set<String> next = new TreeSet<>(added);
    present.stream().filter(kept).forEach(next::add);
    if (!List.copyOf(next).equals(present)) {
      TextFiles.writePrivate(
          folder.resolve(NAME),
          next.stream().map(entry -> entry + "\n").collect(Collectors.joining()));
    }
  }

  private boolean has(String entry) {
    return (entry.equals(Origin.NAME) || chainOf(entry) > 0) && Files.exists(folder.resolve(entry));
  }

  void requireAll() throws IOException {
    require(entries());
  }

  void requireOrigin() throws IOException {
    require(entries().stream().filter(Origin.NAME::equals).toList());
  }

  /** Requires the files of the newest chain, for which no earlier one may stand in. */
  void requireNewest() throws IOException {
    List<String> entries = entries();
    int newest = entries.stream().mapToInt(Contents::chainOf).reduce(1, Math::max);
    require(entries.stream().filter(entry -> chainOf(entry) == newest).toList());
  }

  private void require(List<String> entries) {
    List<String> missing = entries.stream().filter(entry -> !has(entry)).toList();
    if (!missing.isEmpty()) {
      throw new Damaged(
          "%s lacks %s; copy it again, or delete the file '%s' to do without what is missing"
              .formatted(folder, String.join(", ", missing), NAME),
          -1);
    }
  }
}
