package dev.hindsight.gateway.audit;

import dev.hindsight.gateway.http.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a minute's failed requests get a line. Anyone can make a request fail, and must
 * not be able to fill the log so, nor to use up the lines of other callers.
 */
final class RefusalQuota {
  static final int LINES_PER_CALLER = 600;

  /** A longer line counts as several. */
  private static final int LINE_BYTES = 512;

  /** Further callers share one quota. */
  private static final int MOST_CALLERS = 256;

  private static final String OTHERS = "";

  private final Map<String, Long> listed = new HashMap<>();
  private final Map<String, Long> unlisted = new TreeMap<>();

  synchronized boolean admits(@Nullable Object caller, int bytes) {
    String name = Objects.toString(caller, OTHERS);
    String account = listed.containsKey(name) || listed.size() < MOST_CALLERS ? name : OTHERS;
    boolean admitted = listed.getOrDefault(account, 0L) < LINES_PER_CALLER;
    if (admitted) {
      listed.merge(account, (long) Math.ceilDiv(bytes, LINE_BYTES), Long::sum);
    } else {
      unlisted.merge(account, 1L, Long::sum);
    }
    return admitted;
  }

  /** Begins the next minute, and gives the lines that count what this one left out. */
  synchronized List<Map<String, Object>> reset() {
    List<Map<String, Object>> lines = new ArrayList<>();
    unlisted.forEach(
        (caller, count) -> {
          lines.add(Json.object("event", "more-refusals", "count", count));
          if (!caller.equals(OTHERS)) {
            lines.getLast().put("caller", caller);
          }
        });
    listed.clear();
    unlisted.clear();
    return lines;
  }
}
