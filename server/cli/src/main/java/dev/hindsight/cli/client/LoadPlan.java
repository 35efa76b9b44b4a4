package dev.hindsight.cli.client;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.ForeignFormat;
import dev.hindsight.rdf.NameOrder;
import dev.hindsight.rdf.Syntax;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.io.FileUtils;

/** Works out which files go to which store, and refuses a bad request before any is sent. */
final class LoadPlan {

  private LoadPlan() {}

  /** The RDF files in a folder, in the order of their names, or else the file itself. */
  static List<Path> expand(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Usage.require(
          path.equals(Upload.STANDARD_INPUT) || Files.exists(path), "no such file: " + path);
      Usage.require(
          path.equals(Upload.STANDARD_INPUT) || Files.isReadable(path), "cannot read " + path);
      return List.of(path);
    }
    List<Path> files = new ArrayList<>();
    try (Stream<Path> entries = Files.list(path)) {
      for (Path entry : entries.sorted().toList()) {
        if (!Files.isDirectory(entry)
            && !nameOf(entry).startsWith(".")
            && isRdf(entry)
            && !isNeedlessArchive(entry)) {
          // Such as a link to nothing. The others must not pass for the whole folder.
          Usage.require(
              Files.isRegularFile(entry) && Files.isReadable(entry), "cannot read " + entry);
          files.add(entry);
        } else {
          System.err.println(
              "Skipping %s: %s."
                  .formatted(
                      TextTable.printable(entry.toString()),
                      foreignProblem(entry)
                          .orElse(
                              isNeedlessArchive(entry)
                                  ? "it has no RDF file that is not unpacked beside it"
                                  : "not an RDF file")));
        }
      }
    }
    Usage.require(!files.isEmpty(), path + " has no RDF files, such as NAME.nt.gz or NAME.ttl");
    if (files.stream().allMatch(LoadPlan::isPatch)) {
      Comparator<String> byName =
          NameOrder.of(files.stream().map(LoadPlan::nameOf).toList())
              .orElseThrow(() -> Usage.error(path + ": " + NameOrder.UNCLEAR));
      files.sort(Comparator.comparing(LoadPlan::nameOf, byName));
    }
    return files;
  }

  /** Whether a file is named as a patch, or is an archive of those. */
  static boolean isPatch(Path file) {
    return archived(file)
        .map(entries -> entries.stream().map(ZipEntry::getName))
        .orElseGet(() -> Stream.of(nameOf(file)))
        .anyMatch(name -> Syntax.ofFile(name) == Syntax.PATCH);
  }

  private static boolean isNeedlessArchive(Path file) {
    return archived(file)
        .filter(entries -> entries.stream().allMatch(entry -> isUnpacked(entry, file)))
        .isPresent();
  }

  private static boolean isUnpacked(ZipEntry entry, Path archive) {
    if (entry.getName().contains("/")) {
      return false;
    }
    Path loose = archive.resolveSibling(entry.getName());
    try {
      return Files.size(loose) == entry.getSize()
          && FileUtils.checksumCRC32(loose.toFile()) == entry.getCrc();
    } catch (IOException absent) {
      return false;
    }
  }

  /**
   * The RDF files in an archive. Empty for other files, and for one that the gateway must judge.
   */
  private static Optional<List<? extends ZipEntry>> archived(Path file) {
    if (!Syntax.isArchive(nameOf(file)) || !Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (ZipFile zip = new ZipFile(file.toFile())) {
      return Optional.of(
          zip.stream()
              .filter(
                  entry ->
                      Syntax.ofFile(entry.getName()) != null
                          && !Syntax.isOfFileManager(entry.getName()))
              .toList());
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** What a file is and what to do, if its name is that of a format that cannot be loaded. */
  static Optional<String> foreignProblem(Path file) {
    return Optional.ofNullable(ForeignFormat.ofFile(nameOf(file))).map(ForeignFormat::problem);
  }

  static boolean isRdf(Path file) {
    return Syntax.ofFile(nameOf(file)) != null || Syntax.isArchive(nameOf(file));
  }

  /**
   * Gives each file to the store with the longest name that, followed by a dot, begins the file's.
   * Case matters only where it tells two stores apart.
   */
  static Map<String, List<Path>> byStore(List<Path> files, List<String> stores) {
    Map<String, List<Path>> plan = new LinkedHashMap<>();
    for (Path file : files) {
      String store =
          storeOf(file, stores)
              .orElseThrow(
                  () ->
                      new HindsightException(
                          ErrorCode.UNKNOWN_STORE,
                          "%s names no store, so nothing was loaded; give --store, or call it after one of: %s"
                              .formatted(file, String.join(", ", stores))));
      plan.computeIfAbsent(store, _ -> new ArrayList<>()).add(file);
    }
    return plan;
  }

  static Optional<String> storeOf(Path file, List<String> stores) {
    String name = nameOf(file);
    return stores.stream()
        .filter(each -> name.regionMatches(true, 0, each + ".", 0, each.length() + 1))
        .max(Comparator.comparingInt(String::length).thenComparing(each -> name.startsWith(each)));
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
