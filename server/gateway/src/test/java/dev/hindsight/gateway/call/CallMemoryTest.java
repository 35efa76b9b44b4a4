package dev.hindsight.gateway.call;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.gateway.admission.Permits;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Recipient;
import dev.hindsight.gateway.http.UnreadAnswers;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call that finds no room. */
class CallMemoryTest extends OnOneCall {
  CallMemoryTest(@TempDir Path scratch) {
    super(scratch);
  }

  @Test
  void aYoungRequestWaitsForMemoryThatWorkHoldsButNotForWhatClientsHold() throws Exception {
    Function<Call, Object> shortOnce =
        call -> {
          int[] tries = {0};
          return call.carryThrough(
              () -> {
                if (tries[0]++ == 0) {
                  throw MemoryAccount.spent();
                }
                return "done";
              });
        };
    try (RequestMemory other = RequestMemory.passing(MemoryAccount.PROCESS)) {
      other.hold().insist(MemoryAccount.PROCESS.limitBytes() / 4 * 3);
      assertEquals("done", askYoung(shortOnce));

      other.linger();
      assertTrue(askYoung(shortOnce).contains("hold this node's memory"));
    }
  }

  /** It asks for its memory only once it is too old to refuse. */
  @Test
  void aQueryDoesNotWaitUntilItsDeadlineForMemoryThatClientsHold() throws Exception {
    predictedMicros = HEAVY_MICROS;
    long limit = MemoryAccount.PROCESS.limitBytes();
    steps =
        call -> {
          admit(call);
          Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
          return call.carryThrough(
              () -> {
                call.exchange().memory().hold().resize(limit / 4);
                return "done";
              });
        };
    try (RequestMemory unread = RequestMemory.passing(MemoryAccount.PROCESS)) {
      unread.hold().insist(limit / 4 * 3);
      unread.linger();
      int status = server.send(server.request("/?timeout=3")).statusCode();
      assertTrue(status == 200 || status == 429, "status " + status);
    }
  }

  @Test
  void aStalledDownloadMovesToDiskForAQueryThatNeedsItsMemory() throws Exception {
    assertServedBesideAStalledDownload(false);
  }

  @Test
  void andForOneThatIsRefusedSoThatItsNextTryIsServed() throws Exception {
    assertServedBesideAStalledDownload(true);
  }

  private void assertServedBesideAStalledDownload(boolean young) throws Exception {
    long limit = MemoryAccount.PROCESS.limitBytes();
    int parts = 256;
    byte[] part = "x".repeat(128 << 10).getBytes(US_ASCII);
    CountDownLatch begun = new CountDownLatch(1);
    steps =
        call -> {
          Exchange exchange = call.exchange();
          exchange.memory().hold().insist(limit / 4 * 3);
          exchange.answerRoom().begin(limit / 4 * 3, 0);
          if (young) {
            exchange.memory().linger();
          }
          begun.countDown();
          for (int sent = 0; sent < parts; sent++) {
            exchange.response().part(part, part.length);
          }
          return "the end";
        };
    try (Socket stalled = server.open("GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")) {
      begun.await();
      Function<Call, Object> large =
          call ->
              call.carryThrough(
                  () -> {
                    call.exchange().memory().hold().resize(limit / 4);
                    return "done";
                  });
      for (int tries = 0; young && !askYoung(large).equals("done"); tries++) {
        assertTrue(tries < 300, "it is still refused");
        Thread.sleep(100);
      }
      steps =
          call -> {
            Fiber.sleepNanos(young ? 0 : Thresholds.REFUSABLE_NANOS);
            return large.apply(call);
          };
      assertEquals(200, server.send(server.request("/?timeout=60")).statusCode());

      String all = new String(stalled.getInputStream().readAllBytes(), US_ASCII);
      String chunk = "20000\r\n" + new String(part, US_ASCII) + "\r\n";
      assertTrue(all.endsWith("\r\n\r\n" + chunk.repeat(parts) + "7\r\nthe end\r\n0\r\n\r\n"));
    }
  }

