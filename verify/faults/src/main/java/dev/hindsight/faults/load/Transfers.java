package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Read.Mode;
import dev.hindsight.faults.history.RealTime;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.load.Recorder.Repeat;
import dev.hindsight.faults.model.Roll;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Large requests and answers, which some faults need to be under way. For one thread. */
public final class Transfers {
  private static final int LOAD_ENTRIES = 20;
  private static final int MOST_ABANDONED_ENTRIES = 6_000;
  private static final int ABANDONED_LOADS = 8;
  private static final int RELOADED_ENTRIES = 2_000;
  private static final int RELOADS = 6;
  private static final List<Mode> MODES = List.of(Mode.STORES, Mode.STORES, Mode.UNCACHED);
  private static final int BALLAST_CLIENTS = 4;

  /** Together they are over 30 MiB. */
  private static final int BALLAST_WRITES = 600;

  /** Two such texts still travel with the record of a commit. */
  private static final int BALLAST_LENGTH = 28_000;

  /** A feed keeps 16,384 commits, and all those of the last minute. */
  private static final int OVERRUNNING_WRITES = 16_640;

  private static final Duration OVERRUNNING_TIME = Duration.ofSeconds(65);
  private static final int OVERRUNNING_CLIENTS = 32;
  private static final int OVERRUNNING_LENGTH = 8;

  /** Past the rows whose notes a gateway keeps in memory, with more to come than sockets hold. */
  private static final int ROWS_BEFORE_FAULT = 70_000;

  /** What happens while the answers are held up. */
  public interface Interruption {
    void run() throws IOException, InterruptedException;
  }

  private final Gateways gateways;
  private final Recorder recorder;
  private final IntFunction<Change.Range> freshEntries;
  private final AtomicLong ballast = new AtomicLong();
  private int partsLoaded;

  Transfers(Gateways gateways, Recorder recorder, IntFunction<Change.Range> freshEntries) {
    this.gateways = gateways;
    this.recorder = recorder;
    this.freshEntries = freshEntries;
  }

  /** Loads entries for good, through one gateway, so that the last scan sees any damage. */
  public void load(int gateway) throws InterruptedException {
    recorder.write(gateway, new Change.Load(freshEntries.apply(LOAD_ENTRIES)), Repeat.NEVER);
  }

  /** Begins loads, and hangs up after a whole line of each. No answer may hold their entries. */
  public void abandonLoads(SplittableRandom random) throws InterruptedException {
    for (int left = ABANDONED_LOADS; left > 0; left--) {
      Change.Range range = freshEntries.apply(random.nextInt(1, MOST_ABANDONED_ENTRIES));
      recorder.abandon(gateways.choose(), new Change.Load(range), random.nextBoolean());
    }
  }

  /**
   * Loads entries, then deletes parts of them in bulk and writes those again, so that readers meet
   * layers which undo one another. Each step needs the last, so it stops at one that is in doubt.
   */
  public void reload(SplittableRandom random) throws InterruptedException {
    Change.Range all = freshEntries.apply(RELOADED_ENTRIES);
    boolean sure = isAcknowledged(new Change.Load(all));
    for (int left = RELOADS; sure && left > 0; left--) {
      int count = random.nextInt(1, random.nextBoolean() ? all.count() : LOAD_ENTRIES);
      Change.Range part =
          new Change.Range(all.first() + random.nextInt(all.count() - count), count);
      boolean asUpdate = count < LOAD_ENTRIES && random.nextBoolean();
      sure =
          isAcknowledged(new Change.Unload(part))
              && isAcknowledged(
                  asUpdate ? new Change.Swap(part, Change.Range.EMPTY) : new Change.Load(part));
    }
    if (sure) {
      recorder.write(gateways.choose(), new Change.Unload(all), Repeat.UNTIL_ACKNOWLEDGED);
    }
  }

  /** It leaves time for the other clients to read the result. */
  private boolean isAcknowledged(Change change) throws InterruptedException {
    Write write = recorder.write(gateways.choose(), change, Repeat.UNTIL_ACKNOWLEDGED);
    Thread.sleep(700);
    return write.acknowledgement().isPresent();
  }

  /** Commits long texts, which take a reader of the feed many messages, through one gateway. */
  public void fillFeed(int gateway) throws InterruptedException {
    writeBallast(gateway, BALLAST_CLIENTS, BALLAST_WRITES, BALLAST_LENGTH);
  }

  /** Commits more than a feed keeps, and for longer, through one gateway. */
  public void overrunFeed(int gateway) throws InterruptedException {
    long beganNanos = RealTime.nanos();
    writeBallast(gateway, OVERRUNNING_CLIENTS, OVERRUNNING_WRITES, OVERRUNNING_LENGTH);
    Thread.sleep(OVERRUNNING_TIME.minusNanos(RealTime.nanos() - beganNanos));
  }

  private void writeBallast(int gateway, int clients, int writes, int length)
      throws InterruptedException {
    Callable<Boolean> client =
        () -> {
          long held = 0;
          for (int left = writes / clients; left > 0; left--) {
            long next = ballast.incrementAndGet();
            Write write =
                recorder.write(
                    gateway, new Change.Ballast(next, held, length), Repeat.UNTIL_ACKNOWLEDGED);
            held = write.acknowledgement().isPresent() ? next : 0;
          }
          return true;
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.invokeAll(Collections.nCopies(clients, client));
    }
  }

  /** Has each gateway stream long answers, and holds them up midway for the interruption. */
  public void readThrough(Interruption interruption) throws IOException, InterruptedException {
    for (; partsLoaded < Roll.PARTS; partsLoaded++) {
      recorder.prepare(new Change.LoadRoll(partsLoaded));
    }
    List<Integer> inUse = gateways.inUse();
    int count = MODES.size() * inUse.size();
    CountDownLatch over = new CountDownLatch(1);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        List<CountDownLatch> midway =
            Stream.generate(() -> new CountDownLatch(1)).limit(count).toList();
        for (int index = 0; index < count; index++) {
          int gateway = inUse.get(index % inUse.size());
          Mode mode = MODES.get(index / inUse.size());
          CountDownLatch reached = midway.get(index);
          threads.submit(
              () -> {
                try {
                  return recorder.read(
                      gateway,
                      View.ROLL,
                      mode,
                      row -> {
                        if (row == ROWS_BEFORE_FAULT) {
                          reached.countDown();
                          over.await();
                        }
                      });
                } finally {
                  reached.countDown();
                }
              });
        }
        for (CountDownLatch reached : midway) {
          reached.await();
        }
        interruption.run();
      } finally {
        over.countDown();
      }
    }
  }
}
