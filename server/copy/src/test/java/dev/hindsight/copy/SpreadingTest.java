package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.copy.CopyLender.Answer;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group's holders get their copy in simulated time, and their requests are counted. */
class SpreadingTest {
  private static final long BUILD = TimeUnit.SECONDS.toNanos(3);
  private static final long TRANSFER = TimeUnit.SECONDS.toNanos(5);
  private static final long ROUND_TRIP = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long NEVER = Long.MAX_VALUE;

  /** Its holders are threads, of which one runs at a time. */
  private static final class Group {
    private record Waking(long nanos, int holder) {}

    final List<String> names;
    final List<Holder> holders;
    private final Queue<Waking> wakings =
        new PriorityQueue<>(
            Comparator.comparingLong(Waking::nanos).thenComparingInt(Waking::holder));
    private final Semaphore paused = new Semaphore(0);
    private final IntPredicate isDown;
    long now;
    int builds;

    Group(int size, IntPredicate isDown) {
      this.isDown = isDown;
      names = IntStream.range(0, size).mapToObj(Integer::toString).toList();
      holders = IntStream.range(0, size).mapToObj(Holder::new).toList();
      IntStream.range(0, size).filter(isDown.negate()).forEach(this::start);
      for (Waking next; (next = wakings.poll()) != null; paused.acquireUninterruptibly()) {
        now = next.nanos;
        holders.get(next.holder).turn.release();
      }
    }

    private void start(int place) {
      wakings.add(new Waking(place * 7_654_321L % TimeUnit.SECONDS.toNanos(1), place));
      Thread.startVirtualThread(holders.get(place)::run);
    }

    long lastNanos() {
      return holders.stream()
          .filter(holder -> !isDown.test(holder.place))
          .mapToLong(holder -> holder.wholeNanos)
          .max()
          .orElseThrow();
    }

    int connections() {
      return holders.stream().mapToInt(holder -> holder.callers.size()).sum();
    }

    int mostCallers() {
      return holders.stream().mapToInt(holder -> holder.callers.size()).max().orElseThrow();
    }

    private final class Holder implements LenderChoice.Peers {
      final int place;
      final Semaphore turn = new Semaphore(0);
      final Set<Integer> callers = new HashSet<>();
      long lendsFromNanos = NEVER;
      long lendsUntilNanos;
      long wholeNanos = NEVER;

      Holder(int place) {
        this.place = place;
      }

      void run() {
        turn.acquireUninterruptibly();
        try {
          if (!new LenderChoice(names.get(place), names, 2L << 30, this, () -> {}).borrow()) {
            builds++;
            wholeNanos = now + BUILD;
            lendsFromNanos = wholeNanos;
          }
        } finally {
          paused.release();
        }
      }

      @Override
      public Answer takeFrom(String node) {
        Holder lender = holders.get(Integer.parseInt(node));
        if (isDown.test(lender.place)) {
          throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "refused");
        }
        lender.callers.add(place);
        if (now < lender.lendsFromNanos || now < lender.lendsUntilNanos) {
          return now < lender.lendsFromNanos ? Answer.LATER : Answer.BUSY;
        }
        wholeNanos = Math.max(now + TRANSFER, lender.wholeNanos + ROUND_TRIP);
        lender.lendsUntilNanos = wholeNanos;
        lendsFromNanos = now;
        return Answer.YES;
      }

      @Override
      public boolean isDown(String node) {
        return true;
      }

      @Override
      public long nanos() {
        return now;
      }

      @Override
      public void sleep(long nanos) {
        wakings.add(new Waking(now + nanos, place));
        paused.release();
        turn.acquireUninterruptibly();
      }
    }
  }

  @Test
  void theCopyIsBuiltOnceAndNoHolderIsAskedByMany() {
    Group group = new Group(400, _ -> false);

    assertEquals(1, group.builds);
    assertTrue(group.connections() < 12 * 400, group.connections() + " connections");
    assertTrue(group.mostCallers() < 30, group.mostCallers() + " callers");
    assertTrue(group.lastNanos() < BUILD + 6 * TRANSFER, group.lastNanos() + " ns");
  }

  @Test
  void andAlsoWithoutTheZoneOfTheFirstHolder() {
    Group group = new Group(200, place -> place % 3 == 0);

    assertEquals(1, group.builds);
    assertTrue(group.connections() < 12 * 200, group.connections() + " connections");
  }
}
