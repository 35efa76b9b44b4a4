package dev.hindsight.faults.load;

import dev.hindsight.faults.history.RunClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Begins requests at random moments, at given rates, whether or not earlier ones have ended. */
final class Streams {
  private static final int MAX_OPEN_PER_STREAM = 400;

  private final RunClock clock;
  private final SplittableRandom seeds;
  private final ExecutorService threads;
  private final List<Thread> pacers = new ArrayList<>();
  private final List<Semaphore> roomOfWrites = new ArrayList<>();

  /** Each stream draws from the seed in the order in which it was started. */
  Streams(RunClock clock, long seed, ExecutorService threads) {
    this.clock = clock;
    this.threads = threads;
    seeds = new SplittableRandom(seed);
  }

  void reads(double perSecond, Function<SplittableRandom, Callable<?>> next) {
    start(perSecond, new Semaphore(MAX_OPEN_PER_STREAM), next);
  }

  void writes(double perSecond, Function<SplittableRandom, Callable<?>> next) {
    roomOfWrites.add(new Semaphore(MAX_OPEN_PER_STREAM));
    start(perSecond, roomOfWrites.getLast(), next);
  }

  /** Waits for the writes that are open, and begins none until the action has ended. */
  void withoutWrites(Transfers.Interruption action) throws IOException, InterruptedException {
    List<Integer> taken = roomOfWrites.stream().map(Semaphore::drainPermits).toList();
    for (int index = 0; index < taken.size(); index++) {
      for (int held = taken.get(index); held < MAX_OPEN_PER_STREAM; held++) {
        roomOfWrites.get(index).acquire();
      }
    }
    try {
      action.run();
    } finally {
      roomOfWrites.forEach(room -> room.release(MAX_OPEN_PER_STREAM));
    }
  }

  private void start(
      double perSecond, Semaphore room, Function<SplittableRandom, Callable<?>> next) {
    SplittableRandom random = seeds.split();
    Runnable pace =
        () -> {
          try {
            for (double due = clock.micros(); ; due += 1e6 * random.nextExponential() / perSecond) {
              TimeUnit.MICROSECONDS.sleep(Math.max(1, Math.round(due) - clock.micros()));
              if (room.tryAcquire()) {
                Callable<?> request = next.apply(random.split());
                threads.submit(
                    () -> {
                      try {
                        return request.call();
                      } finally {
                        room.release();
                      }
                    });
              }
            }
          } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
          }
        };
    pacers.add(Thread.ofPlatform().daemon().start(pace));
  }

  void stop() {
    pacers.forEach(Thread::interrupt);
  }

  void awaitStop() throws InterruptedException {
    for (Thread pacer : pacers) {
      pacer.join();
    }
  }
}