  @Test
  void aQueryWhoseSnapshotIsGoneTakesAnotherUnlessItsClientNamedIt() throws Exception {
    assertEquals("done", ask(call -> loseOneSnapshot(call, ReadScope.NEWEST)));
    assertTrue(ask(call -> loseOneSnapshot(call, 0)).contains("is gone"));
  }

  private String loseOneSnapshot(Call call, long version) {
    admit(call);
    call.readWithin(new ReadScope(version, null));
    int[] tries = {0};
    return call.carryThrough(
        () -> {
          if (tries[0]++ == 0) {
            throw new HindsightException(ErrorCode.VERSION_GONE, "version 0 is gone");
          }
          return "done";
        });
  }

  @Test
  void parsingEndsWithItsRequest() throws Exception {
    String text = "ASK { %s }".formatted("<urn:s> <urn:ended> ?o . ".repeat(2000));
    CompletableFuture<Boolean> parsedAll = new CompletableFuture<>();
    ask(
        call ->
            call.parser()
                .parse(
                    text,
                    () -> {
                      try {
                        call.deadline().cancel();
                        var _ = Queries.parse(text, null);
                        return parsedAll.complete(true);
                      } finally {
                        parsedAll.complete(false);
                      }
                    }));
    assertFalse(parsedAll.get());
  }

  @Test
  void oneOldAnswerPassesItsClientsShareOfDownloads() throws Exception {
    assertAnOldAnswerBegins(UnreadAnswers::fillShareOf);
  }

  @Test
  void anOldAnswerWhoseClientReadsNoOtherIsNotRefusedLate() throws Exception {
    assertAnOldAnswerBegins(UnreadAnswers::fillUnreadOf);
  }

  private void assertAnOldAnswerBegins(Function<Recipient, Runnable> fill) throws Exception {
    List<Runnable> reads = new CopyOnWriteArrayList<>();
    try {
      assertEquals(
          "begun",
          ask(
              call -> {
                Recipient recipient = call.exchange().recipient();
                reads.add(fill.apply(recipient));
                Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
                return call.carryThrough(
                    () -> {
                      recipient.beginDownload(1);
                      return "begun";
                    });
              }));
    } finally {
      reads.forEach(Runnable::run);
    }
  }

  @Test
  void whatATryHasParsedIsNotHeldWhileItWaits() throws Exception {
    String text = "ASK { %s }".formatted("<urn:s> <urn:p> ?o . ".repeat(2000));

    String answer =
        ask(
            call -> {
              Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
              long[] parsedBytes = {0};
              return call.carryThrough(
                  () -> {
                    long held = call.exchange().memory().heldBytes();
                    if (parsedBytes[0] > 0) {
                      return held;
                    }
                    call.parser()
                        .parse(text, () -> Queries.parseUpdate("DELETE WHERE" + text.substring(3)));
                    parsedBytes[0] = call.exchange().memory().heldBytes();
                    assertTrue(parsedBytes[0] > 0);
                    throw MemoryAccount.spent();
                  });
            });

    assertEquals("0", answer);
  }

  @Test
  void workThatFindsNoRoomIsRefusedWhileYoungAndBeginsAgainOnceOld() throws Exception {
    assertTrue(ask(call -> triesAfter(0, call)).contains("no room"));
    assertEquals("3", ask(call -> triesAfter(Thresholds.REFUSABLE_NANOS, call)));
  }

  @Test
  void aLargeRequestThatLongFindsNoRoomIsNotRefusedLate() throws Exception {
    try (var _ = ScaledTime.hurry(20)) {
      String answer =
          ask(
              call -> {
                call.exchange().memory().hold().insist(MemoryAccount.PROCESS.limitBytes() / 16);
                Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
                int[] tries = {0};
                return call.carryThrough(
                    () -> {
                      if (++tries[0] < 20) {
                        throw MemoryAccount.spent();
                      }
                      return "done";
                    });
              });

      assertEquals("done", answer);
    }
  }

  @Test
  void aQueryThatGathersRowsWithTooLittleRoomLeftIsRefusedWhileYoung() throws Exception {
    String answer;
    // A stalled machine may make a request too old to refuse.
    do {
      answer = ask(call -> gatherBesideOthers(8 << 20, call));
    } while (answer.equals("old"));

    assertTrue(answer.contains("hold this node's memory"), answer);
  }

