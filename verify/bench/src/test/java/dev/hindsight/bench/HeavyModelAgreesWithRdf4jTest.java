package dev.hindsight.bench;

import static java.util.Comparator.comparingInt;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.HeavyTraffic.Draw;
import dev.hindsight.bench.traffic.Query;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HeavyModelAgreesWithRdf4jTest {
  @Test
  void onEveryShape() throws IOException {
    Workload workload = Workload.of(Workload.Name.HEAVY, 100_000, 7).resized(30_000);
    HeavyTraffic traffic = new HeavyTraffic(workload, 0);
    // RDF4J lists every row of a chain, so it gets the lightest of a few queries.
    List<Query> queries =
        traffic.shares().keySet().stream()
            .map(
                shape ->
                    Collections.min(traffic.examples(shape, 3), comparingInt(Draw::entries))
                        .query())
            .toList();
    assertEquals(100, queries.stream().map(Query::shape).distinct().count());
    Report report = new Report();
    var one = new Driver.Options(1, 1, false, Duration.ofMinutes(1));
    try (Judge judge = new Judge();
        Driver driver =
            new Driver(
                List.of(new Endpoint(judge.url(), null, null)), traffic, new Processes(), one)) {
      Loader.send(
          workload.firstLoad(0, 1, 1), Loader.gateways(driver.endpoints(), false), 2, _ -> {});
      driver.check(queries, "", Tallies.QUERIES, report);
    }
    assertEquals(Set.of(), report.problems);
    assertEquals(queries.size(), report.queries().answered());
  }
}
