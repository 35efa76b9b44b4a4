package dev.hindsight.rdf;

import static dev.hindsight.rdf.NameWords.NAMED;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One way to write a date that is not in order as written. Applied to a name from {@link
 * NameWords}, it puts the largest units first.
 *
 * @param pattern has the groups y, m, d and t, for what else moves behind the date. Of those, d and
 *     t may be empty.
 */
record DateForm(Pattern pattern) implements UnaryOperator<String> {
  private static final String SIGN = "[-._, " + NAMED + "]";
  private static final String YEAR = NameWords.YEAR.pattern();
  private static final String MONTH = "(?:0[1-9]|1[0-2]|[1-9](?!\\d))";
  private static final String DAY = "(?:0[1-9]|[12]\\d|3[01]|[1-9](?!\\d))(?!" + NAMED + ")";
  private static final String LATER_TIME = "(?:[0-2]\\d(?:[0-5]\\d(?:[0-5]\\d\\d*)?)?)?(?!\\d)";

  /** Within a date. None reaches into digits that are a whole date, as in {@code 01_12202025}. */
  private static final String GAP =
      "(?:%s(?!(?:%s%s|%3$s%2$s)%s%s))".formatted(SIGN, DAY, MONTH, YEAR, LATER_TIME);

  private static final String ISO = YEAR + GAP + "*" + MONTH + GAP + "*" + DAY;

  /** A date with its year first, and the time or counters after it. */
  private static final String IN_ORDER =
      "(?:%s|\\d\\d(?<s>[-._])\\d\\d\\k<s>\\d\\d(?!\\d|\\k<s>))(?:[\\dTt]|%s)*+"
          .formatted(ISO, SIGN);

  /** Starts a date with two like gaps, no gaps, or a month's name. */
  private static final String REGULAR =
      "(?=\\d\\d?(?<g>%1$s)\\d\\d?\\k<g>\\d|\\d{6}|(?:\\d\\d?%1$s+)?\\d\\d%2$s)"
          .formatted(GAP, NAMED);

  /** With unlike gaps, it needs padded numbers: {@code 1.3_2026} is a version and a year. */
  private static final String REGULAR_OR_PADDED =
      "(?:%s|(?=\\d\\d%s*\\d\\d))".formatted(REGULAR, GAP);

  /** As in {@code Dec 31 13:48:00 UTC 2025}. */
  private static final String INNER_TIME =
      "(?<t>|(?<=%s.{0,5})%s+\\d\\d(?:[-._:]?\\d\\d){1,2}(?:%2$s+\\p{Alpha}{1,5})?(?=%2$s))"
          .formatted(NAMED, GAP);

  private static final String NOT_AMID_NUMBERS =
      "(?<!\\d%1$s\\d\\d%1$s)(?!(?<=\\d(?<b>[-._]))\\d\\d?(?:\\k<b>|%2$s))".formatted(SIGN, NAMED);

  /** As in {@code 10.6.240425}. */
  private static final String NO_VERSION =
      "(?!(?:\\d%1$s\\d\\d?|\\d\\d%1$s\\d)%1$s\\d{3})".formatted(SIGN);

  private static final String DAY_AND_NAME =
      "(?<d>%s)%s+(?<m>%s)%s(?<t>)".formatted(DAY, GAP, MONTH, NAMED);

  static final List<DateForm> FULL =
      Stream.concat(
              ofDayAndMonth(
                  IN_ORDER,
                  REGULAR_OR_PADDED,
                  "%s%s*(?<y>%s)(?=%s)".formatted(INNER_TIME, GAP, YEAR, LATER_TIME)),
              Stream.of(of(IN_ORDER, "(?<y>%s)%s+%s".formatted(YEAR, GAP, DAY_AND_NAME))))
          .toList();

  /** A month, a week or a quarter before its year. */
  static final DateForm PERIOD =
      of(
          IN_ORDER,
          "(?<m>\\d\\d?(?=%s)|0[1-9]|1[0-2])%1$s*(?!%s)(?<y>%s)(?!\\d)(?<d>)(?<t>)"
              .formatted(GAP, ISO, YEAR));

  /** Only a name's first date, since a time looks the same. So does the 18 of {@code Dec30_18}. */
  static final List<DateForm> SHORT_YEAR =
      ofDayAndMonth(
              ISO + "[^/]*+",
              NOT_AMID_NUMBERS + NO_VERSION + REGULAR,
              "%s?+(?!(?<!_.{1,3})_)%s*(?<y>[1-3]\\d)(?=%s)(?<t>[^/]*+)"
                  .formatted(NAMED, GAP, LATER_TIME))
          .toList();

  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern VERSION =
      Pattern.compile(
          "(?i)(?<=(?<!\\p{Alpha})(?:v|ver|version|r|rel|release)[-._ ]?)(?:[1-9]\\d?[-._]){2}");
  private static final Pattern YEAR_FIRST =
      Pattern.compile(
          "(?<y>%s)%s*(?<m>%s)%2$s*(?<d>%s|(?<=\\d{6})(?!\\d))".formatted(YEAR, GAP, MONTH, DAY));

