package dev.hindsight.learning.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.learning.history.Changes;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.LogBatch;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.Runs;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.learning.history.ShapeHistory;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StatisticsLogTest {
  private static final List<String> THREE = List.of("p0", "p1", "p2");

  @TempDir Path folder;
  private final LocalNetworks networks = new LocalNetworks();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Map<String, PlannerServer> servers = new HashMap<>();
  private final Map<String, Decision> heard = new ConcurrentHashMap<>();
  private long nanos;

  @AfterEach
  void stopAll() {
    servers.values().forEach(PlannerServer::close);
    networks.close();
    thread.close();
  }

  @Test
  void decisionsAndFanOutsSurviveARestartOfEveryPlanner() {
    List<String> five = List.of("p0", "p1", "p2", "p3", "p4");
    five.forEach(name -> start(name, five));
    LogClient writer = client("writer", five);
    for (int shape = 0; shape < 20; shape++) {
      append(writer, "shape" + shape);
    }
    until(writer, writer::isSettled);

    five.forEach(this::stop);
    five.forEach(name -> start(name, five));
    heard.clear();
    LogClient reader = client("reader", five);
    until(reader, () -> heard.size() == 20 && reader.fanOuts().votes(7).weight() == 20);

    assertEquals(Math.log(10), reader.fanOuts().votes(7).mean(), 1e-9);
  }

  @Test
  void aPlannerThatMissedEverythingGetsItFromAPeer() {
    start("p0", THREE);
    LogClient writer = client("writer", THREE);
    append(writer, "shape");
    until(writer, writer::isSettled);
    assertEquals(new LogClient.Counts(8, 0, 0, 0), writer.counts());

    start("p1", THREE);
    heard.clear();
    LogClient reader = client("reader", List.of("p1"));
    until(reader, () -> !heard.isEmpty());

    assertEquals("plan", heard.get("shape").plan());
  }

  @Test
  void whatWaitedWhileAllPlannersWereDownArrivesLater() {
    LogClient writer = client("writer", THREE);
    append(writer, "shape");
    until(writer, () -> true);
    assertEquals(new LogClient.Counts(0, 0, 0, 8), writer.counts());

    start("p2", THREE);
    until(writer, writer::isSettled);

    assertEquals(new LogClient.Counts(8, 0, 0, 0), writer.counts());
  }

  @Test
  void aPlannerStartsOnGarbageAndKeepsWhatItIsToldNext() throws IOException {
    List<String> one = List.of("p0");
    Files.writeString(
        Files.createDirectories(folder.resolve("p0")).resolve("statistics.log"), "garbage");
    start("p0", one);
    LogClient writer = client("writer", one);
    append(writer, "shape");
    until(writer, writer::isSettled);

    stop("p0");
    start("p0", one);
    heard.clear();
    until(client("reader", one), () -> !heard.isEmpty());

    assertEquals(Set.of("shape"), heard.keySet());
  }

  @Test
  void damageAnywhereYieldsOnlyAPrefixOfTheRecords() throws IOException {
    Path path = folder.resolve("file");
    List<String> records = List.of("first", "second", "third");
    try (StatisticsFile file = new StatisticsFile(path)) {
      file.rewrite(records.stream().map(record -> record.getBytes(UTF_8)).iterator());
    }
    byte[] intact = Files.readAllBytes(path);
    for (int at = 0; at < intact.length; at++) {
      byte[] flipped = intact.clone();
      flipped[at] ^= 0x40;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, at))) {
        List<String> read = new ArrayList<>();
        new StatisticsFile(Files.write(path, damaged))
            .replay(record -> read.add(new String(record, UTF_8)));
        assertTrue(read.size() < records.size());
        assertEquals(records.subList(0, read.size()), read);
      }
    }
  }

  @Test
  void aFloodShedsFoldedSamplesAndCountsThemButKeepsTrials() {
    UnsentRecords outbox = new UnsentRecords();
    for (int i = 0; i < 3 * UnsentRecords.MAX_FOLDED; i++) {
      outbox.offer(sample(Sample.Kind.FOLDED, "hot"));
    }
    outbox.offer(sample(Sample.Kind.TRIAL, "tried"));

    assertEquals(Sample.Kind.TRIAL, outbox.next().samples().getFirst().kind());
    while (!outbox.isEmpty()) {
      outbox.acknowledge(outbox.next());
    }
    assertEquals(
        new LogClient.Counts(
            8L * (UnsentRecords.MAX_FOLDED + 1), 16L * UnsentRecords.MAX_FOLDED, 0, 0),
        outbox.counts());
  }

  @Test
  void aBatchThatIsSentAgainCountsOnce() {
    Predictor predictor = new Predictor(new Partitions(THREE));
    LogBatch batch = new LogBatch(5, 1, List.of(), List.of(sample(Sample.Kind.RARE, "shape")));

    assertTrue(predictor.add(batch));
    assertFalse(predictor.add(batch));
    assertEquals(List.of(8L), predictor.shapes().map(ShapeHistory::runs).toList());
  }

  @Test
  void aFloodOfOneOffShapesIsBoundedAndLosesNoDecision() {
    Predictor predictor = new Predictor(new Partitions(THREE));
    predictor.add(new LogBatch(5, 1, List.of(decision("kept", 1, "plan")), List.of()));
    for (int shape = 0; shape < 30_000; shape++) {
      predictor.add(
          new LogBatch(5, 2 + shape, List.of(), List.of(sample(Sample.Kind.RARE, "once" + shape))));
    }

    assertTrue(predictor.shapes().count() <= 10_001);
    assertEquals(
        "kept", predictor.publication(0, 0, SharedFanOuts.NONE).decisions().getFirst().shape());
  }

  @Test
  void copiesAgreeOnTheDecisionWhateverOrderTheyHearIn() {
    List<Decision> decisions = new ArrayList<>();
    for (int number = 1; number <= 20; number++) {
      decisions.addAll(List.of(decision("shape", number, "a"), decision("shape", number, "b")));
    }
    Set<Long> digests = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      Collections.shuffle(decisions, new Random(seed));
      Changes changes = new Changes();
      decisions.forEach(changes::add);
      assertEquals(20, changes.current(0).number());
      assertEquals("b", changes.current(0).plan());
      digests.add(changes.digest());
    }
    assertEquals(1, digests.size());
  }

  private static Sample sample(Sample.Kind kind, String shape) {
    Runs runs = new Runs(8, 0, 1, 800, Moments.of(Math.log(100), 8), Moments.of(14, 8));
    return new Sample(kind, shape, 0, "plan", 1, runs, List.of(new FanOut(1, 7, 8, 100, 10)));
  }

  private static Decision decision(String shape, long number, String plan) {
    return new Decision(shape, 0, number, plan, new byte[] {1}, 100, 0, "it won");
  }

  private void append(LogClient client, String shape) {
    thread.execute(
        () -> {
          client.append(sample(Sample.Kind.FOLDED, shape));
          client.append(decision(shape, 1, "plan"));
        });
  }

  private void start(String name, List<String> planners) {
    servers.put(name, PlannerServer.start(folder.resolve(name), planners, networks.start(name)));
    servers.get(name).ready().join();
  }

  private void stop(String name) {
    networks.stop(name);
    servers.remove(name).close();
  }

  private LogClient client(String name, List<String> planners) {
    return new LogClient(
        planners, networks.start(name), thread, decision -> heard.put(decision.shape(), decision));
  }

  private void until(LogClient client, BooleanSupplier done) {
    Supplier<Boolean> turn =
        () -> {
          client.exchange(nanos += 10_000_000_000L);
          return done.getAsBoolean();
        };
    while (!CompletableFuture.supplyAsync(turn, thread).join()) {
      assertFalse(Thread.interrupted());
      Fiber.sleepNanos(5_000_000);
    }
  }
}
