package dev.hindsight.wire;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fiber spread work over the event loops that are idle. Its helpers there are long fibers of
 * the same client, so they give way within a slice, and count toward that client's limit. A helper
 * leaves after the part in hand once its loop has work of its own.
 */
public final class IdleCores<W> {
  /** The caller looks for idle loops this often, and works alone until the first look. */
  private static final long LOOK_NANOS = 1_000_000;

  private record Helper<W>(W worker, CompletableFuture<?> done) {}

  private final int parts;
  private final Supplier<W> newWorker;
  private final ObjIntConsumer<W> work;
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicLong helpedNanos = new AtomicLong();
  private final List<W> workers = new ArrayList<>();
  private final ArrayDeque<W> unemployed = new ArrayDeque<>();
  private final IdentityHashMap<EventExecutor, Helper<W>> helpers = new IdentityHashMap<>();

  private IdleCores(int parts, Supplier<W> newWorker, ObjIntConsumer<W> work) {
    this.parts = parts;
    this.newWorker = newWorker;
    this.work = work;
  }

  /**
   * Does each part once, in no fixed order, and returns when no helper is at work any more. The
   * first failure stops the parts that have not begun, and is thrown here. Outside a fiber, the
   * caller does all the work.
   *
   * @param parts each should take about a millisecond, or else call {@link Fiber#maybeYield}
   * @param newWorker makes the state that parts are done with. It runs in the caller. A worker is
   *     used by one thread at a time
   * @param work does the part of that number. It must not touch the caller's connections
   * @return the workers, of which there is at least one, for the caller to merge
   */
  public static <W> List<W> share(int parts, Supplier<W> newWorker, ObjIntConsumer<W> work) {
    return new IdleCores<>(parts, newWorker, work).run();
  }

  private List<W> run() {
    W own = hire();
    long lookedNanos = Time.nanos();
    try {
      while (doPart(own)) {
        long now = Time.nanos();
        if (now - lookedNanos > LOOK_NANOS) {
          lookedNanos = now;
          recruit(now);
        }
        Fiber.maybeYield();
      }
    } finally {
      next.set(parts);
      helpers.values().forEach(helper -> Fiber.await(helper.done));
      Fiber caller = Fiber.current();
      if (caller != null) {
        caller.elsewhereNanos += helpedNanos.get();
      }
    }
    return switch (failure.get()) {
      case null -> workers;
      case Error error -> throw error;
      case Throwable other -> throw (RuntimeException) other;
    };
  }

  private W hire() {
    if (unemployed.isEmpty()) {
      workers.add(newWorker.get());
      return workers.getLast();
    }
    return unemployed.remove();
  }

  private boolean doPart(W worker) {
    int part = next.getAndUpdate(number -> Math.min(parts, number + 1));
    if (part == parts) {
      return false;
    }
    try {
      work.accept(worker, part);
    } catch (RuntimeException | Error thrown) {
      failure.compareAndSet(null, thrown);
      next.set(parts);
    }
    return true;
  }

  private void recruit(long now) {
    Fiber caller = Fiber.current();
    EventExecutorGroup loops = caller == null ? null : caller.loop.parent();
    if (caller == null || loops == null) {
      return;
    }
    helpers.values().removeIf(helper -> helper.done.isDone() && unemployed.add(helper.worker));
    CpuAccount account = caller.share.account;
    for (EventExecutor loop : loops) {
      if (helpers.size() + 1 < Math.min(account.cores(), parts - next.get())
          && loop != caller.loop
          && !helpers.containsKey(loop)
          && RunQueue.isIdle(loop, now)) {
        W worker = hire();
        helpers.put(
            loop, new Helper<>(worker, Fiber.start(loop, () -> help(loop, worker, account))));
      }
    }
  }

  private W help(EventExecutor loop, W worker, CpuAccount account) {
    Fiber.borrowFor(account);
    while (RunQueue.isIdle(loop, Time.nanos()) && doPart(worker)) {
      Fiber.maybeYield();
    }
    helpedNanos.addAndGet(Fiber.usedNanos());
    return worker;
  }
}
