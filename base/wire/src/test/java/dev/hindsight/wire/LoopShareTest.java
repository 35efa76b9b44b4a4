package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoopShareTest {
  @Test
  void aCrowdOfFibersThatWakeTogetherLetsTheLoopTurn() {
    assertOvertakesACrowd(loop -> mark -> loop.schedule(mark, 0, TimeUnit.NANOSECONDS));
  }

  @Test
  void aPromptFiberWakesAheadOfTheCrowd() {
    assertOvertakesACrowd(
        loop ->
            mark ->
                Fiber.start(
                    loop,
                    () -> {
                      Fiber.promptly(Fiber::pass);
                      mark.run();
                      return mark;
                    }));
  }

  @Test
  void anOlderFiberWakesAheadOfTheCrowd() {
    assertOvertakesACrowd(
        loop -> {
          CompletableFuture<Runnable> given = new CompletableFuture<>();
          Fiber.start(
              loop,
              () -> {
                Fiber.await(given).run();
                return given;
              });
          return given::complete;
        });
  }

  @Test
  void shortFibersSpendATurnTogetherUnlessAGapPartsThem() {
    EventLoopGroup loops = Loops.create("turns", 1);
    try {
      EventExecutor loop = loops.next();
      Callable<List<Boolean>> spent =
          () ->
              LongStream.of(0, 1, 2, 3, 4, 6)
                  .mapToObj(
                      millis -> {
                        LoopShare.of(loop).ran(millis * 1_000_000, (millis + 1) * 1_000_000, false);
                        return LoopShare.of(loop).isSpent();
                      })
                  .toList();

      assertEquals(
          List.of(false, false, false, false, true, false),
          loop.submit(spent).syncUninterruptibly().getNow());
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void timeWithoutACoreDoesNotMakeAFiberLong() {
    assertFalse(isLongAfter(() -> LockSupport.parkNanos(1_000_000), 700));
  }

  @Test
  void computingMakesAFiberLong() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Runnable millisecond =
        () -> {
          long until = threads.getCurrentThreadCpuTime() + 1_000_000;
          while (threads.getCurrentThreadCpuTime() < until) {
            Thread.onSpinWait();
          }
        };

    assertTrue(isLongAfter(millisecond, 600));
  }

  private static boolean isLongAfter(Runnable step, int steps) {
    EventLoopGroup loops = Loops.create("turns", 1);
    try {
      return Fiber.await(
          Fiber.start(
              loops.next(),
              () -> {
                for (int i = 0; i < steps; i++) {
                  step.run();
                  Fiber.breathe();
                }
                return Fiber.isLong();
              }));
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void aStreamOfSmallFibersDoesNotStarveALargerOne() {
    EventLoopGroup loops = Loops.create("turns", 1);
    try {
      EventExecutor loop = loops.next();
      CompletableFuture<Integer> smallBefore = new CompletableFuture<>();
      int[] small = {0};
      Runnable stream =
          new Runnable() {
            @Override
            public void run() {
              if (++small[0] < 1000) {
                LoopShare.of(loop).addYoung(1, this);
              }
            }
          };
      loop.execute(
          () -> {
            LoopShare.of(loop).addYoung(1, stream);
            LoopShare.of(loop).addYoung(1_000_000, () -> smallBefore.complete(small[0]));
          });

      assertTrue(smallBefore.join() <= 1);
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static void assertOvertakesACrowd(Function<EventExecutor, Consumer<Runnable>> rival) {
    EventLoopGroup loops = Loops.create("turns", 1);
    try {
      EventExecutor loop = loops.next();
      Consumer<Runnable> timer = rival.apply(loop);
      CompletableFuture<Boolean> signal = new CompletableFuture<>();
      List<Integer> order = new ArrayList<>();
      List<CompletableFuture<Boolean>> crowd = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        crowd.add(
            Fiber.start(
                loop,
                () -> {
                  Fiber.await(signal);
                  // Each spends a turn by itself. Shorter ones add up only with no gap between.
                  long until = System.nanoTime() + 5_000_000;
                  while (System.nanoTime() < until) {
                    LockSupport.parkNanos(100_000);
                  }
                  return order.add(1);
                }));
      }
      loop.execute(
          () -> {
            signal.complete(true);
            timer.accept(() -> order.add(0));
          });
      crowd.forEach(CompletableFuture::join);

      int before = Fiber.await(Fiber.start(loop, () -> order.indexOf(0)));
      assertTrue(before >= 0 && before < 5, before + " fibers ran before the timer");
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
