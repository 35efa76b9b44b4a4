package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.copy.HeldCopies.Kept;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the builds, catching up and saving that a gateway's copies need. Nothing is built or
 * fetched unless queries are coming.
 */
final class Upkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_REVIEW = 10;
  private static final int TICKS_PER_SAVE = 200;

  /** For this long after a query, the copy is looked after. */
  private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Queries whose snapshots are from before a new copy was current have started by then. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A worn copy serves on for this long, while replicas merge the load that wore it. */
  private static final long WORN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MOST_REST_SECONDS = 64;

  /** When the next rest is this long, building anew has not helped several times in a row. */
  private static final long FUTILE_REST_SECONDS = 8;

  /** One of the ways in which a copy gets its base. */
  private interface Founding {
    void lay() throws IOException;
  }

  private final Network network;
  private final LedgerClient ledger;
  private final CopySettings settings;
  private final ScopeAssigner placement;
  private final Path folder;
  private final ReplicaClient replicas;
  private final HeldCopies held;
  private final Executor threads;
  final Lending lending = new Lending();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("copies").factory());

  private volatile String reason = "no query has come yet";
  private volatile boolean asked;
  private volatile boolean wanted;
  private volatile boolean lastBuildFailed;

  /** Whether the last build gave no copy, or the next is put off for long. */
  private volatile boolean stalled;

  // The timer's own.
  private long askedNanos = System.nanoTime() - WANTED_NANOS;
  private long restUntilNanos = System.nanoTime();
  private long soundNanos = System.nanoTime();
  private long restSeconds;
  private CopyScope tried = CopyScope.NOTHING;
  private boolean begun;
  private long ticks;

  Upkeep(
      Network network,
      LedgerClient ledger,
      CopySettings settings,
      ScopeAssigner placement,
      Path folder,
      HeldCopies held,
      Executor threads) {
    this.network = network;
    this.ledger = ledger;
    this.settings = settings;
    this.placement = placement;
    this.folder = folder;
    this.held = held;
    this.threads = threads;
    replicas = new ReplicaClient(network);
  }

  void start() {
    timer.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Hears of a query. */
  void asked() {
    if (!asked) {
      asked = true;
    }
  }

  /** Whether queries are coming. */
  boolean isWanted() {
    return wanted;
  }

  /** Why the copy is what it is, for an operator. */
  String reason() {
    return reason;
  }

  /** A scope that it cannot keep a copy of within its limit, or nothing. */
  CopyScope outgrown() {
    return wanted && stalled ? held.outOfRoom() : CopyScope.NOTHING;
  }

  /** Whether a copy of a scope is being built, and the last build did not fail. */
  boolean isBuilding(CopyScope scope) {
    Kept building = held.next();
    return building != null && building.copy().scope.equals(scope) && !lastBuildFailed;
  }

  /** The same for a build that the next review may begin. */
  boolean willBuild(CopyScope scope, Catalog catalog) {
    return !lastBuildFailed
        && (!wanted || placement.assign(catalog, held.sizes()).scope().equals(scope));
  }

  private void tick() {
    try {
      if (!begun && ledger.latest() == null) {
        return;
      }
      if (!begun) {
        begun = true;
        reopen();
      }
      boolean woken = asked && !wanted;
      if (asked) {
        asked = false;
        askedNanos = System.nanoTime();
      }
      boolean active = System.nanoTime() - askedNanos < WANTED_NANOS;
      if (++ticks % TICKS_PER_REVIEW == 0 || woken) {
        tidy();
        if (active) {
          review();
        }
      }
      wanted = active;
      catchUp();
      if (ticks % TICKS_PER_SAVE == 0) {
        threads.execute(this::save);
      }
    } catch (IOException | RuntimeException failure) {
      LOG.warn("The serving copy was not looked after", failure);
    }
  }

  private void reopen() throws IOException {
    Path left = Bookmark.keepOne(folder);
    Bookmark bookmark = left == null ? null : Bookmark.read(left);
    if (left == null || bookmark == null) {
      return;
    }
    Layout layout = requireNonNull(ledger.latest()).layout();
    if ((bookmark.scope().anyStores() & ~settings.copiedStores(layout)) != 0
        || Base.bytesOf(Folders.list(left.resolve(Base.DATA))) > settings.limitBytes()) {
      Folders.delete(left);
      return;
    }
    Kept kept = begin(bookmark.scope(), left);
    threads.execute(() -> build(kept, () -> kept.base().reopen(bookmark), "it was on disk"));
  }

  private void save() {
    Kept serving = held.current();
    try {
      if (serving != null) {
        serving.copy().save();
      }
    } catch (IOException | HindsightException failure) {
      LOG.debug("The serving copy was not saved: {}", failure.toString());
    }
  }

  private void catchUp() {
    Kept serving = held.current();
    if (serving != null && wanted) {
      serving.catchUp().start();
    }
  }

  private void tidy() {
    lending.expire();
    held.all().forEach(kept -> kept.copy().loads.expire());
    Kept serving = held.current();
    if (serving == null) {
      return;
    }
    if (serving.copy().bytes() > settings.limitBytes()) {
      held.ranOutFor(serving.copy().scope);
      serving.copy().end("it has outgrown its memory");
    }
    if (serving.copy().hasEnded()) {
      held.retire(serving);
    } else {
      requireNonNull(serving.copy().store()).scrub();
    }
  }

  /** Starts or stops a build, if the copy that is wanted is not the one at hand. */
  private void review() {
    Catalog catalog = ledger.latest();
    if (catalog == null) {
      return;
    }
    ScopeAssigner.Assignment share = placement.assign(catalog, held.sizes());
    reason = share.reason();
    Kept serving = held.current();
    Kept building = held.next();
    boolean suits = serving != null && serving.copy().scope.equals(share.scope());
    String wear = serving == null ? null : serving.copy().wear();
    soundNanos = wear == null ? System.nanoTime() : soundNanos;
    boolean urgent = serving == null || !suits || serving.copy().isStranded();
    if (building != null) {
      if (!building.copy().scope.equals(share.scope())) {
        building.copy().end("its scope has changed");
      }
    } else if (!urgent && System.nanoTime() - soundNanos < WORN_NANOS) {
      restSeconds = System.nanoTime() - restUntilNanos > WANTED_NANOS ? 0 : restSeconds;
    } else if (!share.scope().equals(CopyScope.NOTHING)) {
      // With no scope, a copy that still fits serves on until this gateway is given a group.
      buildAfterRest(catalog, share, requireNonNullElse(wear, share.reason()), urgent);
    }
  }

  /** Builds of one scope that follow one another, as when each fails, do so ever more slowly. */
  private void buildAfterRest(
      Catalog catalog, ScopeAssigner.Assignment share, String why, boolean urgent) {
    if (!share.scope().equals(tried)) {
      tried = share.scope();
      restSeconds = 0;
    } else if (System.nanoTime() - restUntilNanos < 0) {
      if (restSeconds >= FUTILE_REST_SECONDS) {
        stalled = true;
      }
      return;
    }
    restUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(restSeconds);
    restSeconds = Math.clamp(2 * restSeconds, 1, MOST_REST_SECONDS);
    Kept kept = begin(share.scope(), folder.resolve(UUID.randomUUID().toString()));
    long expectedBytes = held.sizes().bytes(catalog, share.scope());
    PeerCopies peers = new PeerCopies(network, lending, kept.copy());
    Founding founding = () -> kept.base().build(peers, share.holders(), expectedBytes, urgent);
    threads.execute(() -> build(kept, founding, why));
  }

  private Kept begin(CopyScope scope, Path own) {
    return held.begin(
        heard -> {
          Copy copy =
              new Copy(
                  scope,
                  own,
                  new LoadFiles(scope, own, replicas, threads),
                  heard,
                  () -> timer.execute(this::catchUp));
          Base base = new Base(copy, ledger, replicas, held, threads);
          return new Kept(copy, base, new CopyCatchUp(copy, base, replicas, threads));
        });
  }

  private void build(Kept kept, Founding base, String why) {
    long start = System.nanoTime();
    try {
      Folders.create(kept.copy().folder);
      base.lay();
      Fiber.await(kept.catchUp().start());
      Fiber.sleepNanos(held.current() == null ? 0 : HANDOVER_NANOS);
      kept.copy().checkOpen();
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      LOG.info(
          "No serving copy was built: {}",
          kept.copy().hasEnded() ? kept.copy().wear() : failure.toString());
      lastBuildFailed = !kept.copy().hasEnded();
      stalled = true;
      lending.end();
      held.retire(kept);
      mendServing();
      return;
    }
    lending.end();
    lastBuildFailed = false;
    stalled = false;
    held.promote(kept);
    LOG.info(
        "A serving copy of {} MiB was built in {} ms: {}",
        kept.copy().bytes() >> 20,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start),
        why);
    save();
  }

  /** With no successor to be had, it takes its emptied stores in again, if it has the room. */
  private void mendServing() {
    Kept serving = held.current();
    if (serving != null
        && serving.copy().bytes() + held.sizes().bytes(serving.copy().heard(), serving.copy().scope)
            <= settings.limitBytes()) {
      serving.catchUp().purge();
    }
  }

  /** Saves the copy in service. */
  @Override
  public void close() {
    timer.close();
    save();
  }
}
