package dev.hindsight.views;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FiberMutexTest {
  private static final long WORK_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoopGroup loops = Loops.create("turn", 1);
  private final FiberMutex fiberMutex = new FiberMutex();
  private final CompletableFuture<Boolean> held = new CompletableFuture<>();

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aHolderThatIsPastItsLimitIsChargedAndHoldsUpNobody() throws Exception {
    CpuAccount limited = new CpuAccount();
    limited.limitTo(0.01);
    var _ =
        Fiber.start(
            loops.next(),
            () -> {
              Fiber.join(new ClientShare(limited));
              return String.valueOf(
                  fiberMutex.take(
                      0,
                      () -> {
                        held.complete(true);
                        Fiber.charge(WORK_NANOS);
                        Fiber.pass();
                        return true;
                      }));
            });
    held.join();

    assertEquals("done", take(Long.MAX_VALUE).get(20, TimeUnit.SECONDS));

    assertTrue(loops.submit(limited::usedNanos).get() >= WORK_NANOS);
  }

  @Test
  void aWaiterLeavesAHolderThatIsStuckAndTheRestKeepTheirOrder() {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    var _ =
        Fiber.start(
            loops.next(),
            () ->
                String.valueOf(
                    fiberMutex.take(0, () -> held.complete(true) && Fiber.await(released))));
    held.join();
    CompletableFuture<String> impatient = take(0);
    CompletableFuture<String> patient = take(Long.MAX_VALUE);

    assertEquals("null", impatient.join());
    assertEquals("null", take(0).join());
    assertFalse(patient.isDone());
    released.complete(true);
    assertEquals("done", patient.join());
    assertEquals("done", take(Long.MAX_VALUE).join());
    assertTrue(fiberMutex.isFree());
  }

  private CompletableFuture<String> take(long patienceNanos) {
    return Fiber.start(
        loops.next(), () -> String.valueOf(fiberMutex.take(patienceNanos, () -> "done")));
  }
}
