package dev.hindsight.bench;

import dev.hindsight.bench.workload.Workload;
import java.math.BigDecimal;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The options that name a workload. Every command about one database must get the same. */
final class WorkloadOptions {
  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "standin (the default), hostile, hubs, dashboards or heavy.")
  String name = "standin";

  @Option(
      names = "--edges",
      paramLabel = "N",
      description = "The graph's size, from 100k to 6G. Default: 10M.")
  String edges = "10M";

  @Option(names = "--seed", description = "Fixes the data, the shapes and the traffic. Default: 1.")
  long seed = 1;

  Workload create() {
    Workload.Name workload =
        switch (name) {
          case "standin" -> Workload.Name.STANDIN;
          case "hostile" -> Workload.Name.HOSTILE;
          case "hubs" -> Workload.Name.HUBS;
          case "dashboards" -> Workload.Name.DASHBOARDS;
          case "heavy" -> Workload.Name.HEAVY;
          default ->
              throw new IllegalArgumentException(
                  "--workload is standin, hostile, hubs, dashboards or heavy, not " + name);
        };
    return Workload.of(workload, count(edges), seed);
  }

  private static long count(String text) {
    String number = text.toLowerCase(Locale.ROOT).replaceAll("[,_]", "");
    if (!number.matches("\\d{1,10}(\\.\\d+)?[kmgb]?")) {
      throw new IllegalArgumentException(
          "--edges takes a number such as 500k, 10M or 1G, not " + text);
    }
    return new BigDecimal(number.replace("k", "e3").replace("m", "e6").replaceAll("[gb]", "e9"))
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .longValue();
  }
}
