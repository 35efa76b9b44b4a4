package dev.hindsight.rdf;

import dev.hindsight.rdf.DateForm.Date;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The likely readings of some files' names. They are those of the fullest kind of date that fits
 * all of the names. But digits that fit may still be counters or times, so each kind has two signs.
 * With both they are dates, and with neither they are not. With one, both readings stand.
 */
final class NameDates {
  private enum Verdict {
    DATES,
    EITHER,
    NO_DATES;

    static Verdict of(boolean sign, boolean otherSign) {
      return sign != otherSign ? EITHER : sign ? DATES : NO_DATES;
    }
  }

  private static final List<UnaryOperator<String>> AS_WRITTEN = List.of(name -> name);

  private final List<String> names;

  private NameDates(List<String> names) {
    this.names = names;
  }

  /** Of names from {@link NameWords}. There is at least one. */
  static List<UnaryOperator<String>> readings(List<String> names) {
    NameDates series = new NameDates(names);
    return series
        .read(DateForm.FULL, NameDates::ofFullDates)
        .or(() -> series.read(List.of(DateForm.PERIOD), NameDates::ofPeriods))
        .orElseGet(series::withoutLongYears);
  }

  /** A year of two digits proves no date, so the names as written remain a reading. */
  private List<UnaryOperator<String>> withoutLongYears() {
    return read(DateForm.SHORT_YEAR, NameDates::ofShortYears).orElse(AS_WRITTEN);
  }

  /** Empty if none of the forms fits. */
  private Optional<List<UnaryOperator<String>>> read(
      List<DateForm> forms, Function<List<Date>, Verdict> judge) {
    List<Long> fits = forms.stream().map(form -> form.fit(names)).toList();
    long best = Collections.max(fits);
    if (best == 0) {
      return Optional.empty();
    }
    List<UnaryOperator<String>> readings = new ArrayList<>();
    boolean areDates = false;
    for (int at = 0; at < forms.size(); at++) {
      DateForm form = forms.get(at);
      Verdict verdict =
          fits.get(at) == best ? judge.apply(form.lastDates(names)) : Verdict.NO_DATES;
      if (verdict != Verdict.NO_DATES) {
        readings.add(form);
      }
      areDates |= verdict == Verdict.DATES;
    }
    if (!areDates) {
      readings.addAll(AS_WRITTEN);
    }
    return Optional.of(readings);
  }

  /** The year may start another date, as in 01-02_2026-01-05, or be a time, as in 12-30_2005. */
  private static Verdict ofFullDates(List<Date> dates) {
    List<Date> asWritten = sorted(dates, name -> name);
    List<Date> rivals = asWritten.stream().flatMap(Date::rival).toList();
    boolean areOneTime = rivals.size() > 1 && spread(rivals, Date::dayOfYear) == 0;
    if (rivals.size() == dates.size() && !areOneTime) {
      boolean countUp =
          eachStep(rivals, (last, date) -> last.day() <= date.day())
              && eachStep(asWritten, (last, date) -> Math.abs(step(last, date, date.first())) <= 1);
      return countUp ? Verdict.NO_DATES : Verdict.EITHER;
    }
    boolean unmistakable = dates.stream().anyMatch(Date::isUnmistakable);
    boolean recent = dates.stream().allMatch(date -> Math.abs(date.number("y") - 2025) <= 15);
    boolean mayBeVersions =
        dates.stream().allMatch(Date::mayBeAVersion) || countUpAsVersions(asWritten);
    return Verdict.of(unmistakable || recent, !mayBeVersions && (unmistakable || areClose(dates)));
  }

  /** As 12.6.2025 and 13.1.2025 do: no major number is skipped, and the years never fall. */
  private static boolean countUpAsVersions(List<Date> asWritten) {
    return asWritten.stream().allMatch(Date::isDottedAndUnpadded)
        && eachStep(
            asWritten,
            (last, date) -> step(last, date, date.first()) <= 1 && step(last, date, "y") >= 0);
  }

  /** A number before a year may be a counter. The reading that leaves no gaps is the one meant. */
  private static Verdict ofPeriods(List<Date> dates) {
    return dates.stream().allMatch(Date::isNamed)
        ? Verdict.DATES
        : Verdict.of(
            haveNoGaps(sorted(dates, DateForm.PERIOD)), !haveNoGaps(sorted(dates, name -> name)));
  }

  /** The year may come first, but the years of a series differ less than its days. */
  private static Verdict ofShortYears(List<Date> dates) {
    int years = spread(dates, date -> date.number("y"));
    boolean endInYears =
        years < spread(dates, date -> date.number("d"))
            && (dates.getFirst().hasGaps() || areClose(dates));
    return endInYears ? Verdict.EITHER : Verdict.NO_DATES;
  }

  /** No further apart than they would be without their years, or as written. */
  private static boolean areClose(List<Date> dates) {
    return spread(dates, Date::day)
        <= Math.min(spread(dates, Date::dayOfYear), spread(dates, Date::dayAsWritten));
  }

  private static boolean haveNoGaps(List<Date> dates) {
    return eachStep(
        dates,
        (last, date) ->
            date.day() == last.day()
                || step(last, date, "m") == 1
                || (date.number("m") == 1 && step(last, date, "y") == 1));
  }

  private static int step(Date last, Date date, String group) {
    return date.number(group) - last.number(group);
  }

  private static boolean eachStep(List<Date> dates, BiPredicate<Date, Date> holds) {
    return IntStream.range(1, dates.size())
        .allMatch(at -> holds.test(dates.get(at - 1), dates.get(at)));
  }

  private static List<Date> sorted(List<Date> dates, UnaryOperator<String> reading) {
    return dates.stream()
        .sorted(Comparator.comparing(date -> reading.apply(date.name()), NameOrder.BY_NUMBERS))
        .toList();
  }

  private static int spread(List<Date> dates, ToIntFunction<Date> measure) {
    IntSummaryStatistics all = dates.stream().mapToInt(measure).summaryStatistics();
    return all.getMax() - all.getMin();
  }
}
