package dev.hindsight.rdf;

import static dev.hindsight.rdf.NameWords.NAMED;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/**
 * Days and months with no year, such as {@code 12-30} and {@code 01-02}. They look like counters,
 * and may cross a new year, so they never give an order. They only put the written one in doubt.
 */
final class YearlessDates {
  private static final int MONTH = 31;
  private static final int YEAR = 12 * MONTH;

  /** Two numbers, or a month's name with or without a day. */
  private static final Pattern PAIR =
      Pattern.compile(
          "(?!%1$s)(?<a>\\d\\d|\\d(?=[-._ ]+\\d))(?<named>%2$s?)(?:(?<gap>[-._ /]*)(?<b>\\d\\d|(?<!\\d)\\d)(?<last>%2$s?)|(?<=%2$s))"
              .formatted(NameWords.YEAR.pattern(), NAMED));

  private static final Pattern ENDS_IN_A_YEAR =
      Pattern.compile("(?s).*(?<!\\d)" + NameWords.YEAR.pattern() + "\\P{Alnum}*");

  /** What follows is a time. */
  private static final Pattern ENDS_IN_A_DATE =
      Pattern.compile("(?s).*(?:" + NAMED + "|\\d\\d[-._]\\d\\d|\\d{6})[^/\\d]*");

  private static final Pattern THROUGH_A_NUMBER = Pattern.compile("(?s)(\\D*\\d*).*");

  private record Pair(int first, int second, MatchResult match) {
    boolean namesFirst() {
      return !match.group("named").isEmpty();
    }

    boolean namesSecond() {
      return NAMED.equals(match.group("last"));
    }

    String gap() {
      return StringUtils.defaultString(match.group("gap"));
    }

    boolean isPadded() {
      return match.group("a").length() == 2 && StringUtils.length(match.group("b")) == 2;
    }

    /** Its day of the year, or -1. */
    int day(boolean monthFirst) {
      int month = monthFirst ? first : second;
      int day = monthFirst ? second : first;
      boolean valid = month >= 1 && month <= 12 && day >= 1 && day <= MONTH;
      return valid && !(monthFirst ? namesSecond() : namesFirst()) ? month * MONTH + day : -1;
    }
  }

  private YearlessDates() {}

  /**
   * Whether names from {@link NameWords} have another order, if they first differ in such dates.
   */
  static boolean mayReorder(List<String> names) {
    String before =
        StringUtils.stripEnd(
            StringUtils.getCommonPrefix(names.toArray(String[]::new)), "0123456789");
    List<Pair> pairs =
        names.stream()
            .sorted(NameOrder.BY_NUMBERS)
            .map(name -> PAIR.matcher(name).region(before.length(), name.length()))
            .filter(Matcher::lookingAt)
            .map(YearlessDates::pair)
            .toList();
    // One file, such as the first, may have no date.
    if (pairs.size() < Math.max(2, names.size() - 1)) {
      return mayReorderAPart(names, before.length());
    }
    Pair one = pairs.getFirst();
    boolean timed = !one.namesSecond() && ENDS_IN_A_DATE.matcher(before).matches();
    boolean inOrder =
        ENDS_IN_A_YEAR.matcher(before).matches()
            && pairs.stream().allMatch(pair -> pair.day(true) >= 0);
    boolean named = one.namesFirst() || one.namesSecond();
    if (timed || inOrder || (!named && (countUp(pairs) || mayBeVersions(pairs, before)))) {
      return false;
    }
    // With no gap or no padding they are counters, unless they lie closer as dates.
    int most =
        named || pairs.stream().allMatch(pair -> !pair.gap().isEmpty() && pair.isPadded())
            ? YEAR
            : (pairs.getLast().first - one.first) * MONTH + pairs.getLast().second - one.second;
    return reorder(pairs, true, most) || reorder(pairs, false, most);
  }

  /** The dates may follow something else that differs, such as a year or a site. */
  private static boolean mayReorderAPart(List<String> names, int shared) {
    return names.stream()
        .collect(
            Collectors.groupingBy(
                name -> THROUGH_A_NUMBER.matcher(name.substring(shared)).replaceFirst("$1")))
        .values()
        .stream()
        .anyMatch(part -> part.size() > 1 && part.size() < names.size() && mayReorder(part));
  }

  private static Pair pair(Matcher match) {
    String second = match.group("b");
    return new Pair(
        Integer.parseInt(match.group("a")),
        second == null ? 1 : Integer.parseInt(second),
        match.toMatchResult());
  }

  private static boolean countUp(List<Pair> pairs) {
    return IntStream.range(1, pairs.size())
        .allMatch(
            at -> {
              Pair last = pairs.get(at - 1);
              Pair pair = pairs.get(at);
              return pair.first == last.first
                  ? pair.second - last.second <= 1
                  : pair.first == last.first + 1 && pair.second <= 1;
            });
  }

  /** They go on from a number before them, or have a dot and no padding. */
  private static boolean mayBeVersions(List<Pair> pairs, String before) {
    String gap = pairs.getFirst().gap();
    return (!gap.isEmpty() && before.matches("(?s).*\\d" + Pattern.quote(gap)))
        || (gap.equals(".")
            && pairs.stream().noneMatch(pair -> pair.match.group().matches("0\\d.*|.*\\.0\\d")));
  }

  /** As dates, a series begins after its longest pause, if that is a season or more. */
  private static boolean reorder(List<Pair> pairs, boolean monthFirst, int mostDays) {
    List<Integer> written = pairs.stream().map(pair -> pair.day(monthFirst)).toList();
    List<Integer> days = written.stream().sorted().toList();
    int start = days.getFirst();
    int longest = Math.max(YEAR / 4, start + YEAR - days.getLast());
    for (int at = 1; at < days.size(); at++) {
      if (days.get(at) - days.get(at - 1) > longest) {
        start = days.get(at);
        longest = start - days.get(at - 1);
      }
    }
    int first = start;
    List<Integer> since = written.stream().map(day -> Math.floorMod(day - first, YEAR)).toList();
    List<Integer> rising = since.stream().sorted().toList();
    return days.getFirst() >= 0 && rising.getLast() < mostDays && !since.equals(rising);
  }
}
