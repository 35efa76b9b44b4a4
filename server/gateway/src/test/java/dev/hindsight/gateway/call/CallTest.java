package dev.hindsight.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Lane;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.query.Query;
import dev.hindsight.wire.Fiber;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call's way through the lanes. */
class CallTest extends OnOneCall {
  CallTest(@TempDir Path scratch) {
    super(scratch);
  }

  @Test
  void aHeavyQueryThatHadToWaitReadsTheSnapshotOfWhenItStarts() throws Exception {
    predictedMicros = 2 * Admission.HEAVY_MICROS;
    Lane heavy = lane(Admission.Kind.HEAVY);
    List<Lane.Ticket> ahead =
        Stream.generate(() -> heavy.enter("other", 0, PATIENT_NANOS)).limit(2).toList();
    Fiber.start(
        server.loops().next(),
        () -> {
          while (heavy.waiting() == 0) {
            Fiber.sleepNanos(1_000_000);
          }
          version = 2;
          ahead.forEach(Lane.Ticket::leave);
          return ahead;
        });

    assertEquals("2", ask(call -> admit(call).catalog().version()));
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

  private void awaitStatus(int wanted) throws Exception {
    for (int sent = 0; server.send(server.request("/?timeout=1")).statusCode() != wanted; sent++) {
      assertTrue(sent < 20, "no " + wanted);
      Thread.sleep(200);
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
              Fiber.sleepNanos(2 * Lane.MOST_WAIT_NANOS);
            });
    stalled.join();
    try (Socket socket =
        server.open("GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")) {
      sent.complete(null);

      assertTrue(new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("false"));
    }
  }

  @Test
  void aLongTextTakesNoLookUpsPlaceWhileItIsParsed() throws Exception {
    String text = " ".repeat(Call.LONG_TEXT_CHARACTERS);

    assertEquals("0", ask(call -> call.parse(text, () -> lane(Admission.Kind.LIGHT).running())));
  }

  @Test
  void onlyLongTextsAreRefusedWhenTooManyWaitForAParser() throws Exception {
    for (int client = 0; client < 2000; client++) {
      admission.parsers().enter(client, 2 * Lane.MOST_WAIT_NANOS, PATIENT_NANOS);
    }
    String text = " ".repeat(Call.LONG_TEXT_CHARACTERS);

    assertEquals("parsed", ask(call -> call.parse("", () -> "parsed")));
    String answer = askYoung(call -> call.parse(text, () -> "parsed"));
    assertTrue(answer.contains("too many long texts"), answer);
  }

  @Test
  void aFullLaneGivesA503WhileTheLedgerIsAway() throws Exception {
    fill(lane(Admission.Kind.HEAVY));
    Function<Call, Object> moves =
        call -> call.takeTurn(lane(Admission.Kind.HEAVY), Long.MAX_VALUE);
    ledgerAway = true;
    assertTrue(ask(Call::catalog).contains("LEDGER_UNREACHABLE"));

    String answer = askYoung(moves);
    assertTrue(answer.contains("LEDGER_UNREACHABLE"), answer);

    ledgerAway = false;
    ask(Call::catalog);
    assertTrue(askYoung(moves).contains("OVERLOADED"));
  }

  @Test
  void aCancelledUploadLeavesItsLaneBeforeItsCommitHasEnded() throws Exception {
    kind = Admission.Kind.LOAD;

    String answer =
        ask(
            call -> {
              call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
              call.cancel();
              for (int look = 0; look < 200 && admission.loads(0).running() > 0; look++) {
                Fiber.sleepNanos(100_000_000);
              }
              return admission.loads(0).running();
            });

    assertEquals("0", answer);
  }

  @Test
  void anUpdateKeepsItsTurnAmongRivalsWhileItWaitsForAnotherServer() throws Exception {
    Lane rivals = admission.contended(0);

    String answer =
        ask(
            call -> {
              call.takeTurn(rivals, PATIENT_NANOS);
              return call.awaitServer(
                  "http://127.0.0.1/",
                  () -> {
                    Fiber.sleepNanos(500_000_000);
                    return rivals.running();
                  });
            });

    assertEquals("1", answer);
  }

  @Test
  void aWriteDoesNotQueueWithQueries() throws Exception {
    fill(lane(Admission.Kind.LIGHT));
    kind = Admission.Kind.WRITE;
    steps = _ -> "written";

    assertEquals("written", new String(server.send(server.request("/?timeout=20")).body(), UTF_8));
  }

