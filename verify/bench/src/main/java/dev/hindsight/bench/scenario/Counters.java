package dev.hindsight.bench.scenario;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The counters of {@code /metrics} that have no labels, summed over the gateways. */
record Counters(Map<String, Double> byName) {
  static Counters read(Driver driver) throws IOException {
    return read(driver.endpoints());
  }

  static Counters read(List<Endpoint> gateways) throws IOException {
    Map<String, Double> sums = new HashMap<>();
    for (Endpoint gateway : gateways) {
      gateway
          .get("metrics")
          .lines()
          .map(line -> line.split(" "))
          .filter(words -> words.length == 2 && words[0].endsWith("_total"))
          .forEach(words -> sums.merge(words[0], Double.parseDouble(words[1]), Double::sum));
    }
    return new Counters(sums);
  }

  /** The value of {@code hindsight_NAME_total}, or NaN if no gateway has it. */
  double of(String name) {
    return byName.getOrDefault("hindsight_" + name + "_total", Double.NaN);
  }

  Counters since(Counters earlier) {
    Map<String, Double> grown = new HashMap<>(byName);
    earlier.byName.forEach((name, value) -> grown.merge(name, -value, Double::sum));
    return new Counters(grown);
  }
}
