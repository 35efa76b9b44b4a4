package dev.hindsight.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A gateway's lanes. */
public final class Admission {
  /** A query that is predicted to need more processor time than this is heavy. */
  public static final double HEAVY_MICROS = 100_000;

  /** The share of its timeout that a light request may be expected to wait for. */
  public static final double WAIT_SHARE = 0.125;

  /** How many long texts are parsed at once. */
  public static final int PARSERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4);

  private static final Lane.Size QUICK = new Lane.Size(96, 192, 4096, WAIT_SHARE);
  private static final Lane.Size CONGESTED = new Lane.Size(24, 72, 1024, WAIT_SHARE);
  private static final Lane.Size LOADS = new Lane.Size(4, 0, 256, 0.5);

  /** Wider than one store's lane, so that a dead store cannot fill it. */
  private static final Lane.Size ALL_LOADS = new Lane.Size(5, 0, 256, 0.5);

  /** Each keeps its buffers, and half of the writer's 64 loads stay free for others. */
  private static final Lane.Size STRANDED =
      new Lane.Size(Math.clamp(Runtime.getRuntime().maxMemory() / (48 << 20), 4, 32), 0, 0, 0);

  private static final Lane.Size CONTENDED = new Lane.Size(1, 0, 1024, WAIT_SHARE);
  private static final Lane.Size PARSING = new Lane.Size(PARSERS, 0, 1024, WAIT_SHARE);
  private static final int HEAVY_ROOM = 32;
  private static final int CONTENDED_LANES = 16;

  /** The kinds of work that are admitted apart. */
  public enum Kind {
    LIGHT,
    WRITE,
    HEAVY,
    LOAD,
    FORWARDED
  }

  private record StoreOnLoop(String store, EventExecutor loop) {}

  private final IdentityHashMap<EventExecutor, List<Lane>> lanes = new IdentityHashMap<>();
  private final WriteGate writes = new WriteGate(System.nanoTime());
  private final MemoryTurn memoryTurn = new MemoryTurn();
  private final SnapshotDelay snapshots = new SnapshotDelay();
  private final ShapeCosts costs = new ShapeCosts();
  private final List<Lane> contended = new ArrayList<>();
  private final Map<StoreOnLoop, Lane> congested = new ConcurrentHashMap<>();
  private final Map<Integer, Lane> storeLoads = new ConcurrentHashMap<>();
  private final Lane.Clock shared;
  private final Lane parsers;
  private final Lane stranded;

  public Admission(EventExecutorGroup loops) {
    shared = clockOf(loops.next());
    parsers = new Lane("long texts", PARSING, shared);
    stranded = new Lane("bulk loads", STRANDED, shared);
    List<EventExecutor> all = new ArrayList<>();
    loops.forEach(all::add);
    Lane heavy =
        new Lane(
            "heavy queries", new Lane.Size(Math.max(2, all.size()), 0, HEAVY_ROOM, 0.5), shared);
    Lane loads = new Lane("bulk loads", ALL_LOADS, shared);
    for (EventExecutor loop : all) {
      Lane.Clock own = clockOf(loop);
      lanes.put(
          loop,
          List.of(
              new Lane("requests", QUICK, own),
              // A write mostly waits for its commit, and the writer bounds the bytes of those.
              new Lane("writes", QUICK.stretching(), own),
              heavy,
              loads,
              new Lane("forwarded queries", QUICK, own)));
    }
    for (int i = 0; i < CONTENDED_LANES; i++) {
      contended.add(new Lane("updates of the same data", CONTENDED, shared));
    }
  }

  public Lane lane(Kind kind, EventExecutor loop) {
    return requireNonNull(lanes.get(loop)).get(kind.ordinal());
  }

  /** Whether any event loop has lately had to refuse requests. */
  public boolean isStrained() {
    return lanes.values().stream()
        .anyMatch(
            own ->
                own.get(Kind.LIGHT.ordinal()).hasShedLately()
                    || own.get(Kind.WRITE.ordinal()).hasShedLately());
  }

  /** Where updates that have conflicted over the same key take turns. */
  public Lane contended(int key) {
    return contended.get(Math.floorMod(key, CONTENDED_LANES));
  }

  /** Where long texts wait to be parsed. */
  public Lane parsers() {
    return parsers;
  }

  public MemoryTurn memoryTurn() {
    return memoryTurn;
  }

  public SnapshotDelay snapshots() {
    return snapshots;
  }

  public ShapeCosts costs() {
    return costs;
  }

  public WriteGate writes() {
    return writes;
  }

  /** Where light queries go that need an overloaded store, so that they hold up no others. */
  public Lane congested(String store, EventExecutor loop) {
    return congested.computeIfAbsent(
        new StoreOnLoop(store, loop),
        _ -> new Lane("queries for store " + store, CONGESTED, clockOf(loop)));
  }

  /** Where uploads to one store wait, before they share the lane of all loads. */
  public Lane loads(int store) {
    return storeLoads.computeIfAbsent(store, _ -> new Lane("bulk loads", LOADS, shared));
  }

  /** Where uploads go that only wait. It has no queue. */
  public Lane stranded() {
    return stranded;
  }

  public Stream<Lane> lanes(Kind kind) {
    if (kind == Kind.LOAD) {
      return Stream.concat(storeLoads.values().stream(), Stream.of(stranded));
    }
    return Stream.concat(
        lanes.values().stream().map(each -> each.get(kind.ordinal())).distinct(),
        kind == Kind.LIGHT ? congested.values().stream() : Stream.empty());
  }

  private static Lane.Clock clockOf(EventExecutor loop) {
    return new Lane.Clock() {
      @Override
      public long nanos() {
        return System.nanoTime();
      }

      @Override
      public void after(long nanos, Runnable task) {
        // As a fiber, so that it is as late as the requests are.
        Fiber.start(
            loop,
            () -> {
              Fiber.sleepNanos(nanos);
              task.run();
              return task;
            });
      }

      @Override
      public void promptlyAfter(long nanos, Runnable task) {
        loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
      }
    };
  }
}
