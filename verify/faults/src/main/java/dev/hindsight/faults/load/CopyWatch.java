package dev.hindsight.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Copies;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.model.Web;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Notes what gateways say of their serving copies. */
public final class CopyWatch {
  private static final Pattern METRIC =
      Pattern.compile("(?m)^hindsight_(?:copy|work|table|warmup|ledger)_(\\w+) (\\S+)");

  private final Gateways gateways;
  private final Map<Integer, Long> builds = new ConcurrentHashMap<>();
  private final Map<Integer, Long> starRuns = new ConcurrentHashMap<>();
  private final Map<View.Shape, Set<String>> shortcuts = new ConcurrentHashMap<>();
  private final AtomicLong wholeStars = new AtomicLong();
  private final Map<Integer, Long> tableAnswers = new ConcurrentHashMap<>();
  private final AtomicLong onTables = new AtomicLong();
  private final LongAccumulator replays = new LongAccumulator(Math::max, 0);
  private final LongAccumulator sharedTasks = new LongAccumulator(Math::max, 0);
  private final LongAccumulator directRounds = new LongAccumulator(Math::max, 0);
  private final LongAccumulator relayedRounds = new LongAccumulator(Math::max, 0);
  private final LongAccumulator reused = new LongAccumulator(Math::max, 0);
  private final LongAccumulator moved = new LongAccumulator(Math::max, 0);
  private final AtomicLong rebuilds = new AtomicLong();
  private final Collection<Copies.Size> sizes = new ConcurrentLinkedQueue<>();
  private final Collection<Copies.Pause> pauses = new ConcurrentLinkedQueue<>();

  CopyWatch(Gateways gateways) {
    this.gateways = gateways;
  }

  /** A gateway's count of builds starts again when it does, and its first copy replaces none. */
  public boolean look(int gateway) throws InterruptedException {
    Gateways.Text reply = gateways.manage(gateway, "GET", "/metrics", "");
    Map<String, Long> metrics = new HashMap<>();
    for (Matcher metric = METRIC.matcher(reply.body()); metric.find(); ) {
      metrics.put(metric.group(1), (long) Double.parseDouble(metric.group(2)));
    }
    if (reply.exchange().succeeded()) {
      long now = Math.max(1, metrics.getOrDefault("builds_total", 0L));
      Long before = builds.put(gateway, now);
      rebuilds.addAndGet(Math.max(0, now - (before == null ? now : before)));
      long stars = metrics.getOrDefault("whole_star_runs_total", 0L);
      Long earlier = starRuns.put(gateway, stars);
      wholeStars.addAndGet(Math.max(0, stars - (earlier == null ? 0 : earlier)));
      long answers = metrics.getOrDefault("answers_total", 0L);
      onTables.addAndGet(
          Math.max(
              0, answers - Objects.requireNonNullElse(tableAnswers.put(gateway, answers), 0L)));
      replays.accumulate(metrics.getOrDefault("replays_total", 0L));
      sharedTasks.accumulate(metrics.getOrDefault("shared_tasks_total", 0L));
      directRounds.accumulate(metrics.getOrDefault("direct_rounds_total", 0L));
      relayedRounds.accumulate(metrics.getOrDefault("relayed_rounds_total", 0L));
      reused.accumulate(metrics.getOrDefault("reused_snapshots_total", 0L));
      moved.accumulate(metrics.getOrDefault("moved_runs_total", 0L));
      sizes.add(
          new Copies.Size(
              gateway,
              reply.exchange().start(),
              metrics.getOrDefault("bytes", Long.MAX_VALUE),
              metrics.getOrDefault("limit_bytes", 0L)));
    }
    return true;
  }

  /** Has a gateway run a query, and notes the shortcuts that it took. */
  boolean analyze(int gateway, View.Shape shape, String query, boolean onCopy)
      throws IOException, InterruptedException {
    String path =
        "/explain?analyze=true&cache=off&query="
            + URLEncoder.encode(query, UTF_8)
            + (onCopy ? "&" : "&copies=off&");
    Gateways.Text reply = gateways.manage(gateway, "GET", path, "");
    if (reply.exchange().succeeded()) {
      Set<String> taken = shortcuts.computeIfAbsent(shape, _ -> ConcurrentHashMap.newKeySet());
      new ObjectMapper()
          .readTree(reply.body())
          .findPath("shortcuts")
          .forEach(name -> taken.add((onCopy ? "" : Web.FROM_STORES) + name.asText()));
    }
    return true;
  }

  /** Notes the groups before and during a node's pause, as a gateway that is awake has them. */
  public void around(String node, int witness, Transfers.Interruption pause)
      throws IOException, InterruptedException {
    Map<String, Set<String>> before = groups(witness);
    pause.run();
    pauses.add(new Copies.Pause(node, before, groups(witness)));
  }

  /** Empty if the gateway does not say. */
  private Map<String, Set<String>> groups(int gateway) throws IOException, InterruptedException {
    Map<String, Set<String>> holders = new HashMap<>();
    for (int number = 1; ; number++) {
      Gateways.Text reply = gateways.manage(gateway, "GET", "/copies/" + number, "");
      if (!reply.exchange().succeeded()) {
        return reply.exchange().status() == 404 ? holders : Map.of();
      }
      JsonNode group = new ObjectMapper().readTree(reply.body());
      holders.put(
          group.findValuesAsText("predicate").stream()
              .filter(CopyWatch::isLasting)
              .toList()
              .toString(),
          group.path("holders").valueStream().map(JsonNode::asText).collect(Collectors.toSet()));
    }
  }

  /** The load makes a new predicate for members every few seconds. */
  private static boolean isLasting(String predicate) {
    return !predicate.matches(".*/member\\d+");
  }

  Copies finish(List<Integer> unread) {
    return new Copies(
        rebuilds.get(),
        wholeStars.get(),
        onTables.get(),
        replays.get(),
        sharedTasks.get(),
        directRounds.get(),
        relayedRounds.get(),
        reused.get(),
        moved.get(),
        Map.copyOf(shortcuts),
        List.copyOf(sizes),
        List.copyOf(pauses),
        unread);
  }
}
