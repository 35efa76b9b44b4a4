package dev.hindsight.gateway.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.gateway.http.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The history of some names, merged from the parts that gateways have given. For one thread. */
public final class Report {
  private final Map<String, List<Period>> byName = new TreeMap<>();

  private final boolean showsCpu;

  /**
   * A call's CPU time grows with the matches in stores that its caller may not read. Without it,
   * slowdowns go by latency, which the caller knows anyway.
   */
  public Report(boolean showsCpu) {
    this.showsCpu = showsCpu;
  }

  /** Adds what {@link QueryHistory#answer} has given. */
  public void add(byte[] part) {
    Decoder in = new Decoder(part);
    for (int left = in.count(); left > 0; left--) {
      byName
          .computeIfAbsent(in.string(), _ -> new ArrayList<>())
          .addAll(in.list(_ -> showsCpu ? Period.decode(in) : Period.decode(in).withoutCpu()));
    }
  }

  /** For each name, ready for JSON. Those that have slowed come first. */
  public List<Map<String, Object>> describe(long now, boolean withPeriods) {
    return byName.entrySet().stream()
        .map(
            each -> describe(each.getKey(), sinceFirstCall(each.getValue(), now), now, withPeriods))
        .sorted(Comparator.comparing(entry -> !entry.containsKey("slowed")))
        .toList();
  }

  /** What came before a name's first call has changed nothing. */
  private static List<Period> sinceFirstCall(List<Period> parts, long now) {
    List<Period> periods =
        Period.fold(parts, now).stream().dropWhile(it -> it.calls + it.failures == 0).toList();
    if (!periods.isEmpty()) {
      periods.getFirst().causes = List.of();
    }
    return periods;
  }

  private static Map<String, Object> describe(
      String name, List<Period> periods, long now, boolean withPeriods) {
    Map<String, Object> entry = Json.object("name", name);
    Slowdown.in(periods).ifPresent(slowdown -> entry.put("slowed", slowdown.describe()));
    entry.put("hour", since(now - Period.HOUR, periods));
    entry.put("day", since(now - Period.DAY, periods));
    entry.put("month", since(0, periods));
    if (withPeriods) {
      entry.put("periods", periods.stream().map(Report::describe).toList());
    }
    return entry;
  }

  private static Map<String, Object> since(long millis, List<Period> periods) {
    return Period.sum(periods.stream().filter(each -> each.start >= millis).toList()).describe();
  }

  private static Map<String, Object> describe(Period period) {
    Map<String, Object> entry = Json.object("start", Instant.ofEpochMilli(period.start).toString());
    entry.putAll(period.describe());
    entry.put("causes", period.causes.stream().map(cause -> cause.describe(period.start)).toList());
    return entry;
  }
}
