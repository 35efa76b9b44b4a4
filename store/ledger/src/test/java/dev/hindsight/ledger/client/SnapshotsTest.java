package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rounds against one member, whose replies the test gives by hand. */
class SnapshotsTest {
  private final BlockingQueue<CompletableFuture<byte[]>> asked = new LinkedBlockingQueue<>();
  private final Network network =
      new Network() {
        @Override
        public String self() {
          return "reader";
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          CompletableFuture<byte[]> reply = new CompletableFuture<>();
          asked.add(reply);
          return reply;
        }
      };
  private final Snapshots snapshots = started();

  private Snapshots started() {
    FollowedCatalog followed = new FollowedCatalog();
    followed.jumpTo(Catalog.of(Writes.LAYOUT));
    return new Snapshots(
        new MemberCalls(network, List.of("member")),
        followed,
        new Relays(network, new Scheduler.Loop(LoopTimers.current()), List.of()),
        1);
  }

  private static void answer(CompletableFuture<byte[]> request, int version) {
    CommitBatch batch = Writes.settings(version);
    request.complete(batch.encode(new Encoder().number(0).bool(true).number(0)).toBytes());
  }

  @BeforeEach
  void takeTheFirstSnapshot() throws InterruptedException {
    CompletableFuture<Catalog> first = snapshots.take();
    answer(asked.take(), 1);
    assertEquals(1, first.join().version());
  }

  @Test
  void aRoundServesEarlierWaitersToo() throws InterruptedException {
    CompletableFuture<Catalog> early = snapshots.take();
    asked.take();
    CompletableFuture<Catalog> late = snapshots.take();

    answer(asked.take(), 3);

    assertEquals(3, early.join().version());
    assertEquals(3, late.join().version());
  }

  @Test
  void aRoundNeverServesThoseWhoCameAfterItBegan() throws InterruptedException {
    CompletableFuture<Catalog> early = snapshots.take();
    CompletableFuture<byte[]> first = asked.take();
    CompletableFuture<Catalog> late = snapshots.take();
    CompletableFuture<byte[]> second = asked.take();

    answer(first, 2);
    assertEquals(2, early.join().version());
    answer(second, 3);

    assertEquals(3, late.join().version());
  }

  @Test
  void aCutOffNodeFailsQueriesBeforeTheirRoundsEndAndServesThemAfterAnAnswer()
      throws InterruptedException {
    Queue<CompletableFuture<Catalog>> patient = new ArrayDeque<>();
    for (int round = 0; round < 3; round++) {
      patient.add(snapshots.take());
      asked.take();
    }
    CompletableFuture<Catalog> waiting = snapshots.take();
    patient.forEach(caller -> assertThrows(CompletionException.class, caller::join));
    CompletableFuture<byte[]> question = asked.take();

    Throwable failure = assertThrows(CompletionException.class, snapshots.takeUnlessBehind()::join);

    assertEquals(ErrorCode.LEDGER_UNREACHABLE, HindsightException.of(failure).code());
    assertFalse(waiting.isDone());
    answer(question, 2);
    assertEquals(2, waiting.join().version());
    answer(asked.take(), 2);
    CompletableFuture<Catalog> later = snapshots.takeUnlessBehind();
    assertThrows(TimeoutException.class, () -> later.get(400, TimeUnit.MILLISECONDS));
    answer(asked.take(), 3);
    assertEquals(3, later.join().version());
  }

  @Test
  void aQueryFromTheStartOfACutFailsNoLaterThanOneThatCameAfterIt() throws InterruptedException {
    Queue<CompletableFuture<Catalog>> out = new ArrayDeque<>();
    for (int round = 0; round < 3; round++) {
      out.add(snapshots.take());
      asked.take();
    }
    CompletableFuture<Catalog> early = snapshots.takeUnlessBehind();
    out.forEach(caller -> caller.exceptionally(_ -> null).join());
    asked.take();

    snapshots.takeUnlessBehind().exceptionally(_ -> null).join();

    assertTrue(early.isDone(), "it still waits, though the cut is known");
  }
}
