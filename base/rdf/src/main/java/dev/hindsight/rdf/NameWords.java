package dev.hindsight.rdf;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Turns the English words of the dates in files' names into numbers. */
public final class NameWords {
  /** Follows the number that has replaced a month's name. */
  static final String NAMED = "§";

  static final Pattern YEAR = Pattern.compile("(?:19|20)\\d\\d");

  private static final Pattern WORD = Pattern.compile("(\\d?)(\\p{Alpha}{2,})");
  private static final Pattern ORDINAL = Pattern.compile("(?i)\\d(st|nd|rd|th)");

  /** As in {@code 31OctT0341}. */
  private static final Pattern T_BEFORE_TIME =
      Pattern.compile("(?i)(?<=\\d\\p{Punct}?\\p{Alpha}{3})t(?!\\p{Alpha})");

  /** A time after a whole date. In {@code 2026-01-05_pm}, the 5 is no hour. */
  private static final Pattern HALF_DAY =
      Pattern.compile(
          "(?i)((?:\\d{8}|\\d{4}(?:\\P{Alnum}+\\d\\d?){2}|(?:\\d\\d?[^/\\p{Alnum}]+){2}\\d{4})\\D+)"
              + "(1[0-2]|0?[1-9])((?:[-._:]?[0-5]\\d){0,2})[-_\\h]?([ap])m(?!\\p{Alpha})");

  private NameWords() {}

  /**
   * Gives each of these names without its endings. Words are taken for a date's beside a year, or
   * if every file has a month. Beside {@code 0deb}, {@code 0dec} is a code.
   */
  public static UnaryOperator<String> of(List<String> names) {
    boolean allHaveMonths = names.stream().allMatch(NameWords::hasMonth);
    boolean areCodes = areCodes(names);
    return name -> {
      String stem = Syntax.stemOf(name);
      return allHaveMonths || (!areCodes && YEAR.matcher(stem).find()) ? inNumbers(stem) : stem;
    };
  }

  /**
   * Like {@link #of}, but any words may be a date's if the names have several months among them.
   */
  public static UnaryOperator<String> ofAllMonths(List<String> names) {
    return names.stream().flatMap(NameWords::months).distinct().count() > 1 && !areCodes(names)
        ? name -> inNumbers(Syntax.stemOf(name))
        : of(names);
  }

  private static boolean areCodes(List<String> names) {
    return !names.stream().allMatch(NameWords::hasMonth)
        && names.stream().anyMatch(NameWords::hasMonth)
        && names.stream().map(name -> name.replaceAll("\\p{XDigit}", "0")).distinct().count() == 1;
  }

  private static String inNumbers(String stem) {
    return HALF_DAY
        .matcher(words(stem).replaceAll(NameWords::ofWord))
        .replaceAll(NameWords::ofTime);
  }

  private static Matcher words(String name) {
    return WORD.matcher(T_BEFORE_TIME.matcher(name).replaceAll("_"));
  }

  private static Stream<Month> months(String name) {
    return words(name).results().flatMap(word -> meaning(word.group(2), Month.values()).stream());
  }

  private static boolean hasMonth(String name) {
    return months(name.substring(name.lastIndexOf('/') + 1)).findAny().isPresent();
  }

  private static String ofTime(MatchResult time) {
    int hour =
        Integer.parseInt(time.group(2)) % 12 + (time.group(4).equalsIgnoreCase("p") ? 12 : 0);
    return Matcher.quoteReplacement(time.group(1) + padded(hour) + time.group(3));
  }

  private static String ofWord(MatchResult word) {
    if (ORDINAL.matcher(word.group()).matches()
        || meaning(word.group(2), DayOfWeek.values()).isPresent()) {
      return "$1";
    }
    String before = word.group(1).isEmpty() ? "" : "$1-";
    return meaning(word.group(2), Month.values())
        .map(month -> before + padded(month.getValue()) + NAMED)
        .orElse("$0");
  }

  private static String padded(int number) {
    return String.format(Locale.ROOT, "%02d", number);
  }

  private static <T extends Enum<T>> Optional<T> meaning(String word, T[] names) {
    String start = word.toUpperCase(Locale.ROOT);
    return Stream.of(names)
        .filter(name -> start.length() >= 3 && name.name().startsWith(start))
        .findAny();
  }
}
