package dev.hindsight.gateway.history;

import static java.util.Comparator.comparingLong;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.query.Query;
import dev.hindsight.query.Served;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One caller's calls of one name at this gateway. For any thread. */
final class Series {
  /**
   * Calls with other constants may run other plans side by side. So a plan is a change only if none
   * of so many calls has used it.
   */
  private static final int CALLS_TO_FORGET_PLAN = 200;

  /** A series is folded when it has grown by this many periods. */
  private static final int FOLD_AFTER = 32;

  private static final Set<ErrorCode> CUT_SHORT =
      Set.of(ErrorCode.DEADLINE, ErrorCode.CANCELLED, ErrorCode.MEMORY_LIMIT);

  private List<Period> periods = new ArrayList<>();
  private int foldAt = FOLD_AFTER;
  private String definition = "";
  private final Map<String, long[]> lastCallByPlan = new HashMap<>(2);
  private long calls;
  private long loadsMet;

  /**
   * Notes a call that has failed, from its own fiber. One that was cut short took at least so long,
   * and the worst slowdowns show in no other way.
   */
  synchronized void failed(Call call, ErrorCode code, Loads loads) {
    boolean wasCutShort = CUT_SHORT.contains(code);
    if (wasCutShort) {
      noteLoads(call, null, loads);
    }
    Period period = periodAt(Time.epochMillis());
    period.failures++;
    if (wasCutShort) {
      period.cpu.add(Fiber.computingNanos() / 1000);
      period.latency.add(call.ageNanos() / 1000);
    }
  }

  /**
   * Notes the largest load since the last call. With no call so far it notes the latest, since the
   * calls from before that may be another caller's, or at another gateway.
   */
  private void noteLoads(Call call, @Nullable ParsedQuery query, Loads loads) {
    long count = loads.count();
    if (count == loadsMet) {
      return;
    }
    // Rules may have a query read any predicate, and any load may bring new rules.
    ParsedQuery reads = call.queries().entailment().isNone() ? query : null;
    List<Loads.Met> met = loads.between(loadsMet, count, reads, call.visibleStores());
    loadsMet = count;
    if (met.isEmpty()) {
      return;
    }
    if (periods.isEmpty()) {
      open(met.getLast().millis()).causes = List.of(met.getLast().cause());
    } else {
      Loads.Met largest = Collections.max(met, comparingLong(each -> Math.abs(each.triples())));
      begin(largest.millis(), largest.cause());
    }
  }

  /** Notes a call that has been answered, from its own fiber. */
  void answered(Call call, Answer answer, String definitionId, Loads loads) {
    long cpuMicros = Fiber.computingNanos() / 1000;
    long micros = call.ageNanos() / 1000;
    long now = Time.epochMillis();
    synchronized (this) {
      noteLoads(call, answer.query(), loads);
      if (!definitionId.equals(definition) && !definitionId.isEmpty()) {
        if (!definition.isEmpty()) {
          begin(now, new Cause(Cause.Kind.DEFINITION, definitionId, "a new text"));
        }
        definition = definitionId;
      }
      notePlan(answer.plan(), now);
      Period period = periodAt(now);
      period.calls++;
      period.cached += answer.served() == Served.CACHE ? 1 : 0;
      period.rows += answer.count();
      period.cpuMicros += cpuMicros;
      period.cpu.add(cpuMicros);
      period.latency.add(micros);
    }
  }

  private void notePlan(String plan, long now) {
    if (plan.isEmpty() || plan.equals(Query.HIDDEN_PLAN)) {
      return;
    }
    calls++;
    long[] last = lastCallByPlan.get(plan);
    if (last != null && calls - last[0] <= CALLS_TO_FORGET_PLAN) {
      last[0] = calls;
      return;
    }
    if (!lastCallByPlan.isEmpty()) {
      begin(now, new Cause(Cause.Kind.PLAN, plan, "the plan " + plan));
    }
    lastCallByPlan.values().removeIf(known -> calls - known[0] > CALLS_TO_FORGET_PLAN);
    lastCallByPlan.put(plan, new long[] {calls});
  }

  /** Changes with no call between them begin one period. */
  private void begin(long millis, Cause cause) {
    if (periods.isEmpty()) {
      return;
    }
    Period last = periods.getLast();
    Period period = last.calls + last.failures == 0 ? last : open(millis);
    period.causes = Stream.concat(period.causes.stream(), Stream.of(cause)).toList();
  }

  private Period periodAt(long now) {
    return periods.isEmpty() || now / Period.MINUTE > periods.getLast().start / Period.MINUTE
        ? open(now)
        : periods.getLast();
  }

  /** The clock may have been set back. */
  private Period open(long millis) {
    if (periods.size() >= foldAt) {
      fold(millis);
    }
    periods.add(
        new Period(periods.isEmpty() ? millis : Math.max(millis, periods.getLast().start + 1)));
    return periods.getLast();
  }

  synchronized void fold(long now) {
    periods = Period.fold(periods, now);
    foldAt = periods.size() + FOLD_AFTER;
  }

  /** Makes one period of its oldest, so that it has at most so many. */
  synchronized void coarsen(int most) {
    if (periods.size() > most) {
      List<Period> oldest = periods.subList(0, periods.size() - most + 1);
      Period sum = Period.sum(oldest);
      oldest.clear();
      periods.addFirst(sum);
    }
  }

  /** Copies of its periods. */
  synchronized List<Period> periods(long now) {
    return Period.fold(periods, now);
  }

  synchronized int size() {
    return periods.size();
  }

  /** About when it was last called. */
  synchronized long lastMillis() {
    return periods.isEmpty() ? 0 : periods.getLast().start;
  }

  synchronized void encode(Encoder out) {
    out.string(definition)
        .list(lastCallByPlan.keySet(), Encoder::string)
        .list(periods, (_, period) -> period.encode(out));
  }

  static Series decode(Decoder in) {
    Series series = new Series();
    series.definition = in.string();
    in.list(Decoder::string).forEach(plan -> series.lastCallByPlan.put(plan, new long[1]));
    series.periods = new ArrayList<>(in.list(Period::decode));
    return series;
  }
}
