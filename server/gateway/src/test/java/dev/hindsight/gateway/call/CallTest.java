package dev.hindsight.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.RunQueue;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call's way through admission. */
class CallTest extends OnOneCall {
  CallTest(@TempDir Path scratch) {
    super(scratch);
  }

  @Test
  void aHeavyQueryThatHadToWaitReadsTheSnapshotOfWhenItStarts() throws Exception {
    predictedMicros = HEAVY_MICROS;
    Permits heavy = heavy();
    List<Permits.Permit> ahead =
        IntStream.range(0, 8).mapToObj(other -> heavy.overdraw(other, 1)).toList();
    Fiber.start(
        server.loops().next(),
        () -> {
          while (heavy.waiting() == 0) {
            Fiber.sleepNanos(1_000_000);
          }
          version = 2;
          ahead.forEach(Permits.Permit::release);
          return ahead;
        });

    assertEquals("2", ask(call -> admit(call).catalog().version()));
  }

  @Test
  void soDoesOneThatHadASnapshotAndQueuedBehindAnother() throws Exception {
    predictedMicros = HEAVY_MICROS;
    List<Permits.Permit> ahead =
        IntStream.range(0, 9).mapToObj(other -> heavy().ask(other, PATIENT_NANOS, false)).toList();
    Function<Call, Object> read =
        call -> {
          call.catalog();
          version = 2;
          var _ =
              Fiber.start(
                  server.loops().next(),
                  () -> {
                    while (heavy().waiting() < 2) {
                      Fiber.sleepNanos(1_000_000);
                    }
                    ahead.forEach(Permits.Permit::release);
                    return ahead;
                  });
          return admit(call).catalog().version();
        };

    assertEquals("2", ask(read));
  }

  @Test
  void aLedgerThatIsBehindGivesRefusalsUntilItHasCaughtUp() throws Exception {
    steps = call -> call.catalog().version();
    ledgerMillis = 1500;
    awaitStatus(429);
    assertEquals(200, server.send(server.request("/?timeout=60")).statusCode());

    ledgerMillis = 0;
    awaitStatus(200);
  }

  /** The first two cannot know. The third comes when the stall has lasted twice its timeout. */
  @Test
  void aLedgerThatHasStalledForLongerThanTheTimeoutGivesRefusals() throws Exception {
    steps = call -> call.catalog().version();
    ledgerMillis = TimeUnit.MINUTES.toMillis(5);
    List<Integer> statuses = new ArrayList<>();
    for (int sent = 0; sent < 3; sent++) {
      statuses.add(statusWithin("0.5"));
    }
    assertEquals(429, statuses.getLast(), statuses.toString());
  }

  @Test
  void theFirstRequestToMeetAStalledLedgerIsToldOfIt() throws Exception {
    steps = call -> call.catalog().version();
    ledgerMillis = TimeUnit.MINUTES.toMillis(5);
    assertEquals(503, statusWithin("3"));
  }

  /** As on a starved cluster. After its snapshot it would be too old. */
  @Test
  void aHeavyQueryIsJudgedWhileYoungThoughItsSnapshotIsSlow() throws Exception {
    // Loading the classes must not count in its age.
    ask(call -> admit(call).catalog().version());
    predictedMicros = HEAVY_MICROS;
    ledgerMillis = 1000;
    fill(heavy());
    CompletableFuture<Boolean> young = new CompletableFuture<>();
    steps =
        call -> {
          try {
            return admit(call);
          } finally {
            young.complete(call.ageNanos() < TimeUnit.SECONDS.toNanos(1));
          }
        };
    statusWithin("3");
    assertTrue(young.join());
  }

  @Test
  void aRequestTimesOutOnlyIfItsOwnWorkIsTooLong() throws Exception {
    steps = call -> call.exchange().await(new CompletableFuture<>());
    assertEquals(504, statusWithin("1"));

    Function<Call, Object> endless = steps;
    CompletableFuture<ErrorCode> stoppedBy = new CompletableFuture<>();
    steps =
        call -> {
          try {
            return call.job().waitForOthers(() -> endless.apply(call));
          } catch (HindsightException stop) {
            stoppedBy.complete(stop.code());
            throw stop;
          }
        };
    assertEquals(429, statusWithin("3"));
    assertEquals(ErrorCode.OVERLOADED, stoppedBy.join(), "it is refused before its deadline");
  }

  @Test
  void aWriteThatMayHaveBeenAppliedIsNeverToldThatItWasRefused() throws Exception {
    steps =
        call -> {
          call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
          return call.job().waitForOthers(() -> call.exchange().await(new CompletableFuture<>()));
        };
    assertEquals(504, statusWithin("1"));
  }

