package dev.hindsight.wire;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ComputationTest {
  private final EventLoopGroup loops = Loops.create("computing", 2);
  private final EventExecutor home = loops.next();
  private final EventExecutor other = loops.next();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  @BeforeEach
  void start() {
    loops.forEach(loop -> loop.submit(() -> RunQueue.of(loop)).syncUninterruptibly());
  }

  @AfterEach
  void stop() {
    ended.complete(true);
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static EventExecutor here() {
    return requireNonNull(Fiber.currentLoop());
  }

  /** Starts a computation that lasts until the test ends, and says where it runs. */
  private EventExecutor occupy() {
    CompletableFuture<EventExecutor> begun = new CompletableFuture<>();
    Fiber.start(home, () -> Computation.run(_ -> begun.complete(here()) && Fiber.await(ended)));
    return begun.join();
  }

  private <T> T onHome(Supplier<T> body) {
    return Fiber.await(Fiber.start(home, body));
  }

  private <T> T compute(Function<Computation, T> work) {
    return onHome(() -> Computation.run(work));
  }

  @Test
  void eachGoesToALoopOfItsOwnWhileThereIsOne() {
    assertEquals(List.of(home, other, home), List.of(occupy(), occupy(), occupy()));
  }

  @Test
  void errandsRunAtHomeAndTheWorkGoesOnAway() {
    occupy();
    assertEquals(
        List.of(other, home, home, other),
        compute(
            it ->
                List.of(
                    here(),
                    it.atHome(ComputationTest::here),
                    it.atHome(() -> it.atHome(ComputationTest::here)),
                    here())));
  }

  @Test
  void failuresCrossAsTheyAreAndTheLoopComesFree() {
    occupy();
    IllegalStateException failure = new IllegalStateException();
    Supplier<Boolean> failing =
        () -> {
          throw failure;
        };
    assertSame(
        failure,
        onHome(
            () ->
                assertThrows(
                    IllegalStateException.class, () -> Computation.run(it -> it.atHome(failing)))));
    assertNotSame(home, occupy());
  }

  @Test
  void theGuestsWaitForItsClientsLimitCountsAsTheCallers() {
    occupy();
    CpuAccount client = new CpuAccount();
    client.limitTo(1);
    long queuedNanos =
        onHome(
            () -> {
              Fiber.join(new ClientShare(client));
              long before = Fiber.queuedNanos();
              long away =
                  Computation.<Long>run(
                      it -> {
                        assertTrue(it.isAway());
                        long beforeDebt = Fiber.queuedNanos();
                        while (!client.isHeldBack()) {
                          Fiber.charge(TimeUnit.MILLISECONDS.toNanos(200));
                        }
                        Fiber.becomeLong();
                        return Fiber.queuedNanos() - beforeDebt;
                      });
              assertTrue(away > 0);
              return Fiber.queuedNanos() - before - away;
            });
    assertTrue(queuedNanos >= 0, queuedNanos + " ns");
  }

  @Test
  void theGuestIsTheSameClientsAndBothSinkByAllOfTheWork() {
    occupy();
    CpuAccount client = new CpuAccount();
    long second = TimeUnit.SECONDS.toNanos(1);
    long charged =
        onHome(
            () -> {
              Fiber.join(new ClientShare(client));
              Fiber.charge(second);
              assertTrue(
                  Computation.<Boolean>run(
                      it -> {
                        assertSame(client, Fiber.account());
                        assertTrue(Fiber.chargedNanos() > second / 2);
                        Fiber.charge(second);
                        it.atHome(
                            () -> {
                              assertTrue(Fiber.chargedNanos() > 3 * second / 2);
                              Fiber.becomeLong();
                              return true;
                            });
                        Fiber.charge(second);
                        return it.isAway() && Fiber.isLong();
                      }));
              return Fiber.chargedNanos();
            });
    assertEquals(3, charged / (double) second, 0.5);
  }
}
