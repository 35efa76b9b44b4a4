package dev.hindsight.gateway.admission;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;

/** A request with no connection. All have the same client. */
class StubJob extends Job {
  static final long NOT_STOPPED = -1;

  private final long arrivalNanos;
  private final long timeoutNanos;

  /** Its age when it was first stopped. */
  long stoppedAtNanos = NOT_STOPPED;

  StubJob(Admission admission, EventExecutor loop, long arrivalNanos, long timeoutNanos) {
    super(admission, loop, "a", () -> "a", Double.POSITIVE_INFINITY);
    this.arrivalNanos = arrivalNanos;
    this.timeoutNanos = timeoutNanos;
  }

  final boolean isStopped() {
    return stoppedAtNanos != NOT_STOPPED;
  }

  @Override
  public boolean mayRefuse() {
    return isRefusable();
  }

  @Override
  protected long ageNanos() {
    return Time.nanos() - arrivalNanos;
  }

  @Override
  protected long leftNanos() {
    return timeoutNanos - ageNanos();
  }

  @Override
  protected void await(CompletableFuture<?> permit) {
    Fiber.await(permit);
  }

  @Override
  protected void stop(HindsightException refusal) {
    if (!isStopped()) {
      stoppedAtNanos = ageNanos();
    }
  }

  @Override
  protected boolean isAnswering() {
    return false;
  }
}
