package dev.hindsight.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.dashboard.History;
import dev.hindsight.bench.dashboard.Server;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class DashboardsTest {
  private static final Workload WORKLOAD =
      Workload.of(Workload.Name.DASHBOARDS, 100_000, 7).inUnits(2);
  private static Judge judge;
  private static Server server;

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeAll
  static void load() throws IOException {
    judge = new Judge();
    List<Endpoint> endpoints = List.of(new Endpoint(judge.url(), null, null));
    server = Endpoint.inTurn(endpoints);
    Loader.send(WORKLOAD.firstLoad(0, 1, 1), Loader.gateways(endpoints, false), 2, _ -> {});
  }

  @AfterAll
  static void stop() {
    judge.close();
  }

  @Test
  void theModelAgreesWithRdf4jBeforeAndAfterWritesAndInTheNextRun() throws IOException {
    for (int viewers : new int[] {6, 3}) {
      Dashboards dashboards = new Dashboards(WORKLOAD.reports().orElseThrow(), server, viewers);
      int asked = refresh(dashboards);
      for (int i = 0; i < 300; i++) {
        History.Write write = dashboards.history().next(random);
        write.acknowledged(server.post(write.form()).version());
      }
      asked += refresh(dashboards);
      Report report = finish(dashboards);

      assertEquals(Set.of(), report.problems);
      assertEquals(2 * viewers * Dashboards.PANELS, asked);
      assertEquals(asked, report.totals.get(Tallies.PANELS).count(Count.VERIFIED));
      assertTrue(report.correct());
    }
  }

  private static int refresh(Dashboards dashboards) throws IOException {
    int asked = 0;
    for (Dashboards.Viewer viewer : dashboards.viewers()) {
      for (Dashboards.PanelQuery panel : viewer.refresh()) {
        long least = dashboards.leastVersion();
        Server.Reply reply = server.post(panel.form());
        panel.answered(reply.body(), reply.body().length, reply.version(), least, true);
        asked++;
      }
    }
    return asked;
  }

  private static Report finish(Dashboards dashboards) {
    Report report = new Report();
    dashboards.finish(report);
    return report;
  }
}
