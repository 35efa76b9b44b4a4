package dev.hindsight.bench;

import dev.hindsight.bench.heavy.HeavyShape;
import dev.hindsight.bench.traffic.HeavyTraffic;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of commands that send some of the heavy workload's shapes, one query at a time. */
final class HeavyShapeOptions {
  @Parameters(
      paramLabel = "NAME",
      description = "Only the shapes whose names start so, such as chain. Default: all.")
  List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Seconds.class,
      description = "The deadline of each query, up to 60s. Default: 30s.")
  int timeoutSeconds = 30;

  List<HeavyShape> among(HeavyTraffic traffic) {
    List<HeavyShape> shapes =
        traffic.shares().keySet().stream()
            .filter(it -> prefixes.isEmpty() || prefixes.stream().anyMatch(it.name()::startsWith))
            .toList();
    if (shapes.isEmpty()) {
      throw new IllegalArgumentException("no shape's name starts with any of " + prefixes);
    }
    return shapes;
  }
}