  /**
   * Regular, and not after a year or a like pair, and no Unix time or date with a short year first.
   */
  private static final Pattern UNMISTAKABLE =
      Pattern.compile(
          "(?!(?<=(?<!\\d)20\\d\\d[-._])\\d{8})(?!(?<=(?<!\\d)\\d\\d(?<p>[-._]))\\d\\d\\k<p>)"
              + "(?!1[6-9]\\d{8}(?:\\d{3})?(?!\\d)|[23]\\d{9})"
              + REGULAR);

  record Date(String name, MatchResult match) {
    int number(String group) {
      return Integer.parseInt("0" + match.group(group));
    }

    int dayOfYear() {
      return number("m") * 31 + number("d");
    }

    /** A count of days, as if every month had 31. */
    int day() {
      return number("y") * 12 * 31 + dayOfYear();
    }

    /** The group of its day or of its month, whichever is written first. */
    String first() {
      return match.start("d") < match.start("m") ? "d" : "m";
    }

    /** Its day of the year, if its first number were the month. */
    int dayAsWritten() {
      return first().equals("d") ? number("d") * 31 + number("m") : dayOfYear();
    }

    private String text() {
      int end = Math.max(match.end("m"), Math.max(match.end("d"), match.end("y")));
      return name.substring(match.start(), end);
    }

    boolean isNamed() {
      return name.startsWith(NAMED, match.end("m"));
    }

    /** As in {@code v13.1.2025}. */
    boolean mayBeAVersion() {
      return at(VERSION, match.start()).findAny().isPresent();
    }

    boolean isDottedAndUnpadded() {
      return text().matches("([1-9]\\d?\\.){2}\\d+");
    }

    boolean hasGaps() {
      return !NUMBER.matcher(text()).matches();
    }

    boolean isUnmistakable() {
      return isNamed() || at(UNMISTAKABLE, match.start()).findAny().isPresent();
    }

    /** The date or month that starts with its year instead, if there is one. */
    Stream<Date> rival() {
      return isNamed() || !hasGaps()
          ? Stream.of()
          : at(YEAR_FIRST, match.start("y")).map(other -> new Date(name, other));
    }

    private Stream<MatchResult> at(Pattern pattern, int start) {
      return pattern.matcher(name).results().filter(found -> found.start() == start);
    }

    /** A pattern for any digits that are laid out like it. */
    private String layout() {
      return NUMBER
          .matcher(text().replace(".", "[.]"))
          .replaceAll(
              run ->
                  "[0-9]{%s}"
                      .formatted(run.end() - run.start() > 2 ? run.end() - run.start() : "1,2"));
    }
  }

  private static DateForm of(String skipped, String date) {
    return new DateForm(Pattern.compile("(?<!\\d)(?:%s|%s)".formatted(skipped, date)));
  }

  private static Stream<DateForm> ofDayAndMonth(String skipped, String start, String year) {
    String day = "(?<d>" + DAY + ")";
    String month = "(?<m>" + MONTH + ")";
    return Stream.of(day + GAP + "*" + month, month + GAP + "*" + day)
        .map(both -> of(skipped, start + both + year));
  }

  @Override
  public String apply(String name) {
    return pattern
        .matcher(name)
        .replaceAll(match -> match.group("m") == null ? "$0" : "${y}-${m}-${d}-${t}");
  }

  private List<Date> datesIn(String name) {
    return pattern
        .matcher(name)
        .results()
        .filter(match -> match.group("m") != null)
        .map(match -> new Date(name, match))
        .toList();
  }

  /**
   * The last date of each name that has one, since an earlier or a shared one may be a folder's.
   */
  List<Date> lastDates(List<String> names) {
    List<List<Date>> dates = names.stream().map(this::datesIn).toList();
    int shared = shared(dates);
    return dates.stream().filter(each -> each.size() > shared).map(List::getLast).toList();
  }

  /** One if all names begin with the same date, and otherwise none. */
  private static int shared(List<List<Date>> dates) {
    return dates.stream().allMatch(each -> !each.isEmpty())
            && dates.stream().map(each -> each.getFirst().text()).distinct().count() == 1
        ? 1
        : 0;
  }

  /**
   * How many dates the names have in this form, without one that they share, which tells nothing.
   * None if some have digits of the same layout that are no date.
   */
  long fit(List<String> names) {
    List<List<Date>> dates = names.stream().map(this::datesIn).toList();
    if (dates.stream().map(each -> each.stream().map(Date::text).toList()).distinct().count() < 2) {
      return 0;
    }
    Pattern alike =
        Pattern.compile(
            dates.stream()
                .flatMap(List::stream)
                .map(Date::layout)
                .distinct()
                .collect(Collectors.joining("|", "(?<!\\d)(?:", ")")));
    boolean byChance =
        names.stream()
                .map(name -> alike.matcher(name).results().count() - datesIn(name).size())
                .distinct()
                .count()
            > 1;
    int shared = shared(dates);
    return byChance ? 0 : dates.stream().mapToLong(each -> each.size() - shared).sum();
  }
}