  private int statusWithin(String timeout) throws Exception {
    return server.send(server.request("/?timeout=" + timeout)).statusCode();
  }

  private void awaitStatus(int wanted) throws Exception {
    for (int sent = 0; statusWithin("1") != wanted; sent++) {
      assertTrue(sent < 20, "no " + wanted);
      Thread.sleep(200);
    }
  }

  @Test
  void onlySlowQueriesAreRefusedWhileTheirClientsSlowOnesAreStarved() throws Exception {
    CompletableFuture<Void> starved = new CompletableFuture<>();
    steps =
        call -> {
          Fiber.charge(TimeUnit.MILLISECONDS.toNanos(10));
          while (true) {
            call.exchange().check();
            if (Fiber.queuedNanos() < TimeUnit.MILLISECONDS.toNanos(300)) {
              server.loops().execute(() -> Fiber.sleepNanos(50_000_000));
            } else {
              starved.complete(null);
            }
            // It ends its slice, and costs no CPU time.
            LockSupport.parkNanos(10_000_000);
            Fiber.maybeYield();
          }
        };
    String sameClient = "User-Agent: Java-http-client/" + System.getProperty("java.version");
    try (Socket _ =
        server.open(
            "GET /?timeout=300 HTTP/1.1\r\nHost: localhost\r\n" + sameClient + "\r\n\r\n")) {
      starved.get(1, TimeUnit.MINUTES);
      steps = call -> admit(call).catalog().version();
      awaitStatus(200);
      predictedMicros = 20_000;
      awaitStatus(429);
      assertEquals(200, server.send(server.request("/?timeout=300")).statusCode());

      predictedMicros = 1;
      steps = call -> admit(call).congestion().worked(TimeUnit.MILLISECONDS.toNanos(8));
      awaitStatus(429);
    }
  }

  @Test
  void aRequestThatWaitedForAStalledLoopIsTooOldToRefuse() throws Exception {
    steps = Call::mayRefuse;
    CompletableFuture<Void> stalled = new CompletableFuture<>();
    CompletableFuture<Void> sent = new CompletableFuture<>();
    server
        .loops()
        .execute(
            () -> {
              stalled.complete(null);
              sent.join();
              Fiber.sleepNanos(2 * Thresholds.REFUSABLE_NANOS);
            });
    stalled.join();
    try (Socket socket =
        server.open("GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")) {
      sent.complete(null);

      assertTrue(new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("false"));
    }
  }

  @Test
  void onlyLongTextsAreRefusedWhenTooManyWaitForAParser() throws Exception {
    fill(admission.parsers());
    String text = " ".repeat(CallParser.LONG_TEXT_CHARACTERS);

    assertEquals("parsed", ask(call -> call.parser().parse("", () -> "parsed")));
    String answer = askYoung(call -> call.parser().parse(text, () -> "parsed"));
    assertTrue(answer.contains("too many long texts"), answer);
  }

  @Test
  void aStoreThatLagsBecauseItIsDownGivesA503() throws Exception {
    long store = 1;
    CompletableFuture<Long> stuck = new CompletableFuture<>();
    CompletableFuture<Long> eldest = new CompletableFuture<>();
    ask(
        call -> {
          for (var outcome : List.of(eldest, stuck, stuck, stuck, stuck)) {
            Fiber.start(
                server.loops().next(),
                () -> call.job().committing(store, () -> Fiber.await(outcome)));
          }
          return "";
        });
    // One that is let in must not end, or the store would seem to have caught up.
    steps =
        call -> {
          CompletableFuture<Long> write =
              Fiber.start(
                  server.loops().next(),
                  () -> call.job().committing(store, () -> Fiber.await(stuck)));
          return Fiber.await(write.completeOnTimeout(0L, 50, TimeUnit.MILLISECONDS));
        };
    awaitStatus(429);

    eldest.completeExceptionally(new HindsightException(ErrorCode.WRITE_NOT_APPLIED, "it is down"));
    awaitStatus(503);
  }

  @Test
  void aFullQueueGivesA503WhileTheLedgerIsAway() throws Exception {
    fill(heavy());
    Function<Call, Object> moves = call -> call.job().take(heavy());
    ledgerAway = true;
    assertTrue(ask(Call::catalog).contains("LEDGER_UNREACHABLE"));

    String answer = askYoung(moves);
    assertTrue(answer.contains("LEDGER_UNREACHABLE"), answer);

    ledgerAway = false;
    ask(Call::catalog);
    assertTrue(askYoung(moves).contains("OVERLOADED"));
  }

