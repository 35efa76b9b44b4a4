package dev.hindsight.wire;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Time;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Ticker;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An event loop in virtual time, with no sockets. Its time passes only when its tasks say that they
 * {@link #compute} or {@link #stall}, and when it is idle and jumps to its next timer. So whatever
 * one task sets off runs alike on any host.
 *
 * <p>Its thread reads its clock through {@link Time}. Other threads do not, so make on the loop
 * whatever remembers a time.
 */
public final class VirtualLoop extends SingleThreadEventLoop implements AutoCloseable {
  private static final long LONGEST_TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final VirtualTime time;
  private final Semaphore wakeUps = new Semaphore(0);

  public VirtualLoop() {
    this(false);
  }

  /** {@code contended} is whether its host has no idle core, so that long fibers rest. */
  public VirtualLoop(boolean contended) {
    time = new VirtualTime(); // Netty's constructor already asks for the ticker.
    super(null, new DefaultThreadFactory("virtual", true), false);
    submit(
            () -> {
              Time.use(time);
              return RunQueue.start(this, _ -> contended);
            })
        .syncUninterruptibly();
  }

  /** Passes time in which the loop's thread has a core. */
  public void compute(long nanos) {
    stall(nanos);
    time.cpuNanos += nanos;
  }

  /** Passes time in which the loop's thread has no core, as on a crowded or paused host. */
  public void stall(long nanos) {
    time.nanos.addAndGet(nanos);
  }

  @Override
  public Ticker ticker() {
    return time;
  }

  @Override
  protected void run() {
    do {
      long dueNanos = nextScheduledTaskDeadlineNanos();
      if (!hasTasks() && !isShuttingDown()) {
        if (dueNanos < 0) {
          wakeUps.acquireUninterruptibly();
        } else {
          time.nanos.accumulateAndGet(dueNanos, Math::max);
        }
      }
      runAllTasks(LONGEST_TURN_NANOS);
      stall(1); // Netty ends a loop only once time has passed since its last task.
    } while (!confirmShutdown());
  }

  @Override
  protected void wakeup(boolean inEventLoop) {
    wakeUps.release();
  }

  @Override
  public void close() {
    shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** The loop's clock, which Netty's timers follow too. */
  private static final class VirtualTime implements Clock, Ticker {
    /** It starts at the machine's time, since static fields hold readings of that. */
    private final long originNanos = Time.nanos();

    private final Instant origin = Time.now();

    final AtomicLong nanos = new AtomicLong();
    long cpuNanos;

    @Override
    public long nanos() {
      return originNanos + nanos.get();
    }

    @Override
    public Runnable after(long delayNanos, Runnable task) {
      return LoopClock.of(Fiber.currentLoop()).after(delayNanos, task);
    }

    @Override
    public Instant now() {
      return origin.plusNanos(nanos.get());
    }

    @Override
    public long cpuNanos(Thread thread) {
      return cpuNanos;
    }

    @Override
    public long initialNanoTime() {
      return originNanos;
    }

    @Override
    public long nanoTime() {
      return nanos.get();
    }

    @Override
    public void sleep(long delay, TimeUnit unit) {
      throw new UnsupportedOperationException("an event loop never sleeps");
    }
  }
}
