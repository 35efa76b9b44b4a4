package dev.hindsight.rdf;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ways in which the dates in some files' names can be read. Each puts their years first. */
public final class NameDates {
  /** Follows the number that has replaced a month's name. */
  private static final String NAMED = "§";

  private static final String CENTURY = "(?:19|20)";
  private static final String YEAR = "(?<y>" + CENTURY + "\\d\\d)(?!\\d)";
  private static final String MONTH = "(?:0[1-9]|1[0-2]|[1-9](?!\\d))";
  private static final String DAY = "(?:0[1-9]|[12]\\d|3[01]|[1-9](?!\\d))(?!" + NAMED + ")";
  private static final String GAP = "[-._, " + NAMED + "]";

  private static final Pattern ANY_YEAR = Pattern.compile(YEAR);
  private static final Pattern WORD = Pattern.compile("(\\d?)(\\p{Alpha}{2,})");
  private static final Pattern ORDINAL = Pattern.compile("(?i)\\d(st|nd|rd|th)");

  /** Three pairs of digits, of which the first or the last may be a year. */
  private static final String PAIRS = "(?<!\\p{Alpha})\\d\\d(?<s>[-._])\\d\\d\\k<s>\\d\\d(?!\\d)";

  private static final String YEAR_FIRST = CENTURY + "\\d\\d" + GAP + "*" + MONTH + GAP + "*" + DAY;

  private static final String YEAR_LAST =
      "(?!" + CENTURY + "\\d\\d(?<t>[-._])" + MONTH + "\\k<t>" + DAY + "(?!\\d|\\k<t>\\d))" + YEAR;

  private static final List<Form> FULL =
      Form.ofDays(YEAR_FIRST + "|" + PAIRS, GAP + "*", YEAR_LAST);
  private static final List<Form> SHORT = Form.ofDays(YEAR_FIRST, GAP, "(?<y>[1-3]\\d)(?!\\d)");

  /** A month, a week or a quarter before its year, unless it is a counter. */
  private static final Form PERIOD =
      Form.of(
          YEAR_FIRST + "|" + PAIRS,
          "(?<m>\\d\\d?(?=%s)|0[1-9]|1[0-2])(?<d>)%1$s*(?!%s)%s".formatted(GAP, YEAR_FIRST, YEAR));

  /** One way to write a date with its year last. */
  private record Form(Pattern pattern) implements UnaryOperator<String> {
    /** The numbers after one of the {@code others} are a time or a counter. */
    static Form of(String others, String date) {
      return new Form(
          Pattern.compile("(?<!\\d)(?:(?:%s)(?:\\d|%s)*+|%s)".formatted(others, GAP, date)));
    }

    static List<Form> ofDays(String others, String gap, String year) {
      String day = "(?<d>" + DAY + ")";
      String month = "(?<m>" + MONTH + ")";
      // Its two gaps are alike, unless the month has a name.
      String gaps =
          "%%s(?=%1$s|%2$s\\d+%1$s|(?<g>%2$s)\\d\\d?\\k<g>\\d)%2$s%%s%2$s".formatted(NAMED, gap);
      return List.of(
          of(others, gaps.formatted(day, month) + year),
          of(others, gaps.formatted(month, day) + year));
    }

    /** The last, since an earlier one may be a folder's. */
    Stream<MatchResult> dateIn(String name) {
      return dates(name).reduce((_, later) -> later).stream();
    }

    Stream<MatchResult> dates(String name) {
      return pattern.matcher(plain(name)).results().filter(date -> date.group("y") != null);
    }

    @Override
    public String apply(String name) {
      return pattern
          .matcher(plain(name))
          .replaceAll(date -> date.group("y") == null ? "$0" : "${y}-${m}-${d}");
    }
  }

  private NameDates() {}

  /** A name without its endings. Beside a year, the words of a date go or become numbers. */
  public static String plain(String name) {
    String stem = Syntax.stemOf(name);
    return ANY_YEAR.matcher(stem).find() ? WORD.matcher(stem).replaceAll(NameDates::plain) : stem;
  }