  @Test
  void aCancelledUploadGivesUpItsPermitBeforeItsCommitHasEnded() throws Exception {
    kind = Admission.Kind.LOAD;

    String answer =
        ask(
            call -> {
              call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
              call.cancel();
              for (int look = 0; look < 200 && admission.loads(0).held() > 0; look++) {
                Fiber.sleepNanos(100_000_000);
              }
              return admission.loads(0).held();
            });

    assertEquals("0", answer);
  }

  @Test
  void anUpdateKeepsItsTurnAmongRivalsWhileItWaitsForAnotherServer() throws Exception {
    Permits rivals = admission.rivals(0);

    String answer =
        ask(
            call -> {
              call.job().takeTurn(rivals);
              return call.awaitServer(
                  "http://127.0.0.1/",
                  () -> {
                    Fiber.sleepNanos(500_000_000);
                    return rivals.held();
                  });
            });

    assertEquals("1", answer);
  }

  @Test
  void aClientsBacklogOfQueriesRefusesMoreOfThemButNotItsWrites() throws Exception {
    CompletableFuture<Boolean> snapshot = new CompletableFuture<>();
    List<Socket> open = new ArrayList<>();
    try {
      String request = "GET /?timeout=%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      // Queries that wait for a snapshot are a backlog only if they take longer than it does.
      steps =
          _ -> {
            compute(20_000_000);
            return "dear";
          };
      assertTrue(awaitAnswer(request.formatted("300"), "dear"));
      steps = _ -> Fiber.await(Fiber.soon(snapshot));
      while (open.size() < 200) {
        open.add(server.open(request.formatted("300")));
      }
      while (admission.count(Admission.Kind.LIGHT, false) < 32) {
        Thread.sleep(10);
      }
      steps = _ -> "served";
      assertTrue(awaitAnswer(request.formatted("0.002"), "too many requests"));
      kind = Admission.Kind.WRITE;
      assertTrue(awaitAnswer(request.formatted("20"), "served"));
    } finally {
      snapshot.complete(true);
      for (Socket socket : open) {
        socket.close();
      }
    }
  }

  /** A stalled machine may make a request too old to refuse. */
  private boolean awaitAnswer(String request, String wanted) throws IOException {
    for (int sent = 0; sent < 5; sent++) {
      try (Socket socket = server.open(request)) {
        if (new String(socket.getInputStream().readAllBytes(), UTF_8).contains(wanted)) {
          return true;
        }
      }
    }
    return false;
  }

  @Test
  void aShapeThatTakesMoreTimeThanPredictedBecomesHeavy() throws Exception {
    runSlowly(3);

    assertEquals("1", ask(call -> heavyRunningAfter(150, call)));
  }

  @Test
  void soDoesOneWhoseRunsAreGivenUpJustBeforeTheirDeadlines() throws Exception {
    steps =
        call -> {
          admit(call).congestion().worked(TimeUnit.MILLISECONDS.toNanos(20));
          return call.job().waitForOthers(() -> call.exchange().await(new CompletableFuture<>()));
        };
    for (int run = 0; run < 3; run++) {
      statusWithin("1.2");
    }

    assertEquals(
        "true",
        ask(call -> IntStream.range(0, 20).anyMatch(_ -> admit(call) != null && Fiber.isLong())));
  }

  @Test
  void aQuickRunOfSuchAShapeDoesNotWaitForHeavyQueries() throws Exception {
    for (int run = 0; run < 3; run++) {
      ask(call -> admit(call).congestion().worked(TimeUnit.MILLISECONDS.toNanos(400)));
    }
    fill(heavy());

    String answer = ask(call -> admit(call) == null || Fiber.isLong());

    EventExecutor loop = server.loops().next();
    assumeFalse(
        loop.submit(() -> RunQueue.of(loop).wasLatelyShortOfCore()).get(),
        "a starved loop judges every run of such a shape as a heavy one");
    assertEquals("false", answer);
  }

  /** Its shape is new, since a starved loop refuses one that has been heavy before it runs. */
  @Test
  void aRefusalInTheMiddleOfARunStandsThoughAnOperatorSwallowsIt() throws Exception {
    runSlowly(3);
    fill(heavy());
    ParsedQuery unknown = Queries.parse("ASK { ?s ?p ?s }", null);

    String answer =
        askYoung(
            call -> {
              Query query = call.queries().admit(unknown, unknown.dataset());
              try {
                query.congestion().worked(TimeUnit.SECONDS.toNanos(1));
              } catch (HindsightException _) {
                return "went on";
              }
              return "was let in";
            });

    assertTrue(answer.contains("too many heavy queries"), answer);
  }

