package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
  private final EventLoopGroup loops = Loops.create("cores", 3);

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private List<List<Integer>> share(double cores, Runnable each) {
    CpuAccount account = new CpuAccount();
    account.limitTo(cores);
    return Fiber.await(
        Fiber.start(
            loops.next(),
            () -> {
              Fiber.join(new ClientShare(account));
              return IdleCores.<List<Integer>>share(
                  200,
                  ArrayList::new,
                  (done, part) -> {
                    LockSupport.parkNanos(1_000_000);
                    each.run();
                    done.add(part);
                  });
            }));
  }

  @Test
  void idleLoopsHelpAndEachPartIsDoneOnce() {
    List<List<Integer>> workers = share(Double.POSITIVE_INFINITY, () -> {});
    assertEquals(3, workers.size());
    assertEquals(
        IntStream.range(0, 200).boxed().toList(),
        workers.stream().flatMap(List::stream).sorted().toList());
  }

  @Test
  void aClientBorrowsNoMoreCoresThanItMayHave() {
    assertEquals(2, share(2, () -> {}).size());
  }

  @Test
  void loopsWithWorkOfTheirOwnAreNotBorrowed() {
    long later = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    loops.forEach(
        loop ->
            loop.submit(
                    () ->
                        RunQueue.of(loop)
                            .ran(RunQueue.LONG - 1, RunQueue.LONG - 1, false, later, later))
                .syncUninterruptibly());
    assertEquals(1, share(Double.POSITIVE_INFINITY, () -> {}).size());
  }

  @Test
  void aFailureStopsTheRest() {
    AtomicInteger begun = new AtomicInteger();
    Runnable failing =
        () -> {
          if (begun.incrementAndGet() >= 20) {
            throw new HindsightException(ErrorCode.DEADLINE, "late");
          }
        };
    assertEquals(
        ErrorCode.DEADLINE,
        assertThrows(HindsightException.class, () -> share(Double.POSITIVE_INFINITY, failing))
            .code());
    assertTrue(begun.get() <= 22);
  }
}
