package dev.hindsight.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.dashboard.History;
import dev.hindsight.bench.dashboard.Reports;
import dev.hindsight.bench.dashboard.Server;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.driver.Viewing;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class DashboardsTest {
  private static final Workload WORKLOAD =
      Workload.of(Workload.Name.DASHBOARDS, 100_000, 7).inUnits(2);
  private static final Reports REPORTS = WORKLOAD.reports().orElseThrow();
  private static Judge judge;
  private static List<Endpoint> endpoints;
  private static Server server;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, Server.Reply> revisionsAt = new HashMap<>();

  @BeforeAll
  static void load() throws IOException {
    judge = new Judge();
    endpoints = List.of(new Endpoint(judge.url(), null, null));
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
      Dashboards dashboards = new Dashboards(REPORTS, server, viewers);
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

  @Test
  void writesThatAreAcknowledgedLateOrNeverRaiseNoAlarm() throws IOException {
    Dashboards dashboards = start(this::withEarlierVersions);
    List<Runnable> outcomes = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      History.Write write = dashboards.history().next(random);
      long version = i % 4 < 2 ? withEarlierVersions(write.form()).version() : 0;
      outcomes.add(
          switch (i % 4) {
            case 0 -> () -> write.acknowledged(version);
            case 1, 2 -> write::unknown;
            default -> write::refused;
          });
      ask(dashboards, countOfAll(dashboards));
    }
    outcomes.reversed().forEach(Runnable::run);
    Report report = finish(dashboards);

    assertEquals(Set.of(), report.problems);
    assertEquals(12, report.totals.get(Tallies.PANELS).count(Count.VERIFIED));
  }

  @Test
  void aWriteOfUnknownOutcomeDoesNotExcuseAnAnswerThatLacksIt() throws IOException {
    Report report = answerWithoutALostWrite(this::withEarlierVersions);

    assertEquals(1, report.wrong());
  }

  @Test
  void anAnswerThatCannotBeCheckedIsNeitherWrongNorRight() throws IOException {
    Report report =
        answerWithoutALostWrite(
            form -> {
              if (new String(form, UTF_8).contains("&version=")) {
                throw new IOException("410 VERSION_GONE");
              }
              return server.post(form);
            });

    assertEquals(0, report.wrong());
    assertFalse(report.correct());
  }

  @Test
  void anAnswerThatIsRightAtAnOldVersionIsStale() throws IOException {
    Dashboards dashboards = start(server);
    Dashboards.PanelQuery panel = countOfAll(dashboards);
    Server.Reply old = server.post(panel.form());
    History.Write write = dashboards.history().next(random);
    write.acknowledged(server.post(write.form()).version());
    panel.answered(old.body(), old.body().length, old.version(), dashboards.leastVersion(), true);
    Report report = finish(dashboards);

    assertEquals(1, report.wrong());
    assertTrue(report.problems.iterator().next().contains("stale"));
  }

  @Test
  void aForgottenWriteFailsTheAudit() throws IOException {
    Dashboards dashboards = start(server);
    dashboards.history().next(random).acknowledged(dashboards.leastVersion() + 1);

    assertEquals(1, finish(dashboards).totals.get(Tallies.AUDIT).count(Count.WRONG));
  }

  @Test
  void theDriverSendsEveryPanelThatIsDueAndChecksIt() throws IOException {
    Dashboards dashboards = new Dashboards(REPORTS, server, 6);
    long due = dashboards.viewers().stream().filter(it -> it.phaseNanos() < 2e9).count();
    var options = new Driver.Options(8, 2, false, Duration.ofMinutes(1));
    try (Driver driver = new Driver(endpoints, Traffic.NONE, new Processes(), options)) {
      Load none = new Load(0, 0, 0, 2, 0, 0, true, false, Map.of());
      Report report = driver.prepare(none, new Viewing(dashboards, "", 20)).run(null, (_, _) -> {});

      assertEquals(Set.of(), report.problems);
      assertTrue(due > 0 && report.totals.get(Tallies.REPORT_WRITES).answered() > 0);
      assertEquals(
          due * Dashboards.PANELS, report.totals.get(Tallies.PANELS).count(Count.VERIFIED));
    }
  }

  /** The answer claims the version of an insert whose reply was lost, but does not count it. */
  private Report answerWithoutALostWrite(Server through) throws IOException {
    Dashboards dashboards = start(through);
    Dashboards.PanelQuery panel = countOfAll(dashboards);
    History.Write write = dashboards.history().next(random);
    for (;
        new String(write.form(), UTF_8).contains("DELETE");
        write = dashboards.history().next(random)) {
      write.refused();
    }
    byte[] old = server.post(panel.form()).body();
    long version = through.post(write.form()).version();
    panel.answered(old, old.length, version, dashboards.leastVersion(), true);
    write.unknown();
    return finish(dashboards);
  }

  /** The judge keeps no versions, so this notes the revisions that each write leaves. */
  private synchronized Server.Reply withEarlierVersions(byte[] form) throws IOException {
    String[] parts = new String(form, UTF_8).split("&version=", -1);
    if (parts.length > 1) {
      return requireNonNull(revisionsAt.get(Long.parseLong(parts[1])));
    }
    Server.Reply reply = server.post(form);
    String query =
        "SELECT * { ?report <https://data.example.org/pharma/safety/vocab/revision> ?revision }";
    revisionsAt.put(
        reply.version(), server.post(("query=" + URLEncoder.encode(query, UTF_8)).getBytes(UTF_8)));
    return reply;
  }

  private static Dashboards start(Server through) throws IOException {
    return new Dashboards(REPORTS, through, 3);
  }

  private static Dashboards.PanelQuery countOfAll(Dashboards dashboards) {
    return dashboards.viewers().getLast().refresh().getFirst();
  }

  private static int refresh(Dashboards dashboards) throws IOException {
    int asked = 0;
    for (Dashboards.Viewer viewer : dashboards.viewers()) {
      for (Dashboards.PanelQuery panel : viewer.refresh()) {
        ask(dashboards, panel);
        asked++;
      }
    }
    return asked;
  }

  private static void ask(Dashboards dashboards, Dashboards.PanelQuery panel) throws IOException {
    long least = dashboards.leastVersion();
    Server.Reply reply = server.post(panel.form());
    panel.answered(reply.body(), reply.body().length, reply.version(), least, true);
  }

  private static Report finish(Dashboards dashboards) {
    Report report = new Report();
    dashboards.finish(report);
    return report;
  }
}