  @Test
  void aYoungQueryThatGathersRowsGivesWayToOneThatHasLongWaitedForMemory() throws Exception {
    Function<Call, Object> gather =
        call -> {
          call.exchange().memory().hold().insist(8 << 20);
          admit(call).congestion().worked(0);
          return call.mayRefuse() ? "gathered" : "old";
        };
    Permits.Permit holder = admission.memory().ask("holder", PATIENT_NANOS, false);
    assertEquals("gathered", askYoung(gather));
    Permits.Permit starved = admission.memory().ask("starved", PATIENT_NANOS, false);
    Thread.sleep(3100);
    assertTrue(askYoung(gather).contains("hold this node's memory"));
    starved.abandon();
    assertEquals("gathered", askYoung(gather));
    holder.release();
  }

  @Test
  @ExpectedToFail("Those that ran short begin again one at a time, however much room has come back")
  void aQueryThatRanShortOnceDoesNotWaitOutAnothersTurnBesideFreeMemory() throws Exception {
    steps =
        call -> {
          admit(call);
          Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
          int[] tries = {0};
          return call.carryThrough(
              () -> {
                if (tries[0]++ == 0) {
                  throw MemoryAccount.spent();
                }
                return "done";
              });
        };
    Permits.Permit longSort = admission.memory().ask("another", PATIENT_NANOS, false);
    try {
      assertEquals(200, server.send(server.request("/?timeout=2")).statusCode());
    } finally {
      longSort.release();
    }
  }

  @Test
  void aSmallOrOldQueryGoesOnWithLittleRoomLeft() throws Exception {
    assertTrue(Set.of("young", "old").contains(ask(call -> gatherBesideOthers(2 << 20, call))));
    assertEquals(
        "old",
        ask(
            call -> {
              Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
              return gatherBesideOthers(8 << 20, call);
            }));
  }

  private static String gatherBesideOthers(long bytes, Call call) {
    try (MemoryAccount.Holding others = MemoryAccount.PROCESS.open()) {
      others.insist(MemoryAccount.PROCESS.limitBytes() / 9 * 8 - (16 << 20));
      call.exchange().memory().hold().insist(bytes);
      admit(call).congestion().worked(0);
      return call.mayRefuse() ? "young" : "old";
    }
  }

  @Test
  void anOldQueryHoldsNoHeavyPermitWhileItWaitsForMemory() throws Exception {
    predictedMicros = HEAVY_MICROS;

    String answer =
        ask(
            call -> {
              admit(call);
              Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
              CompletableFuture<Integer> meanwhile = new CompletableFuture<>();
              return call.carryThrough(
                  () -> {
                    if (meanwhile.isDone()) {
                      return meanwhile.join();
                    }
                    Permits.Permit other = admission.memory().ask("other", PATIENT_NANOS, false);
                    call.exchange()
                        .loop()
                        .execute(
                            () -> {
                              meanwhile.complete(heavy().held());
                              other.release();
                            });
                    throw MemoryAccount.spent();
                  });
            });

    assertEquals("0", answer);
  }

  @Test
  void requestsThatRanShortOfMemoryBeginAgainOneAtATime() throws Exception {
    AtomicInteger atWork = new AtomicInteger();
    steps =
        call -> {
          Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
          int[] tries = {0};
          return call.carryThrough(
              () -> {
                if (tries[0]++ == 0) {
                  throw MemoryAccount.spent();
                }
                int together = atWork.incrementAndGet();
                Fiber.sleepNanos(300_000_000);
                atWork.decrementAndGet();
                return together;
              });
        };
    Callable<String> client = () -> new String(server.send(server.request("/")).body(), UTF_8);
    try (var threads = Executors.newCachedThreadPool()) {
      for (var answer : threads.invokeAll(Collections.nCopies(4, client))) {
        assertEquals("1", answer.get());
      }
    }
  }

  private static int triesAfter(long nanos, Call call) {
    Fiber.sleepNanos(nanos);
    int[] tries = {0};
    return call.carryThrough(
        () -> {
          if (++tries[0] < 3) {
            throw new HindsightException(ErrorCode.OVERLOADED, "no room");
          }
          return tries[0];
        });
  }
}
