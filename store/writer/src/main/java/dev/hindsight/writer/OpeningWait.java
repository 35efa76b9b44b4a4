package dev.hindsight.writer;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.TimeUnit;

/** Lets one reader wait for a shard's voters to open it, as they all must after a split. */
public final class OpeningWait {
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Shard shard;
  private final long startNanos = System.nanoTime();
  private boolean opening;

  public OpeningWait(Shard shard) {
    this.shard = shard;
  }

  public void heard(String node, HindsightException failure) {
    opening |= failure.code() == ErrorCode.NOT_READY && shard.voters().contains(node);
  }

  /** Says whether to ask them all again, and if so, first blocks for a moment. */
  public boolean pause() {
    boolean again = opening && System.nanoTime() - startNanos < LONGEST_NANOS;
    opening = false;
    if (again) {
      Fiber.sleepNanos(PAUSE_NANOS);
    }
    return again;
  }
}
