package dev.hindsight.wire;

import static dev.hindsight.wire.NetworkTest.call;
import static dev.hindsight.wire.NetworkTest.echoing;
import static dev.hindsight.wire.NetworkTest.failureOf;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A peer whose loop is stuck keeps its sockets open and says nothing, as across a partition. */
class SilentPeerTest {
  private final LocalNetworks networks = new LocalNetworks();
  private final NettyNetwork a = networks.start("a");
  private final NettyNetwork b = echoing(networks.start("b"));
  private final Semaphore thaw = new Semaphore(0);

  private void freezeB() {
    call(a, "b").join();
    b.loops().submit(() -> thaw.acquireUninterruptibly());
    while (!thaw.hasQueuedThreads()) {
      Thread.onSpinWait();
    }
  }

  @AfterEach
  void stop() {
    thaw.release();
    networks.close();
  }

  @Test
  void silentConnectionIsDroppedButASlowHandlersIsKept() {
    CompletableFuture<byte[]> slow = new CompletableFuture<>();
    networks.start("c").serve(Service.NODE, _ -> slow);
    CompletableFuture<byte[]> waitingForC = call(a, "c");
    freezeB();

    assertEquals("b is unreachable: it has gone silent", failureOf(call(a, "b")).getMessage());

    thaw.release();
    slow.complete(new byte[] {2});
    assertArrayEquals(new byte[] {1}, call(a, "b", (byte) 1).join());
    assertArrayEquals(new byte[] {2}, waitingForC.join());
  }

  @Test
  void aFrozenNodeIsKnownToBeSilentBeforeItIsDropped() {
    networks.start("c").serve(Service.NODE, _ -> new CompletableFuture<>());
    freezeB();
    Supplier<List<Boolean>> watch =
        () -> {
          var _ = call(a, "c");
          CompletableFuture<byte[]> reply = call(a, "b");
          while (!a.isSilent("b") && !reply.isDone()) {
            Fiber.sleepNanos(10_000_000);
          }
          return List.of(reply.isDone(), a.isSilent("c"));
        };
    assertEquals(List.of(false, false), Fiber.start(a.loops().next(), watch).join());
  }

  @Test
  void unsentBytesAreBounded() {
    freezeB();
    byte[] large = new byte[8 << 20];
    CompletableFuture<byte[]> last = call(a, "b", large);
    for (int i = 0; i < 16; i++) {
      last = call(a, "b", large);
    }
    assertEquals("b is unreachable: it is not taking what was sent", failureOf(last).getMessage());
  }
}