  @Test
  void aShapeThatTakesMoreTimeThanPredictedBecomesHeavy() throws Exception {
    runSlowly(3);

    assertEquals("1", ask(call -> heavyRunningAfter(150, call)));
  }

  @Test
  void aQuickRunOfSuchAShapeDoesNotWaitForHeavyQueries() throws Exception {
    runSlowly(3);
    fill(lane(Admission.Kind.HEAVY));

    assertEquals("false", ask(call -> admit(call) == null || Fiber.isLong()));
  }

  @Test
  void aRefusalInTheMiddleOfARunStandsThoughAnOperatorSwallowsIt() throws Exception {
    runSlowly(3);
    fill(lane(Admission.Kind.HEAVY));

    String answer =
        ask(
            call -> {
              try {
                admit(call).congestion().worked(TimeUnit.SECONDS.toNanos(1));
              } catch (HindsightException _) {
                return "went on";
              }
              return "was let in";
            });

    assertTrue(answer.contains("too many heavy queries"), answer);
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
      Fiber.breathe();
      query.congestion().worked(0);
    }
    return lane(Admission.Kind.HEAVY).running();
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

    String answer = ask(call -> admit(call).congestion().awaitTurn("drugs"));

    assertTrue(answer.contains("too many queries for store drugs"), answer);
  }

  @Test
  void anOldQueryGoesOnToACongestedStoreWithoutWaiting() throws Exception {
    congest("drugs");

    assertEquals(
        "false",
        ask(
            call -> {
              Fiber.sleepNanos(Lane.MOST_WAIT_NANOS);
              return admit(call).congestion().awaitTurn("drugs");
            }));
  }

  @Test
  void theWriteGateSparesARequestThatIsTooOldToRefuse() throws Exception {
    Set<ReadSet.Entry> reads = Set.of(ReadSet.Entry.of(null, Term.iri("urn:value"), null));
    WriteGate gate = admission.writes();
    gate.delay().began("stuck", System.nanoTime() - TimeUnit.HOURS.toNanos(1));
    gate.admit("rival", reads);
    assertThrows(
        HindsightException.class, () -> gate.check(reads, false, PATIENT_NANOS, System.nanoTime()));

    assertEquals(
        "spared",
        ask(
            call -> {
              Fiber.sleepNanos(Lane.MOST_WAIT_NANOS);
              call.checkWrite(reads);
              return "spared";
            }));
  }

  @Test
  void onlyARequestTooOldToRefuseKeepsItsLastPlace() throws Exception {
    assertEquals("0", ask(call -> placesKeptAfter(0, call)));
    assertEquals("1", ask(call -> placesKeptAfter(Lane.MOST_WAIT_NANOS, call)));
    assertEquals("1", ask(_ -> lane(Admission.Kind.LIGHT).running()));
  }

  @Test
  void anOldRequestWaitsForNoNarrowLaneWhileItHoldsAnother() throws Exception {
    predictedMicros = 2 * Admission.HEAVY_MICROS;

    assertEquals(
        "0",
        ask(
            call -> {
              admit(call);
              placesKeptAfter(Lane.MOST_WAIT_NANOS, call);
              return lane(Admission.Kind.HEAVY).running();
            }));
  }

  @Test
  void aLightQueryHoldsNoPlaceWhileItWaitsForItsClient() throws Exception {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    steps =
        call -> {
          begun.complete(null);
          while (true) {
            call.exchange().check();
            call.exchange().response().part(new byte[1 << 20], 1 << 20);
          }
        };
    try (Socket _ = server.open("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      begun.join();
      for (int look = 0; lane(Admission.Kind.LIGHT).running() > 0; look++) {
        assertTrue(look < 1000, "it keeps its place");
        Thread.sleep(20);
      }
    }
  }

  private int placesKeptAfter(long nanos, Call call) {
    Fiber.sleepNanos(nanos);
    call.takeTurn(admission.contended(0), Long.MAX_VALUE);
    return lane(Admission.Kind.LIGHT).running();
  }

  private void congest(String store) {
    fill(admission.congested(store, server.loops().next()));
  }

  /** With requests that are too old to expire. */
  private static void fill(Lane lane) {
    for (int client = 0; client < 500; client++) {
      lane.enter(client, 2 * Lane.MOST_WAIT_NANOS, PATIENT_NANOS);
    }
  }
}
