package dev.hindsight.gateway.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.gateway.http.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The calls of one name in a stretch of time, and the changes with which that began. */
final class Period {
  /** About how much of the heap one takes. */
  static final int BYTES = 400;

  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  private static final long KEPT = 30 * DAY;

  /** Past this many, the oldest changes lose their own periods: first those of the plan. */
  private static final int MOST_CAUSED = 50;

  /** In milliseconds of the epoch. */
  final long start;

  final Durations latency = new Durations();
  Durations cpu = new Durations();
  List<Cause> causes = List.of();

  /** Those that were answered. Only they count in the other figures, but for the durations. */
  long calls;

  long failures;
  long cached;
  long rows;
  long cpuMicros;

  /** Whether latencies stand in for its CPU times. */
  boolean hidesCpu;

  Period(long start) {
    this.start = start;
  }

  static Period sum(List<Period> periods) {
    Period sum = new Period(periods.isEmpty() ? 0 : periods.getFirst().start);
    periods.forEach(sum::add);
    return sum;
  }

  private void add(Period other) {
    latency.addAll(other.latency);
    cpu.addAll(other.cpu);
    calls += other.calls;
    failures += other.failures;
    cached += other.cached;
    rows += other.rows;
    cpuMicros += other.cpuMicros;
    hidesCpu |= other.hidesCpu;
  }

  /** The calls that have a duration: those that were answered, and those that were cut short. */
  long timed() {
    return latency.count();
  }

  Period withoutCpu() {
    Period shown = new Period(start);
    shown.add(this);
    shown.causes = causes;
    shown.cpu = new Durations();
    shown.cpu.addAll(latency);
    shown.cpuMicros = 0;
    shown.hidesCpu = true;
    return shown;
  }

  /**
   * Makes one series, in order, of the periods of any number. It keeps minutes for half an hour,
   * hours for two days and then days, and begins a period at each change. The results are copies.
   */
  static List<Period> fold(List<Period> periods, long now) {
    List<Period> sorted =
        periods.stream()
            .filter(each -> now - each.start < KEPT)
            .sorted(Comparator.comparingLong(each -> each.start))
            .toList();
    List<List<Cause>> causes = newCauses(sorted);
    List<Period> folded = new ArrayList<>();
    for (int at = 0; at < sorted.size(); at++) {
      Period next = sorted.get(at);
      long age = now - next.start;
      long step = age < HOUR / 2 ? MINUTE : age < 2 * DAY ? HOUR : DAY;
      if (folded.isEmpty()
          || !causes.get(at).isEmpty()
          || folded.getLast().start / step != next.start / step) {
        folded.add(new Period(next.start));
        folded.getLast().causes = causes.get(at);
      }
      folded.getLast().add(next);
    }
    return folded;
  }

  /** For each period, those that no other caller or gateway has met before it. */
  private static List<List<Cause>> newCauses(List<Period> sorted) {
    List<List<Cause>> all = new ArrayList<>();
    Set<String> met = new HashSet<>();
    String plan = "";
    for (Period period : sorted) {
      List<Cause> own = new ArrayList<>();
      for (Cause cause : period.causes) {
        if (cause.kind() == Cause.Kind.PLAN ? !cause.id().equals(plan) : met.add(cause.id())) {
          own.add(cause);
          plan = cause.kind() == Cause.Kind.PLAN ? cause.id() : plan;
        }
      }
      all.add(List.copyOf(own));
    }
    IntStream.range(0, all.size())
        .boxed()
        .filter(at -> !all.get(at).isEmpty())
        .sorted(
            Comparator.<Integer, Boolean>comparing(
                    at ->
                        all.get(at).getFirst().kind() == Cause.Kind.PLAN
                            && at < all.size() - MOST_CAUSED / 2)
                .thenComparing(Comparator.reverseOrder()))
        .skip(MOST_CAUSED)
        .toList()
        .forEach(at -> all.set(at, List.of()));
    return all;
  }

  double mean(long total) {
    return calls == 0 ? 0 : (double) total / calls;
  }

  Map<String, Object> describe() {
    Map<String, Object> figures =
        Json.object(
            "calls",
            calls + failures,
            "failures",
            failures,
            "cached",
            cached,
            "medianMillis",
            millis(latency.quantile(0.5)),
            "p99Millis",
            millis(latency.quantile(0.99)),
            "meanCpuMillis",
            millis(mean(cpuMicros)),
            "meanRows",
            Math.round(10 * mean(rows)) / 10.0);
    if (hidesCpu) {
      figures.remove("meanCpuMillis");
    }
    return figures;
  }

  private static double millis(double micros) {
    return Math.round(micros) / 1000.0;
  }

  void encode(Encoder out) {
    out.number(start).list(causes, (_, cause) -> cause.encode(out));
    out.number(calls).number(failures).number(cached).number(rows).number(cpuMicros);
    latency.encode(out);
    cpu.encode(out);
  }

  static Period decode(Decoder in) {
    Period period = new Period(in.number());
    period.causes = in.list(Cause::decode);
    period.calls = in.number();
    period.failures = in.number();
    period.cached = in.number();
    period.rows = in.number();
    period.cpuMicros = in.number();
    period.latency.addEncoded(in);
    period.cpu.addEncoded(in);
    return period;
  }
}
