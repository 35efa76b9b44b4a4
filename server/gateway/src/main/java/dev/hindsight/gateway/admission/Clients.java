package dev.hindsight.gateway.admission;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Release;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The clients that any event loop remembers, and what they have used. For any thread. */
public final class Clients {
  /** Bounds the labels of the metrics. */
  private static final int MOST_SHOWN = 50;

  /**
   * What the clients of one name have used.
   *
   * @param maxCores their limit on each gateway, if they have one
   * @param maxTimeoutSeconds the longest that their requests may take, if that is limited
   * @param lastRefusal the reason for the latest refusal, from where they had the most
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Use(
      String client,
      double cpuSeconds,
      long requests,
      long refusals,
      @Nullable Double maxCores,
      @Nullable Double maxTimeoutSeconds,
      @Nullable String lastRefusal) {
    public Use plus(Use other) {
      return new Use(
          client,
          cpuSeconds + other.cpuSeconds,
          requests + other.requests,
          refusals + other.refusals,
          maxCores != null ? maxCores : other.maxCores,
          maxTimeoutSeconds != null ? maxTimeoutSeconds : other.maxTimeoutSeconds,
          refusals >= other.refusals ? lastRefusal : other.lastRefusal);
    }

    /** With only the fields that gateways of a level know, since they fail on any other. */
    public Use atLevel(int level) {
      if (level >= Release.THIRD_LEVEL) {
        return this;
      }
      return level >= Release.SECOND_LEVEL
          ? new Use(client, cpuSeconds, requests, refusals, maxCores, null, lastRefusal)
          : new Use(client, cpuSeconds, requests, refusals, null, null, null);
    }
  }

  private final Cache<Object, Client> known =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  Client of(Object key, String name) {
    return known.get(key, _ -> new Client(name));
  }

  /** Those that have used the most processor time, in that order. */
  public List<Use> busiest() {
    return busiest(
        known.asMap().values().stream()
            .map(
                each ->
                    new Use(
                        each.name,
                        each.usedNanos() / 1e9,
                        each.requests.sum(),
                        each.refusals.sum(),
                        each.isLimited() ? each.cores() : null,
                        each.timeLimitMillis > 0 ? each.timeLimitMillis / 1e3 : null,
                        each.lastRefusal))
            .toList());
  }

  /** The busiest of some clients, having added up those of one name. */
  public static List<Use> busiest(List<Use> uses) {
    Map<String, Use> byName = new HashMap<>();
    uses.forEach(use -> byName.merge(use.client, use, Use::plus));
    return byName.values().stream()
        .sorted(Comparator.comparingDouble(Use::cpuSeconds).reversed())
        .limit(MOST_SHOWN)
        .toList();
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    Map<String, Number> all = new TreeMap<>();
    for (Use use : busiest()) {
      String label = "{client=\"" + use.client.replaceAll("[\\\\\"\\p{Cntrl}]", "_") + "\"}";
      all.put("hindsight_client_cpu_seconds_total" + label, use.cpuSeconds);
      all.put("hindsight_client_requests_total" + label, use.requests);
      all.put("hindsight_client_refusals_total" + label, use.refusals);
    }
    return all;
  }
}
