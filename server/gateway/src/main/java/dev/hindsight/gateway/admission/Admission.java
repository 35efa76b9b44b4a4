package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.ALL_LOADS;
import static dev.hindsight.gateway.admission.Thresholds.MEMORY_RETRIES;
import static dev.hindsight.gateway.admission.Thresholds.PARSING;
import static dev.hindsight.gateway.admission.Thresholds.RIVALS;
import static dev.hindsight.gateway.admission.Thresholds.STORE_LOADS;
import static dev.hindsight.gateway.admission.Thresholds.STRAINED_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.STRANDED_LOADS;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Time;
import dev.hindsight.wire.LoopClock;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A gateway's resources, each with its {@link Permits}. */
public final class Admission {

  private static final int RIVALRIES = 16;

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
  private volatile long strainedNanos = Time.nanos() - STRAINED_NANOS;

  /** {@code isDown} asks whether the store of some id is down. It is quick, and does not fail. */
  public Admission(EventExecutorGroup group, IntFunction<CompletableFuture<Boolean>> isDown) {
    commitLags = new CommitLags(isDown);
    group.forEach(loop -> loops.put(loop, new LoopResources(loop, clients)));
    clock = LoopClock.of(group.next());
    parsers = new Permits("long texts", PARSING, clock);
    memory = new Permits("large requests", MEMORY_RETRIES, clock);
    allLoads = new Permits("bulk loads", ALL_LOADS, clock);
    stranded = new Permits("bulk loads", STRANDED_LOADS, clock);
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
    return Time.nanos() - strainedNanos < STRAINED_NANOS;
  }

  void strained(long now) {
    // Seldom, since all loops read it.
    if (now - strainedNanos > STRAINED_NANOS / 20) {
      strainedNanos = now;
    }
  }
}
