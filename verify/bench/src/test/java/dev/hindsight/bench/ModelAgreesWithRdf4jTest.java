package dev.hindsight.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.Query;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ModelAgreesWithRdf4jTest {
  private static final Driver.Options ONE = new Driver.Options(1, 1, false, Duration.ofMinutes(1));

  @Test
  void onEveryStandInShape() throws IOException {
    agree(Workload.of(Workload.Name.STANDIN, 100_000, 7).inUnits(3), false);
  }

  @Test
  void onEveryHostileShapeBeforeAndAfterTheBulkFile() throws IOException {
    agree(Workload.of(Workload.Name.HOSTILE, 100_000, 7).inUnits(2), true);
  }

  @Test
  void onEveryShapeWithHubs() throws IOException {
    agree(Workload.of(Workload.Name.HUBS, 100_000, 7).inUnits(1), false);
  }

  private static void agree(Workload workload, boolean withBulk) throws IOException {
    ModelTraffic traffic = new ModelTraffic(workload, new ModelTraffic.Options(0, 0, withBulk));
    List<Query> queries = traffic.examples(2);
    assertEquals(workload.shapes().size(), queries.stream().map(Query::shape).distinct().count());
    traffic.measure(2000).stream().limit(60).forEach(oneOff -> queries.add(oneOff.query()));
    Report report = new Report();
    try (Judge judge = new Judge();
        Driver driver =
            new Driver(
                List.of(new Endpoint(judge.url(), null, null)), traffic, new Processes(), ONE)) {
      for (boolean bulk : withBulk ? List.of(false, true) : List.of(false)) {
        // Slices of one unit, in two parts, must add up to the whole graph.
        for (int part = 0; part < 2; part++) {
          List<Slice> slices = Slice.of(workload.graph(), bulk, part, 2, 1);
          Loader.send(slices, Loader.gateways(driver.endpoints(), false), 2, _ -> {});
        }
        driver.check(queries, "", Tallies.QUERIES, report);
        driver.bulk().advance();
        driver.bulk().advance();
      }
    }
    assertEquals(Set.of(), report.problems);
    assertEquals(0, report.queries().count(Count.WRONG));
    assertEquals(queries.size() * (withBulk ? 2L : 1L), report.queries().answered());
  }
}
