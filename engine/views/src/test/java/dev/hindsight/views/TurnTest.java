package dev.hindsight.views;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import dev.hindsight.wire.Share;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TurnTest {
  private static final long WORK_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Test
  void aHolderThatIsPastItsLimitIsChargedAndHoldsUpNobody() throws Exception {
    EventLoopGroup loops = Loops.create("turn", 1);
    try {
      Turn turn = new Turn();
      CpuAccount limited = new CpuAccount();
      limited.limitTo(0.01);
      CompletableFuture<Boolean> holding = new CompletableFuture<>();
      var _ =
          Fiber.start(
              loops.next(),
              () -> {
                Fiber.join(new Share(limited));
                return turn.take(
                    () -> {
                      holding.complete(true);
                      Fiber.charge(WORK_NANOS);
                      Fiber.pass();
                      return true;
                    });
              });
      holding.join();

      Fiber.start(loops.next(), () -> turn.take(() -> true)).get(20, TimeUnit.SECONDS);

      assertTrue(loops.submit(limited::usedNanos).get() >= WORK_NANOS);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
