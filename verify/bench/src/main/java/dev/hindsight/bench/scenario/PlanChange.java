package dev.hindsight.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One class of a shape went from one plan to another.
 *
 * @param stores all that the shape has read
 */
record PlanChange(
    long timeMillis, String shape, String shapeClass, Set<String> stores, String reason) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What the gateways have on record for the shapes that recur, the oldest first. */
  static List<PlanChange> read(Driver driver) throws IOException {
    Map<String, List<JsonNode>> reports = new HashMap<>();
    for (Endpoint gateway : driver.endpoints()) {
      for (JsonNode shape : JSON.readTree(gateway.get("shapes"))) {
        if (shape.path("queries").asLong() > 1) {
          String id = shape.path("id").asText();
          reports
              .computeIfAbsent(id, _ -> new ArrayList<>())
              .add(JSON.readTree(gateway.get("shapes/" + id)));
        }
      }
    }
    return reports.entrySet().stream()
        .flatMap(shape -> of(shape.getKey(), shape.getValue()).stream())
        .sorted(Comparator.comparingLong(PlanChange::timeMillis))
        .toList();
  }

  /** From each gateway's report on one shape. They list a change once each, or more. */
  static List<PlanChange> of(String shape, List<JsonNode> reports) {
    Set<String> stores = new HashSet<>();
    List<JsonNode> listed = new ArrayList<>();
    for (JsonNode report : reports) {
      report.findValues("stores").forEach(names -> names.forEach(it -> stores.add(it.asText())));
      report.path("changes").forEach(listed::add);
    }
    listed.sort(Comparator.comparingLong(PlanChange::timeOf));
    Map<String, String> planByClass = new HashMap<>();
    List<PlanChange> changes = new ArrayList<>();
    for (JsonNode change : listed) {
      String plan = change.path("plan").asText();
      String shapeClass = change.path("class").asText();
      if (!plan.equals(planByClass.put(shapeClass, plan))) {
        changes.add(
            new PlanChange(
                timeOf(change), shape, shapeClass, stores, change.path("reason").asText()));
      }
    }
    return changes;
  }

  /** Whether the guard found the plan slower than its baseline. */
  boolean isRevocation() {
    return reason.contains("was slower than the baseline");
  }

  private static long timeOf(JsonNode change) {
    return Instant.parse(change.path("time").asText()).toEpochMilli();
  }
}