  @Test
  void anOldQueryThatTurnsOutHeavyDoesNotWaitInTheMiddleOfItsRun() throws Exception {
    fill(heavy());
    String answer =
        ask(
            call -> {
              Query query = admit(call);
              Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
              query.congestion().worked(TimeUnit.SECONDS.toNanos(1));
              return Fiber.isLong();
            });
    assertEquals("true", answer);
  }

  private void runSlowly(int times) throws Exception {
    for (int run = 0; run < times; run++) {
      ask(call -> heavyRunningAfter(400, call));
    }
  }

  private int heavyRunningAfter(int millis, Call call) {
    Query query = admit(call);
    for (int slice = 0; slice < millis; slice++) {
      compute(1_000_000);
      Fiber.maybeYield();
      query.congestion().worked(0);
    }
    return heavy().held();
  }

  private static void compute(long nanos) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long end = threads.getCurrentThreadCpuTime() + nanos;
    while (threads.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }
  }

  @Test
  void aYoungQueryIsRefusedForACongestedStore() throws Exception {
    congest("drugs");

    String answer =
        ask(call -> admit(call).congestion().asks("drugs", () -> {}, refusal -> refusal));

    assertTrue(answer.contains("too many queries for store drugs"), answer);
  }

  @Test
  void aQueryThatWaitsForOneStoreHoldsNoPermitOfAnotherThatHasAnswered() throws Exception {
    EventExecutor loop = server.loops().next();
    String answer =
        ask(
            call -> {
              Congestion job = admit(call).congestion();
              job.asks("genes", () -> {}, refusal -> refusal);
              job.asks("genes", () -> {}, refusal -> refusal);
              List<Permits.Permit> others =
                  Stream.generate(() -> admission.store("drugs", loop).overdraw("other", 1))
                      .limit(96)
                      .toList();
              List<Integer> held = new ArrayList<>();
              job.asks(
                  "drugs",
                  () ->
                      loop.execute(
                          () -> {
                            for (int reply = 0; reply < 2; reply++) {
                              job.heardFrom("genes");
                              held.add(admission.store("genes", loop).held());
                            }
                            others.forEach(Permits.Permit::release);
                          }),
                  refusal -> refusal);
              return held;
            });
    assertEquals("[1, 0]", answer);
  }

  @Test
  void theWriteGateSparesARequestThatIsTooOldToRefuse() throws Exception {
    Set<Region> reads = Set.of(Region.of(null, Term.iri("urn:value"), null));
    WriteGate gate = admission.writes();
    gate.delay().began("stuck", System.nanoTime() - TimeUnit.HOURS.toNanos(1));
    gate.admit("rival", reads, -1);
    assertThrows(
        HindsightException.class,
        () -> gate.check(reads, -1, false, PATIENT_NANOS, System.nanoTime()));

    assertEquals(
        "spared",
        ask(
            call -> {
              Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
              call.checkWrite(reads);
              return "spared";
            }));
  }

  @Test
  void anUpdateHoldsNoHeavyPermitOnceItsQueryHasRun() throws Exception {
    predictedMicros = HEAVY_MICROS;
    assertEquals(
        "[1, 0]",
        ask(
            call -> {
              List<Integer> held = new ArrayList<>();
              call.queries()
                  .asStep(
                      call.queries().query(ASK, ASK.dataset(), null),
                      () -> held.add(heavy().held()));
              held.add(heavy().held());
              return held;
            }));
  }

  @Test
  void aHeavyQueryHoldsNoPermitWhileItWaitsForItsClient() throws Exception {
    predictedMicros = HEAVY_MICROS;
    CompletableFuture<Void> begun = new CompletableFuture<>();
    steps =
        call -> {
          admit(call);
          begun.complete(null);
          while (true) {
            call.exchange().check();
            call.exchange().response().part(new byte[1 << 20], 1 << 20);
          }
        };
    try (Socket _ = server.open("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      begun.join();
      for (int look = 0; heavy().held() > 0; look++) {
        assertTrue(look < 1000, "it keeps its permit");
        Thread.sleep(20);
      }
    }
  }

  private void congest(String store) {
    fill(admission.store(store, server.loops().next()));
  }

  private static void fill(Permits permits) {
    for (int client = 0; client < 2000; client++) {
      permits.ask(client, PATIENT_NANOS, false);
    }
  }
}
