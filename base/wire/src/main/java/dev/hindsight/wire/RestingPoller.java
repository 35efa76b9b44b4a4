package dev.hindsight.wire;

import dev.hindsight.core.Time;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets an idle event loop leave its sockets unwatched for a moment, as a network card holds back
 * its interrupts. Requests that would only begin to wait are then read together, and none pays for
 * a wake-up with cold caches. Tasks and timers run on time.
 */
public final class RestingPoller implements IoHandler {
  /** So long after a message that somebody waits for, more are likely. */
  private static final long ALERT_NANOS = 20_000_000;

  private static final FastThreadLocal<RestingPoller> OWN = new FastThreadLocal<>();

  private final IoHandler poller;
  private long restUntilNanos = Time.nanos();
  private long alertUntilNanos = restUntilNanos;
  private volatile @Nullable Thread resting;

  RestingPoller(IoHandler poller) {
    this.poller = poller;
  }

  /** Says that the caller's loop need not hear from clients before a time of {@link Time#nanos}. */
  public static void restUntil(long nanos) {
    RestingPoller own = OWN.getIfExists();
    if (own != null) {
      own.restUntilNanos = nanos;
    }
  }

  /** Says that the caller's loop has traffic with other nodes, which must not wait. */
  static void stayAlert() {
    RestingPoller own = OWN.getIfExists();
    if (own != null) {
      own.alertUntilNanos = Time.nanos() + ALERT_NANOS;
    }
  }

  @Override
  public int run(IoHandlerContext context) {
    long now = Time.nanos();
    if (restUntilNanos - now > 0 && now - alertUntilNanos >= 0) {
      // Set first, so that a task which the next line misses ends the rest.
      resting = Thread.currentThread();
      for (; context.canBlock() && restUntilNanos - now > 0; now = Time.nanos()) {
        LockSupport.parkNanos(Math.min(restUntilNanos - now, context.delayNanos(now)));
      }
      resting = null;
    }
    return poller.run(context);
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(resting);
    poller.wakeup();
  }

  @Override
  public void initialize() {
    OWN.set(this);
    poller.initialize();
  }

  @Override
  public void prepareToDestroy() {
    poller.prepareToDestroy();
  }

  @Override
  public void destroy() {
    poller.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return poller.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return poller.isCompatible(type);
  }
}
