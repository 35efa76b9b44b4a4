package dev.hindsight.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.Judge.Fault;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Processes;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.traffic.Traffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DriverTest {
  private static final Load LOAD = new Load(100, 0, 0, 1, 1, 0.3, true, false, Map.of());
  private static final Workload WORKLOAD = Workload.of(Workload.Name.HOSTILE, 100_000, 3);
  private static final Traffic TRAFFIC =
      new ModelTraffic(WORKLOAD, new ModelTraffic.Options(300, 0, false));
  private static Judge judge;

  @BeforeAll
  static void load() throws IOException {
    judge = new Judge();
    new Showcase(100_000, 3).load(judge.url(), _ -> {});
  }

  @AfterAll
  static void stop() {
    judge.close();
  }

  @Test
  void writesLeaveEveryAnswerRightAndPassTheAudit(@TempDir Path folder) throws IOException {
    Report report = run(Fault.NONE, LOAD, false);

    assertEquals(Set.of(), report.problems);
    assertTrue(report.correct());
    assertEquals(report.queries().requests(), report.queries().count(Count.VERIFIED));
    assertEquals(report.queries().requests(), report.totals.get(Tallies.WRITES).answered());
    assertTrue(report.totals.get(Tallies.AUDIT).answered() > 0);

    report.write(folder.resolve("report.json"));
    Report merged = Report.read(folder.resolve("report.json"));
    merged.add(report);
    assertEquals(2 * report.throughput(), merged.throughput());
    assertEquals(report.queries().millis(50), merged.queries().millis(50));
  }

  @Test
  void writesCanOutnumberQueries() throws IOException {
    Report report = run(Fault.NONE, new Load(2, 0, 0, 1, 50, 0, true, false, Map.of()), false);

    assertTrue(report.correct());
    assertTrue(report.totals.get(Tallies.WRITES).answered() > 3 * report.queries().requests() + 10);
  }

  @Test
  void writesCanRunAloneAtARateOrInAClosedLoop() throws IOException {
    for (int rate : new int[] {50, 0}) {
      Load load = new Load(rate, 2, 0, 1, Load.ONLY_WRITES, 0, true, false, Map.of());
      Report report = run(Fault.NONE, load, false);

      assertTrue(report.correct());
      assertEquals(0, report.queries().requests());
      assertTrue(report.totals.get(Tallies.WRITES).answered() > 0);
      assertTrue(report.totals.get(Tallies.AUDIT).answered() > 0);
    }
  }

  @Test
  void aClosedLoopWorksOverGet() throws IOException {
    Report report = run(Fault.NONE, new Load(0, 3, 0, 1, 0, 0, true, false, Map.of()), true);

    assertEquals(Set.of(), report.problems);
    assertEquals(report.queries().requests(), report.queries().count(Count.VERIFIED));
  }

  @Test
  void aMissingRowIsAWrongAnswer() throws IOException {
    assertTrue(run(Fault.DROP_A_ROW, LOAD, false).queries().count(Count.WRONG) > 0);
  }

  @Test
  void aResultThatIsCutShortIsAWrongAnswer() throws IOException {
    Tally queries = run(Fault.CUT_SHORT, LOAD, false).queries();

    assertEquals(queries.requests(), queries.count(Count.WRONG));
  }

  @Test
  void forgottenWritesFailTheProbesAndTheAudit() throws IOException {
    Report report = run(Fault.FORGET_WRITES, LOAD, false);

    assertEquals(0, report.queries().count(Count.WRONG));
    assertTrue(report.totals.get(Tallies.PROBES).count(Count.WRONG) > 0);
    assertTrue(report.totals.get(Tallies.AUDIT).count(Count.WRONG) > 0);
    assertFalse(report.correct());
  }

  @Test
  void refusalsAreInfinitelySlow() throws IOException {
    Report report = run(Fault.REFUSE, LOAD, false);

    assertEquals(Double.POSITIVE_INFINITY, report.queries().millis(50));
    assertFalse(report.sustained());
  }

  @Test
  void aLadderGoesOnAfterAStepThatItMissed(@TempDir Path folder) {
    judge.fault = Fault.NONE;
    long longAgo = Instant.now().getEpochSecond() - 1000;
    String arguments =
        "--workload hostile --edges 100k --seed 3 --draws 50 --connections 2 --quiet --rates 5,5 --step 1s --url %s --start-at %d --out %s"
            .formatted(judge.url(), longAgo, folder);
    StringWriter printed = new StringWriter();

    int status =
        new CommandLine(new LadderCommand())
            .setOut(new PrintWriter(printed))
            .setErr(new PrintWriter(new StringWriter()))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments.split(" "));

    assertEquals(1, status);
    assertEquals(2, printed.toString().lines().filter(line -> line.contains("left out")).count());
  }

  @Test
  void queriesToASilentGatewayFailUnlessTheyAreResent() throws IOException {
    judge.fault = Fault.NONE;
    Load load = new Load(20, 0, 0, 1, 0, 0, true, false, Map.of());
    for (Duration resendAfter : List.of(Duration.ZERO, Duration.ofMillis(200))) {
      var options =
          new Driver.Options(
              8,
              1,
              false,
              Duration.ofSeconds(resendAfter.isZero() ? 1 : 60),
              resendAfter,
              true,
              false);
      try (ServerSocket silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
          Driver driver =
              new Driver(
                  List.of(
                      new Endpoint(
                          URI.create("http://127.0.0.1:" + silent.getLocalPort()), null, null),
                      new Endpoint(judge.url(), null, null)),
                  TRAFFIC,
                  new Processes(),
                  options)) {
        Report report = driver.run(load, (_, _) -> {});

        assertEquals(resendAfter.isZero(), report.queries().unanswered() > 0);
        assertEquals(resendAfter.isZero(), report.totals.get(Tallies.RESENT).requests() == 0);
        assertTrue(report.correct());
      }
    }
  }

  @Test
  void asAProxyItSaysWhenEachRequestWasDue() throws IOException {
    for (boolean get : new boolean[] {false, true}) {
      var options =
          new Driver.Options(1, 1, get, Duration.ofSeconds(1), Duration.ZERO, false, true);
      try (ServerSocket silent = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
        var endpoint =
            new Endpoint(URI.create("http://127.0.0.1:" + silent.getLocalPort()), null, null);
        long beforeMillis = Instant.now().toEpochMilli();
        try (Driver driver = new Driver(List.of(endpoint), TRAFFIC, new Processes(), options)) {
          driver.run(new Load(50, 0, 0, 1, 0, 0, true, false, Map.of()), (_, _) -> {});
        }
        try (Socket first = silent.accept()) {
          String request = new String(first.getInputStream().readAllBytes(), UTF_8);
          Matcher start = Pattern.compile("\r\nX-Request-Start: t=(\\d+)\r\n\r\n").matcher(request);
          assertTrue(start.find(), request);
          long dueMillis = Long.parseLong(start.group(1)) / 1000;
          assertTrue(beforeMillis <= dueMillis && dueMillis <= Instant.now().toEpochMilli());
        }
      }
    }
  }

  private static Report run(Fault fault, Load load, boolean get) throws IOException {
    judge.fault = fault;
    var options = new Driver.Options(8, 2, get, Duration.ofMinutes(1));
    List<Endpoint> endpoints = List.of(new Endpoint(judge.url(), null, null));
    try (Driver driver = new Driver(endpoints, TRAFFIC, new Processes(), options)) {
      return driver.run(load, (_, _) -> {});
    }
  }
}
