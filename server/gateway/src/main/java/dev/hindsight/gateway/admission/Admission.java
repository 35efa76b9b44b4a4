package dev.hindsight.gateway.admission;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Permits.Capacity;
import dev.hindsight.wire.LoopClock;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A gateway's resources, each with its {@link Permits}. */
public final class Admission {
  /**
   * An older request is refused only if it cannot end in time, since that is neither quick nor
   * cheap. It counts from the request's arrival, over every gateway and replica that it meets. The
   * rest of the second that clients are promised is for the way there and back.
   */
  public static final long REFUSABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** The share of its timeout that a light request may be expected to wait for. */
  public static final double WAIT_SHARE = 0.125;

  /** A request with a shorter timeout is better refused than kept waiting for memory. */
  public static final long PATIENT_MILLIS = TimeUnit.SECONDS.toMillis(10);

  /** How many long texts are parsed at once. */
  public static final int PARSERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4);

  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long LATELY_NANOS = 2 * SECOND;
  private static final int RIVALRIES = 16;

  private static final Capacity PARSING =
      Capacity.fixed(PARSERS, 0, 1024, Permits.NO_LEASE, WAIT_SHARE);

  /** Those who wait may be no rivals. An update that takes longer relies on the right of way. */
  private static final Capacity RIVALS = Capacity.fixed(1, 0, 1024, 5 * SECOND, WAIT_SHARE);

  /** Together they would grow until they met again, and none might ever finish. */
  private static final Capacity MEMORY = Capacity.fixed(1, 0, Integer.MAX_VALUE, 20 * SECOND, 1);

  private static final Capacity STORE_LOADS = Capacity.fixed(4, 0, 256, Permits.NO_LEASE, 0.5);

  /** More than one store's, so that a dead store cannot have them all. */
  private static final Capacity ALL_LOADS = Capacity.fixed(5, 0, 256, Permits.NO_LEASE, 0.5);

  /** Each keeps its buffers, and half of the writer's 64 loads stay free for others. */
  private static final Capacity STRANDED =
      Capacity.fixed(
          Math.clamp(Runtime.getRuntime().maxMemory() / (48 << 20), 4, 32),
          0,
          0,
          Permits.NO_LEASE,
          0);

  /** The kinds of request that are counted apart. */
  public enum Kind {
    LIGHT,
    WRITE,
    HEAVY,
    LOAD,
    FORWARDED
  }

  final ShapeCosts costs = new ShapeCosts();
  final CommitLags commitLags;

  private final IdentityHashMap<EventExecutor, LoopResources> loops = new IdentityHashMap<>();
  private final Clients clients = new Clients();
  private final WriteGate writes = new WriteGate(Time.nanos());
  private final SnapshotDelay snapshots = new SnapshotDelay();
  private final Map<Integer, Permits> storeLoads = new ConcurrentHashMap<>();
  private final Clock clock;
  private final Permits parsers;
  private final Permits memory;
  private final Permits allLoads;
  private final Permits stranded;
  private final List<Permits> rivals;
  private volatile long strainedNanos = Time.nanos() - LATELY_NANOS;

  /** {@code isDown} asks whether the store of some id is down. It is quick, and does not fail. */
  public Admission(EventExecutorGroup group, IntFunction<CompletableFuture<Boolean>> isDown) {
    commitLags = new CommitLags(isDown);
    group.forEach(loop -> loops.put(loop, new LoopResources(loop, clients)));
    clock = LoopClock.of(group.next());
    parsers = new Permits("long texts", PARSING, clock);
    memory = new Permits("large requests", MEMORY, clock);
    allLoads = new Permits("bulk loads", ALL_LOADS, clock);
    stranded = new Permits("bulk loads", STRANDED, clock);
    rivals =
        Stream.generate(() -> new Permits("updates of the same data", RIVALS, clock))
            .limit(RIVALRIES)
            .toList();
  }

  LoopResources on(EventExecutor loop) {
    return requireNonNull(loops.get(loop));
  }

  /** For the heavy queries of one loop. */
  public Permits heavy(EventExecutor loop) {
    return on(loop).heavy;
  }

  /** For the queries of one loop that ask a store. Only that loop may call. */
  public Permits store(String name, EventExecutor loop) {
    return on(loop).store(name);
  }

  /** Updates that have conflicted over the same key take turns. */
  public Permits rivals(int key) {
    return rivals.get(Math.floorMod(key, RIVALRIES));
  }

  public Permits parsers() {
    return parsers;
  }

  /** Requests that have run short of memory begin again one at a time. */
  public Permits memory() {
    return memory;
  }

  /** For the uploads to one store. */
  public Permits loads(int store) {
    return storeLoads.computeIfAbsent(store, _ -> new Permits("bulk loads", STORE_LOADS, clock));
  }

  public Permits allLoads() {
    return allLoads;
  }

  /** For uploads that only wait. It has no queue. */
  public Permits stranded() {
    return stranded;
  }

  public SnapshotDelay snapshots() {
    return snapshots;
  }

  public WriteGate writes() {
    return writes;
  }

  public Clients clients() {
    return clients;
  }

  /** How many requests of a kind are in hand that wait for a permit, or that do not. */
  public int count(Kind kind, boolean waiting) {
    return loops.values().stream().mapToInt(each -> each.counted(kind, waiting)).sum();
  }

  /** Whether light requests have lately been refused. */
  public boolean isStrained() {
    return Time.nanos() - strainedNanos < LATELY_NANOS;
  }

  void strained() {
    long now = Time.nanos();
    // Seldom, since all loops read it.
    if (now - strainedNanos > LATELY_NANOS / 20) {
      strainedNanos = now;
    }
  }
}
