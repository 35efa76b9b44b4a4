package dev.hindsight.cli.client;

import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.NameOrder;
import dev.hindsight.rdf.NameWords;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Patches apply as they are listed, unless a shell has listed them for a wildcard: it puts 10
 * before 2. Their numbers then decide.
 */
final class PatchOrder {
  private static final Pattern SERIES = Pattern.compile("(\\D*?)\\p{Punct}*(\\d.*)?$");
  private static final Pattern SERIES_AND_NUMBER = Pattern.compile("(\\D*\\d*).*");

  private PatchOrder() {}

  static List<Path> of(List<Path> listed) {
    // Most locales pass over case and punctuation.
    if (!isSorted(listed, Path::toString)
        && !isSorted(listed, path -> lowerCase(path).replaceAll("\\p{Punct}| ", ""))) {
      return ofSeveralWords(listed);
    }
    List<Path> numbered = runs(listed, SERIES).stream().flatMap(PatchOrder::sorted).toList();
    if (listed.equals(numbered)) {
      return listed;
    }
    Usage.require(
        !listed.equals(numbered.reversed()),
        "%s is listed before %s, perhaps by a wildcard; list the patches in rising order, or load them one by one"
            .formatted(listed.getFirst(), listed.getLast()));
    System.err.println("Applying the patches in the order of their numbers.");
    return numbered;
  }

  /** No one wildcard gave the list, but one may have given a part of it. */
  private static List<Path> ofSeveralWords(List<Path> listed) {
    return Stream.of(SERIES, SERIES_AND_NUMBER)
        .map(start -> runs(listed, start))
        .filter(parts -> parts.size() > 1)
        .findFirst()
        .map(parts -> parts.stream().flatMap(part -> of(part).stream()).toList())
        .orElse(listed);
  }

  /** The runs of paths that start alike, after what all of them share. */
  private static List<List<Path>> runs(List<Path> patches, Pattern start) {
    UnaryOperator<String> words =
        NameWords.ofAllMonths(patches.stream().map(Path::toString).toList());
    int shared =
        StringUtils.stripEnd(
                StringUtils.getCommonPrefix(
                    patches.stream().map(Path::toString).map(words).toArray(String[]::new)),
                "0123456789")
            .length();
    List<List<Path>> runs = new ArrayList<>();
    String last = null;
    for (Path patch : patches) {
      String key =
          start.matcher(words.apply(patch.toString()).substring(shared)).replaceFirst("$1");
      if (!key.equals(last)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(patch);
      last = key;
    }
    return runs;
  }

  private static Stream<Path> sorted(List<Path> series) {
    List<String> names = series.stream().map(PatchOrder::lowerCase).toList();
    Optional<Comparator<String>> order = NameOrder.of(names);
    Usage.require(
        order.isPresent() || NameOrder.areFractions(names), "the list: " + NameOrder.UNCLEAR);
    return order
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
