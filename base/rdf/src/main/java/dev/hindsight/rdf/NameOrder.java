package dev.hindsight.rdf;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The order that the names of some patches mean. */
public final class NameOrder {
  public static final String UNCLEAR =
      "the names of its patches have one order as text and another by their numbers; pad the numbers with zeros, or list the files in order";

  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  /** What follows the shared start of two names, if they differ in a counter. */
  private static final Pattern COUNTER = Pattern.compile("(?s)\\d+(\\P{Alnum}.*)?");

  /** Dotted numbers that are no fractions: 1.10, or 2026.9.3. */
  private static final Pattern VERSION =
      Pattern.compile("(?<![\\d.])\\d+\\.(\\d+0|\\d+\\.\\d+)(?!\\.?\\d)");

  private static final Comparator<String> BY_NUMBERS =
      Comparator.comparing(NameOrder::key).thenComparing(Comparator.naturalOrder());

  private NameOrder() {}

  /**
   * Counters go by number, with 2 before 10. Other names of one layout, such as those in
   * hexadecimal, go as text. Empty if either order may be meant, as for 1.9 and 1.11.
   */
  public static Optional<Comparator<String>> of(List<String> names) {
    List<String> asText = names.stream().sorted().toList();
    boolean areVersions = names.stream().anyMatch(VERSION.asPredicate());
    if (IntStream.range(1, asText.size())
        .allMatch(at -> agreeOrCount(asText.get(at - 1), asText.get(at), areVersions))) {
      return Optional.of(BY_NUMBERS);
    }
    return names.stream().map(name -> name.replaceAll("\\p{Alnum}", "0")).distinct().count() == 1
        ? Optional.of(Comparator.naturalOrder())
        : Optional.empty();
  }

  private static boolean agreeOrCount(String first, String second, boolean areVersions) {
    if (BY_NUMBERS.compare(first, second) <= 0) {
      return true;
    }
    String shared =
        first
            .substring(0, Arrays.mismatch(first.toCharArray(), second.toCharArray()))
            .replaceFirst("\\d+$", "");
    return (areVersions || !shared.matches("(?s).*\\d\\."))
        && COUNTER.matcher(first.substring(shared.length())).matches()
        && COUNTER.matcher(second.substring(shared.length())).matches();
  }

  /** Puts each number's length before it. */
  private static String key(String name) {
    return NUMBER.matcher(name).replaceAll(number -> "1".repeat(number.group(1).length()) + "0$1");
  }
}
