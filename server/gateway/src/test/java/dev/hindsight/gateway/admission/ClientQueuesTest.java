package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientQueuesTest {
  private final EventLoopGroup loops = Loops.create("seat", 1);
  private final Admission admission =
      new Admission(loops, _ -> CompletableFuture.completedFuture(false));

  /** A young request. All have the same client. */
  private final class Request extends StubJob {
    Request(long leftNanos) {
      super(ClientQueuesTest.this.admission, loops.next(), 0, leftNanos);
    }

    @Override
    protected long ageNanos() {
      return 0;
    }
  }

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aFastWriterIsNotRefusedForItsQueries() {
    Supplier<Boolean> queued =
        () -> {
          Fiber.join(admission.on(loops.next()).queuesOf("a", () -> "a").queries());
          return Fiber.await(Fiber.soon(new CompletableFuture<Boolean>()));
        };
    Runnable traffic =
        () -> {
          for (int query = 0; query < 1000; query++) {
            var _ = Fiber.start(loops.next(), queued);
          }
          for (int round = 0; round < 3000; round++) {
            assertEquals(0, letIn(Kind.LIGHT, 20));
            assertEquals(1, letIn(Kind.WRITE, 1), "in round " + round);
          }
        };
    loops.submit(traffic).syncUninterruptibly();
  }

  @Test
  void aLoneHeavyQueryIsNotRefusedForLightOnesThatHaveEnded() {
    Supplier<Boolean> light =
        () -> {
          Fiber.sleepNanos(1);
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
          return true;
        };
    Supplier<Boolean> page =
        () -> {
          Fiber.await(Fiber.start(loops.next(), light));
          try (Request request = new Request(TimeUnit.SECONDS.toNanos(3))) {
            request.enter(Kind.LIGHT, () -> {});
            return request.runs().weigh("summary", 500_000);
          }
        };
    assertFalse(Fiber.start(loops.next(), page).join(), "it has waited");
  }

  private long letIn(Kind kind, int offered) {
    return IntStream.range(0, offered).filter(_ -> isLetIn(kind)).count();
  }

  private boolean isLetIn(Kind kind) {
    try (Request request = new Request(TimeUnit.MINUTES.toNanos(5))) {
      request.enter(kind, () -> {});
      return true;
    } catch (Refusal _) {
      return false;
    }
  }
}
