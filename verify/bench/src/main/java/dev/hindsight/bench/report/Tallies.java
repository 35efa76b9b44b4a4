package dev.hindsight.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Tallies by name. */
public final class Tallies {
  /**
   * The workload's queries; in a run that mixes baseline and learned plans, those that may use
   * learned plans.
   */
  public static final String QUERIES = "queries";

  /**
   * In a run that mixes baseline and learned plans, the queries sent with {@code planner=baseline}.
   */
  public static final String BASELINE = "baseline";

  public static final String WRITES = "writes";

  /** The dashboards' queries. */
  public static final String PANELS = "panels";

  /** The writes that change the panels' answers. */
  public static final String REPORT_WRITES = "edits";

  /** The queries that check a write right after its acknowledgement. */
  public static final String PROBES = "probes";

  /** The queries that check every acknowledged write after the run. */
  public static final String AUDIT = "audit";

  /** The 429s of all the above, counted again here as answers, for their latency. */
  public static final String REFUSALS = "refusals";

  /**
   * The latency of the {@link #REFUSALS}, without the time that each waited in the driver to be
   * sent.
   */
  public static final String REFUSALS_ONCE_SENT = "sent 429s";

  /** The requests that failed for lack of time, counted again here. */
  public static final String TIMEOUTS = "timeouts";

  /** The tries that were given up for another, counted here as failures. */
  public static final String RESENT = "resent";

  private final Map<String, Tally> tallies = new HashMap<>();

  /** The tally of that name, which starts empty. */
  public Tally get(String name) {
    return tallies.computeIfAbsent(name, _ -> new Tally());
  }

  public Tallies add(Tallies other) {
    other.tallies.forEach((name, tally) -> get(name).add(tally));
    return this;
  }

  /** Those that counted a request, by name. */
  @JsonValue
  public Map<String, Tally> all() {
    Map<String, Tally> sorted = new TreeMap<>(tallies);
    sorted.values().removeIf(tally -> tally.requests() == 0);
    return sorted;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Tallies fromJson(Map<String, Tally> json) {
    Tallies read = new Tallies();
    read.tallies.putAll(json);
    return read;
  }
}
