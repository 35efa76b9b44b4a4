package dev.hindsight.cli.client;

import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.NameOrder;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Patches apply as they are listed, unless a shell has listed them for a wildcard: it puts 10
 * before 2. Their numbers then decide.
 */
final class PatchOrder {
  private PatchOrder() {}

  static List<Path> of(List<Path> listed) {
    List<Path> numbered = byNumbers(listed);
    // Most locales pass over case and punctuation.
    if (listed.equals(numbered)
        || !(isSorted(listed, Path::toString)
            || isSorted(listed, path -> lowerCase(path).replaceAll("\\p{Punct}| ", "")))) {
      return listed;
    }
    Usage.require(
        !listed.equals(numbered.reversed()),
        "%s is listed before %s, perhaps by a wildcard; list the patches in rising order, or load them one by one"
            .formatted(listed.getFirst(), listed.getLast()));
    System.err.println("Applying the patches in the order of their numbers.");
    return numbered;
  }

  /** Sorts each series, whose paths first differ in a number. */
  private static List<Path> byNumbers(List<Path> patches) {
    int shared =
        StringUtils.stripEnd(
                StringUtils.getCommonPrefix(
                    patches.stream().map(Path::toString).toArray(String[]::new)),
                "0123456789")
            .length();
    return patches.stream()
        .collect(
            Collectors.groupingBy(
                path -> path.toString().substring(shared).replaceFirst("\\d.*", ""),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .flatMap(PatchOrder::sorted)
        .toList();
  }

  private static Stream<Path> sorted(List<Path> series) {
    return NameOrder.of(series.stream().map(PatchOrder::lowerCase).toList())
        .map(byName -> series.stream().sorted(Comparator.comparing(PatchOrder::lowerCase, byName)))
        .orElseGet(series::stream);
  }

  private static String lowerCase(Path path) {
    return path.toString().toLowerCase(Locale.ROOT);
  }

  private static boolean isSorted(List<Path> paths, Function<Path, String> text) {
    return paths.equals(paths.stream().sorted(Comparator.comparing(text)).toList());
  }
}