  private static String plain(MatchResult word) {
    if (ORDINAL.matcher(word.group()).matches()
        || meaning(word.group(2), DayOfWeek.values()).isPresent()) {
      return "$1";
    }
    String before = word.group(1).isEmpty() ? "" : "$1-";
    return meaning(word.group(2), Month.values())
        .map(month -> before + String.format(Locale.ROOT, "%02d", month.getValue()) + NAMED)
        .orElse("$0");
  }

  private static <T extends Enum<T>> Optional<T> meaning(String word, T[] names) {
    String start = word.toUpperCase(Locale.ROOT);
    return Stream.of(names)
        .filter(name -> start.length() >= 3 && name.name().startsWith(start))
        .findAny();
  }

  /** Every likely reading. There is at least one. */
  static List<UnaryOperator<String>> readings(List<String> names) {
    List<UnaryOperator<String>> readings = new ArrayList<>(fitting(FULL, names));
    if (!readings.isEmpty()) {
      return readings;
    }
    if (!fitting(List.of(PERIOD), names).isEmpty()) {
      return ofPeriods(names);
    }
    readings.add(NameDates::plain);
    fitting(SHORT, names).stream().filter(form -> endsInYears(form, names)).forEach(readings::add);
    return readings;
  }

  /** The forms that find the most dates. A date that all names share tells nothing. */
  private static List<Form> fitting(List<Form> forms, List<String> names) {
    long most = forms.stream().mapToLong(form -> datesIn(names, form)).max().orElseThrow();
    return forms.stream().filter(form -> most > 0 && datesIn(names, form) == most).toList();
  }

  private static long datesIn(List<String> names, Form form) {
    Map<String, Set<Integer>> countsByLayout = new HashMap<>();
    List<List<String>> dates = new ArrayList<>();
    for (String name : names) {
      dates.add(form.dates(name).map(MatchResult::group).toList());
      countsByLayout
          .computeIfAbsent(plain(name).replaceAll("\\d", "0"), _ -> new HashSet<>())
          .add(dates.getLast().size());
    }
    // If a name of the same layout has no date there, those digits are a time or a counter.
    boolean byChance = countsByLayout.values().stream().anyMatch(counts -> counts.size() > 1);
    return byChance || dates.stream().distinct().count() < 2
        ? 0
        : dates.stream().mapToLong(List::size).sum();
  }

  /** A number before a year may be a counter. The reading that leaves no gaps is the one meant. */
  private static List<UnaryOperator<String>> ofPeriods(List<String> names) {
    if (names.stream().flatMap(PERIOD::dateIn).allMatch(date -> date.group().contains(NAMED))) {
      return List.of(PERIOD);
    }
    List<UnaryOperator<String>> both = List.of(PERIOD, NameDates::plain);
    List<UnaryOperator<String>> gapless =
        both.stream().filter(reading -> hasNoGaps(names, reading)).toList();
    return gapless.isEmpty() ? both : gapless;
  }

  private static boolean hasNoGaps(List<String> names, UnaryOperator<String> reading) {
    List<MatchResult> dates =
        names.stream()
            .sorted(Comparator.comparing(reading, NameOrder.BY_NUMBERS))
            .flatMap(PERIOD::dateIn)
            .toList();
    return IntStream.range(1, dates.size())
        .allMatch(at -> follows(dates.get(at), dates.get(at - 1)));
  }

  private static boolean follows(MatchResult date, MatchResult last) {
    return date.group().equals(last.group())
        || number(date, "m") == number(last, "m") + 1
        || (number(date, "m") == 1 && number(date, "y") == number(last, "y") + 1);
  }

  /** The years of a series differ less than its days. */
  private static boolean endsInYears(Form form, List<String> names) {
    return spread(form, names, "y") < spread(form, names, "d");
  }

  private static int spread(Form form, List<String> names, String field) {
    IntSummaryStatistics all =
        names.stream()
            .flatMap(form::dates)
            .mapToInt(date -> number(date, field))
            .summaryStatistics();
    return all.getMax() - all.getMin();
  }

  private static int number(MatchResult date, String field) {
    return Integer.parseInt(date.group(field));
  }
}
