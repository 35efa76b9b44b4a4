package dev.hindsight.faults.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts, from gateways' metrics, the serving copies that took the place of an earlier one. */
final class Rebuilds {
  private static final Pattern BUILDS = Pattern.compile("(?m)^hindsight_copy_builds_total (\\d+)");

  private final Gateways gateways;
  private final Map<Integer, Long> builds = new ConcurrentHashMap<>();
  private final AtomicLong count = new AtomicLong();

  Rebuilds(Gateways gateways) {
    this.gateways = gateways;
  }

  /** A gateway's count starts again when it does, and its first copy replaces none. */
  boolean look(int gateway) throws InterruptedException {
    Matcher metric = BUILDS.matcher(gateways.manage(gateway, "GET", "/metrics", "").body());
    if (metric.find()) {
      long now = Math.max(1, Long.parseLong(metric.group(1)));
      Long before = builds.put(gateway, now);
      count.addAndGet(Math.max(0, now - (before == null ? now : before)));
    }
    return true;
  }

  long count() {
    return count.get();
  }
}
