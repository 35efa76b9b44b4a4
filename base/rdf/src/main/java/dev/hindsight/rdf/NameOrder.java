package dev.hindsight.rdf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The order that the names of some patches mean. */
public final class NameOrder {
  public static final String UNCLEAR =
      "the names of its patches can be ordered in two ways; to give the order, begin each name with a counter such as 001_, write dates as 2026-01-31, or load the files one by one";

  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  /** What follows the shared start of two names, if they differ in a counter. */
  private static final Pattern COUNTER = Pattern.compile("(?s)\\d+(\\P{Alnum}.*)?");

  /** Dotted numbers that are no fractions: 1.10, or 2026.9.3. */
  private static final Pattern VERSION =
      Pattern.compile("(?<![\\d.])\\d+\\.(\\d+0|\\d+\\.\\d+)(?!\\.?\\d)");

  private static final Pattern FRACTION = Pattern.compile("(?<=\\d\\.)\\d+");

  static final Comparator<String> BY_NUMBERS =
      Comparator.comparing(NameOrder::key).thenComparing(Comparator.naturalOrder());

  private NameOrder() {}

  /**
   * Counters go by number, with 2 before 10, and dates by the calendar. Other names of one layout,
   * such as those in hexadecimal, go as text. Empty if two orders may be meant, as for 1.9 and
   * 1.11.
   */
  public static Optional<Comparator<String>> of(List<String> names) {
    List<Optional<Comparator<String>>> orders = orders(names);
    long outcomes =
        orders.stream()
            .map(order -> order.map(each -> names.stream().sorted(each).toList()))
            .distinct()
            .count();
    return outcomes == 1 ? orders.getFirst() : Optional.empty();
  }

  /**
   * Whether names that have no order of their own are likely to be in order as text. That takes
   * fractions such as 7.125 and 7.5, between which a counter would have skipped too much.
   */
  public static boolean areFractions(List<String> names) {
    IntSummaryStatistics digits =
        names.stream()
            .flatMap(name -> FRACTION.matcher(name).results())
            .mapToInt(fraction -> fraction.group().length())
            .summaryStatistics();
    return digits.getCount() == names.size()
        && digits.getMax() - digits.getMin() > 1
        && orders(names).stream().allMatch(Optional::isEmpty);
  }

  /** One for each way in which the names can be read. It is empty if that way gives none. */
  private static List<Optional<Comparator<String>>> orders(List<String> names) {
    List<Optional<Comparator<String>>> orders = new ArrayList<>();
    for (UnaryOperator<String> words : List.of(NameWords.of(names), NameWords.ofAllMonths(names))) {
      List<String> plain = names.stream().map(words).toList();
      for (UnaryOperator<String> reading : NameDates.readings(plain)) {
        orders.add(order(names, name -> reading.apply(words.apply(name))));
        if (YearlessDates.mayReorder(plain.stream().map(reading).toList())) {
          orders.add(Optional.empty());
        }
      }
    }
    return orders;
  }

  private static Optional<Comparator<String>> order(
      List<String> names, UnaryOperator<String> reading) {
    Map<String, String> read = new HashMap<>();
    UnaryOperator<String> once = name -> read.computeIfAbsent(name, reading);
    return ofStems(names.stream().map(once).toList())
        .map(order -> Comparator.comparing(once, order));
  }

  private static Optional<Comparator<String>> ofStems(List<String> names) {
    List<String> asText = names.stream().sorted().toList();
    boolean areVersions = names.stream().anyMatch(VERSION.asPredicate());
    // Such as 2of12 and 10of12. Letters among digits are otherwise a sign of a code.
    boolean areCounters = haveOneLayout(names, "\\d+");
    if (IntStream.range(1, asText.size())
        .allMatch(
            at -> agreeOrCount(asText.get(at - 1), asText.get(at), areVersions, areCounters))) {
      return Optional.of(BY_NUMBERS);
    }
    return haveOneLayout(names, "\\p{Alnum}")
        ? Optional.of(Comparator.naturalOrder())
        : Optional.empty();
  }

  private static boolean haveOneLayout(List<String> names, String varying) {
    return names.stream().map(name -> name.replaceAll(varying, "0")).distinct().count() == 1;
  }

  private static boolean agreeOrCount(
      String first, String second, boolean areVersions, boolean areCounters) {
    if (BY_NUMBERS.compare(first, second) <= 0) {
      return true;
    }
    String shared =
        first
            .substring(0, Arrays.mismatch(first.toCharArray(), second.toCharArray()))
            .replaceFirst("\\d+$", "");
    return (areVersions || !shared.matches("(?s).*\\d\\."))
        && (areCounters
            || Stream.of(first, second)
                .allMatch(name -> COUNTER.matcher(name.substring(shared.length())).matches()));
  }

  /** Puts each number's length before it. */
  private static String key(String name) {
    return NUMBER.matcher(name).replaceAll(number -> "1".repeat(number.group(1).length()) + "0$1");
  }
}
