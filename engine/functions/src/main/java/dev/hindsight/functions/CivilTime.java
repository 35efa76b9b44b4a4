package dev.hindsight.functions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * A reading of the calendar and the clock, in any year. The calendar repeats every 400 years, so
 * {@code java.time}, whose years have nine digits, only has to know one such cycle.
 *
 * @param cycles how many times 400 years to add to {@code inCycle}
 * @param inCycle the reading without its seconds
 */
record CivilTime(BigDecimal cycles, LocalDateTime inCycle, BigDecimal seconds) {
  static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);
  static final BigDecimal MONTHS_PER_YEAR = BigDecimal.valueOf(12);

  private static final BigDecimal CYCLE_YEARS = BigDecimal.valueOf(400);
  private static final BigDecimal CYCLE_MONTHS = CYCLE_YEARS.multiply(MONTHS_PER_YEAR);
  private static final BigDecimal CYCLE_SECONDS =
      SECONDS_PER_DAY.multiply(BigDecimal.valueOf(146_097));

  /**
   * The reading with these fields.
   *
   * @throws java.time.DateTimeException if there is no such day or time
   */
  static CivilTime of(
      BigDecimal year, int month, int day, int hour, int minute, BigDecimal seconds) {
    BigDecimal cycles = floor(year, CYCLE_YEARS);
    int inCycle = year.subtract(cycles.multiply(CYCLE_YEARS)).intValue();
    return new CivilTime(cycles, LocalDateTime.of(inCycle, month, day, hour, minute), seconds);
  }

  static CivilTime at(BigDecimal sinceEpoch) {
    BigDecimal cycles = floor(sinceEpoch, CYCLE_SECONDS);
    BigDecimal rest = sinceEpoch.subtract(cycles.multiply(CYCLE_SECONDS));
    long minute = rest.longValue() / 60 * 60;
    return new CivilTime(
        cycles,
        LocalDateTime.ofEpochSecond(minute, 0, ZoneOffset.UTC),
        rest.subtract(BigDecimal.valueOf(minute)));
  }

  /** Seconds since the same clock showed the start of 1970. */
  BigDecimal sinceEpoch() {
    return cycles
        .multiply(CYCLE_SECONDS)
        .add(BigDecimal.valueOf(inCycle.toEpochSecond(ZoneOffset.UTC)))
        .add(seconds);
  }

  /** A day that the new month lacks becomes its last. */
  CivilTime plusMonths(BigDecimal months) {
    BigDecimal whole = floor(months, CYCLE_MONTHS);
    int rest = months.subtract(whole.multiply(CYCLE_MONTHS)).intValue();
    return new CivilTime(cycles.add(whole), inCycle.plusMonths(rest), seconds);
  }

  /** One of {@code YMDhms}. */
  BigDecimal field(char field) {
    return switch (field) {
      case 'Y' -> cycles.multiply(CYCLE_YEARS).add(BigDecimal.valueOf(inCycle.getYear()));
      case 'M' -> BigDecimal.valueOf(inCycle.getMonthValue());
      case 'D' -> BigDecimal.valueOf(inCycle.getDayOfMonth());
      case 'h' -> BigDecimal.valueOf(inCycle.getHour());
      case 'm' -> BigDecimal.valueOf(inCycle.getMinute());
      default -> seconds;
    };
  }

  private static BigDecimal floor(BigDecimal value, BigDecimal unit) {
    return value.divide(unit, 0, RoundingMode.FLOOR);
  }
}
