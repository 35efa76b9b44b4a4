package dev.hindsight.rdf;

import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The order that the names of some patches mean. */
public final class NameOrder {
  public static final String UNCLEAR =
      "the names of its patches can be ordered in two ways; pad numbers with zeros and put years first, or list the files in order";

  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  /** What follows the shared start of two names, if they differ in a counter. */
  private static final Pattern COUNTER = Pattern.compile("(?s)\\d+(\\P{Alnum}.*)?");

  /** Dotted numbers that are no fractions: 1.10, or 2026.9.3. */
  private static final Pattern VERSION =
      Pattern.compile("(?<![\\d.])\\d+\\.(\\d+0|\\d+\\.\\d+)(?!\\.?\\d)");

  private static final String YEAR = "(?<y>(?:19|20)\\d\\d)(?!\\d)";
  private static final Pattern YEAR_FIRST =
      Pattern.compile("(?<!\\d)" + YEAR + "[-._]\\d{1,3}[-._]\\d");
  private static final Pattern ANY_YEAR = Pattern.compile(YEAR);
  private static final Pattern WORD = Pattern.compile("\\p{Alpha}{3,}");

  /** The ways to write a date with the year last, the fuller ones first. */
  private static final List<List<Pattern>> YEAR_LAST =
      List.of(List.of(date("d-m-"), date("m-d-")), List.of(date("m[-._ ]")));

  private static final Comparator<String> BY_NUMBERS =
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

  /** Whether the names may mean the order in which they are given. */
  public static boolean allows(List<String> names) {
    return orders(names).stream()
        .anyMatch(
            order -> order.isEmpty() || names.equals(names.stream().sorted(order.get()).toList()));
  }

  /** A name without its endings. Beside a year, a month's name becomes a number that no day is. */
  public static String plain(String name) {
    String stem = Syntax.stemOf(name);
    return ANY_YEAR.matcher(stem).find()
        ? WORD.matcher(stem).replaceAll(word -> numberIfMonth(word.group()))
        : stem;
  }

  private static String numberIfMonth(String word) {
    return Stream.of(Month.values())
        .filter(month -> month.name().startsWith(word.toUpperCase(Locale.ROOT)))
        .map(month -> String.format(Locale.ROOT, "%03d", month.getValue()))
        .findAny()
        .orElse(word);
  }

  private static Pattern date(String layout) {
    String fields =
        layout
            .replaceAll("(?<=[dm])-", "[-._ ]?")
            .replace("d", "(?<d>[0-2]\\d|3[01]|\\d(?=\\D))")
            .replace("m", "(?<m>0?(?:0[1-9]|1[0-2])|[1-9](?=\\D))");
    return Pattern.compile("(?<!\\d)" + fields + YEAR);
  }

  /** One for each way in which the names' dates can be read. */
  private static List<Optional<Comparator<String>>> orders(List<String> names) {
    return readings(names).stream()
        .map(
            reading ->
                ofStems(names.stream().map(reading).toList())
                    .map(order -> Comparator.comparing(reading, order)))
        .toList();
  }

  private static List<UnaryOperator<String>> readings(List<String> names) {
    List<String> numbered =
        names.stream().map(NameOrder::plain).filter(NUMBER.asPredicate()).toList();
    for (List<Pattern> ways : YEAR_LAST) {
      List<UnaryOperator<String>> readings = new ArrayList<>();
      for (Pattern date : ways) {
        if (numbered.stream().allMatch(name -> hasDate(name, date))) {
          readings.add(
              name ->
                  date.matcher(plain(name))
                      .replaceFirst(
                          date.namedGroups().containsKey("d") ? "${y}-${m}-${d}" : "${y}-${m}"));
        }
      }
      if (!readings.isEmpty()) {
        return readings;
      }
    }
    return List.of(NameOrder::plain);
  }

  /** What follows a date with its year first is a time or a counter. */
  private static boolean hasDate(String name, Pattern yearLast) {
    Matcher last = yearLast.matcher(name);
    Matcher first = YEAR_FIRST.matcher(name);
    return last.find() && !(first.find() && first.start() < last.start());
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
