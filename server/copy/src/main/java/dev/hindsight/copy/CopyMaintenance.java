package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.compact.CompactStore;
import dev.hindsight.copy.HeldCopies.Kept;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the builds, catching up and saving that a gateway's copies need. Nothing is built or
 * fetched unless queries are coming, or a large load has.
 */
final class CopyMaintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyMaintenance.class);

  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_REVIEW = 10;

  /** For this long after a query, the copy is looked after. */
  private static final long WANTED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A copy is worn once a rebuild would shed or tidy one such part of it, and more than a trifle.
   */
  private static final int BYTES_PER_WORN_BYTE = 4;

  private static final long LEAST_WORN_BYTES = 4 << 20;

  /** A smaller part of a store is built before the other holders would be ready to help. */
  private static final long LEAST_SHARED_PART_BYTES = 1 << 20;

  private static final long CATCH_UP_MILLIS = 2_000;

  private static final int MOST_HANDOVERS = 100;
  private static final long MOST_REST_SECONDS = 64;

  /** When the next rest is this long, building anew has not helped several times in a row. */
  private static final long FUTILE_REST_SECONDS = 8;

  /** See {@link ServingCopies#anticipate}. */
  private record Outlook(long leastTriples, RunningLoads running, LoadWatch loads) {}

  /** One of the ways in which a copy gets its base. */
  private interface Founding {
    void lay() throws IOException;
  }

  private final Network network;
  private final LedgerClient ledger;
  private final CopySettings settings;
  final CopyProfile profile;
  private final ScopeAssigner placement;
  private final Path folder;
  private final ReplicaClient replicas;
  private final HeldCopies held;
  private final Executor threads;
  private final CopyIndexes indexes;
  final CopyLender copyLender = new CopyLender();
  final BuildHelpService help;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("copies").factory());

  private volatile String reason = "no query has come yet";
  private volatile boolean asked;
  private volatile boolean queried;
  private volatile boolean wanted;
  private volatile @Nullable Outlook outlook;
  private volatile boolean lastBuildFailed;

  /** The scope that the copy in service is moving to, if any. */
  private volatile @Nullable CopyScope target;

  private final AtomicBoolean maintaining = new AtomicBoolean();
  private final AtomicBoolean rescoping = new AtomicBoolean();
  private final AtomicBoolean saving = new AtomicBoolean();

  /** Whether the last build gave no copy, or the next is put off for long. */
  private volatile boolean stalled;

  // The timer's own.
  private long askedNanos = Time.nanos() - WANTED_NANOS;
  private long restUntilNanos = Time.nanos();

  private long restSeconds;
  private CopyScope tried = CopyScope.NOTHING;
  private boolean begun;
  private long ticks;

  CopyMaintenance(
      Network network,
      LedgerClient ledger,
      CopySettings settings,
      CopyProfile profile,
      ScopeAssigner placement,
      Path folder,
      HeldCopies held,
      Executor threads) {
    this.network = network;
    this.ledger = ledger;
    this.settings = settings;
    this.profile = profile;
    this.placement = placement;
    this.folder = folder;
    this.held = held;
    this.threads = threads;
    replicas = new ReplicaClient(network);
    indexes = new CopyIndexes(held, threads);
    help = new BuildHelpService(network, held, threads);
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

  void anticipate(long leastTriples, Supplier<List<String>> gateways, BooleanSupplier loadingHere) {
    RunningLoads running = new RunningLoads(network, gateways, loadingHere);
    outlook = new Outlook(leastTriples, running, new LoadWatch());
  }

  /** Takes the rest of another gateway's {@link RunningLoads#NOTICE}. */
  byte[] hearOfLoads(Decoder notice) {
    Outlook known = outlook;
    if (known != null) {
      known.running.hear(notice, Time.nanos());
    }
    return new byte[0];
  }

  boolean isAmidLoads() {
    Outlook known = outlook;
    return known != null && known.loads.isAmidLoads();
  }

  /** Whether queries are coming. */
  boolean isQueried() {
    return queried;
  }

  /** Whether the copy is looked after, for queries or for a load. */
  boolean isWanted() {
    return wanted;
  }

  /** Why the copy is what it is, for an operator. */
  String reason() {
    return reason;
  }

  /** A scope that it cannot keep a copy of within its limit, or nothing. */
  CopyScope outgrown() {
    Kept serving = held.current();
    return wanted && (stalled || (serving != null && serving.copy().lagging() != 0))
        ? held.outOfRoom()
        : CopyScope.NOTHING;
  }

  /** The scope that a copy is being built of, or moved to. */
  @Nullable CopyScope coming() {
    Kept building = held.next();
    return building == null ? target : building.copy().scope();
  }

  /** Whether a copy of a scope is being built, that is not stalled, and the last did not fail. */
  boolean isBuilding(CopyScope scope) {
    Kept building = held.next();
    return building != null
        && building.copy().scope().equals(scope)
        && !building.builder().isStalled()
        && !lastBuildFailed;
  }

  /** Whether a copy of a scope is being built, or the next review may begin that. */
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
        if (!profile.isPart()) {
          reopen();
        }
      }
      if (asked) {
        asked = false;
        askedNanos = Time.nanos();
      }
      queried = Time.nanos() - askedNanos < WANTED_NANOS;
      boolean active = loadsHaveJustEnded() || queried;
      boolean woken = active && !wanted;
      if (++ticks % TICKS_PER_REVIEW == 0 || woken) {
        Kept serving = held.current();
        Copy outlived = serving != null && serving.copy().hasDroppedTerms() ? serving.copy() : null;
        tried = outlived == null ? tried : CopyScope.NOTHING;
        tidy();
        if (active) {
          review();
        }
        if (outlived != null && (held.next() == null || lastBuildFailed)) {
          outlived.end("a store was dropped");
        }
      }
      wanted = active;
      catchUp();
      rescope();
    } catch (IOException | RuntimeException failure) {
      LOG.warn("The serving copy was not looked after", failure);
    }
  }

  private boolean loadsHaveJustEnded() {
    Outlook known = outlook;
    Catalog catalog = ledger.latest();
    if (known == null || catalog == null) {
      return false;
    }
    return known.loads.haveJustEnded(
        Time.nanos(),
        held.sizes().triples(catalog),
        isLarge(catalog),
        known.running.anyAt(Time.nanos()));
  }

  private boolean isLarge(Catalog catalog) {
    Outlook known = outlook;
    return known != null && held.sizes().triples(catalog) >= known.leastTriples;
  }

  private void reopen() throws IOException {
    Path left = CopyManifest.keepOne(folder);
    CopyManifest manifest = left == null ? null : CopyManifest.read(left);
    if (left == null || manifest == null) {
      return;
    }
    if ((manifest.scope().anyStores() & ~settings.copiedStores(requireNonNull(ledger.latest())))
            != 0
        || CopyFiles.bytesIn(left) > settings.limitBytes()) {
      Folders.delete(left);
      return;
    }
    Kept kept = begin(manifest.scope(), left);
    threads.execute(() -> build(kept, () -> kept.builder().reopen(manifest), "it was on disk"));
  }

  private void save() {
    Kept serving = held.current();
    try {
      if (serving != null && !profile.isPart()) {
        serving.copy().files.save(Files.getFileStore(folder).getUsableSpace());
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

  /** Starts some work, unless the last of its kind is still running. */
  private void startAlone(AtomicBoolean running, Copy copy, Runnable work) {
    if (running.compareAndSet(false, true)) {
      threads.execute(
          () -> {
            try {
              work.run();
            } catch (RuntimeException | OutOfMemoryError failure) {
              copy.fail(failure);
            } finally {
              running.set(false);
            }
          });
    }
  }

  private void rescope() {
    Kept serving = held.current();
    CopyScope next = target;
    if (serving == null || next == null || serving.copy().isSettledOn(next)) {
      target = null;
    } else if (wanted) {
      startAlone(
          rescoping,
          serving.copy(),
          () -> serving.rescoping().advance(next, serving.copy().heard()));
    }
  }

  private void tidy() {
    copyLender.expire();
    help.expire();
    Kept serving = held.current();
    if (serving == null) {
      return;
    }
    Copy copy = serving.copy();
    copy.loads.expire();
    if (requireNonNull(copy.tables()).withoutReplaced(copy::bytes)
        > 2 * held.peakBytes() - held.limitBytes()) {
      serving.builder().endAsOutgrown();
    }
    if (copy.hasEnded()) {
      held.retire(serving);
      return;
    }
    startAlone(maintaining, copy, () -> maintain(serving));
    if (!profile.isPart() && copy.files.isDue()) {
      startAlone(saving, copy, this::save);
    }
  }

  private void maintain(Kept kept) {
    CompactStore tables = requireNonNull(kept.copy().tables());
    tables.maintain(new RewriteThrottle(tables, held)::awaitRoom);
    indexes.review(kept.copy());
    kept.builder().keepWithinLimit();
    if (!kept.builder().isStaging()) {
      measure(kept.copy());
    }
  }

  /** Only a copy that holds its scope and nothing else says what that takes. */
  private void measure(Copy copy) {
    CompactStore tables = requireNonNull(copy.tables());
    if (copy.lagging() == 0 && copy.loads.isEmpty() && held.next() == null && target == null) {
      held.hasRoomFor(copy.scope());
      held.sizes()
          .measured(
              copy.heard(),
              copy.scope(),
              tables.bytes() - tables.wornBytes(),
              tables.bytesByPredicate());
    }
  }

  /** A successor that does not fit beside it leaves a gap, so then only a lack of room counts. */
  boolean isWorn(Copy copy) {
    long worn = copy.loads.curableWear();
    long bytes = copy.bytes();
    if (held.outOfRoom().equals(copy.scope())) {
      return worn > bytes / BYTES_PER_WORN_BYTE;
    }
    return worn > Math.max(LEAST_WORN_BYTES, bytes / BYTES_PER_WORN_BYTE)
        && bytes + CopyBuilder.BUILDING_OVERHEAD * bytes <= held.limitBytes();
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
    target = null;
    if (building != null) {
      if (!building.copy().scope().equals(share.scope())) {
        building.copy().end("its scope has changed");
      }
    } else if (share.scope().equals(CopyScope.NOTHING)) {
      // A copy that still fits serves on until this gateway is given a group.
      return;
    } else if (serving == null
        || serving.copy().hasDroppedTerms()
        || !(serving.copy().scope().contains(share.scope())
            || serving.rescoping().isWorthIt(share, catalog))) {
      buildAfterRest(catalog, share, share.reason(), true);
    } else if (!serving.copy().isSettledOn(share.scope())) {
      target = share.scope();
    } else if (isWorn(serving.copy())) {
      buildAfterRest(catalog, share, "the last was worn", false);
    } else {
      restSeconds = Time.nanos() - restUntilNanos > WANTED_NANOS ? 0 : restSeconds;
    }
  }

  /** Builds of one scope that follow one another, as when each fails, do so ever more slowly. */
  private void buildAfterRest(
      Catalog catalog, ScopeAssigner.Assignment share, String why, boolean urgent) {
    if (!share.scope().equals(tried)) {
      tried = share.scope();
      restSeconds = 0;
    } else if (Time.nanos() - restUntilNanos < 0) {
      if (restSeconds >= FUTILE_REST_SECONDS) {
        stalled = true;
      }
      return;
    }
    restUntilNanos = Time.nanos() + TimeUnit.SECONDS.toNanos(restSeconds);
    restSeconds = Math.clamp(2 * restSeconds, 1, MOST_REST_SECONDS);
    Kept kept = begin(share.scope(), folder.resolve(UUID.randomUUID().toString()));
    long expectedBytes = held.sizes().bytes(catalog, share.scope());
    // A peer's copy has had the same writes, so it is no cure unless it was built since.
    Kept worn = urgent ? null : held.current();
    long mostWornBytes =
        worn == null ? Long.MAX_VALUE : requireNonNull(worn.copy().tables()).wornBytes() / 2;
    PeerCopies peers =
        new PeerCopies(
            network,
            copyLender,
            kept.copy(),
            mostWornBytes,
            () -> worn != null && worn.equals(held.current()));
    boolean isLong = profile.isPart() ? expectedBytes >= LEAST_SHARED_PART_BYTES : isLarge(catalog);
    boolean shares = isLong && catalog.level() >= Release.THIRD_LEVEL;
    Founding founding =
        () -> kept.builder().build(peers, share.holders(), expectedBytes, urgent, shares);
    threads.execute(() -> build(kept, founding, why));
  }

  private Kept begin(CopyScope scope, Path own) {
    return held.begin(
        heard -> {
          Copy copy = new Copy(scope, profile, own, heard, () -> timer.execute(this::catchUp));
          CopyBuilder builder = new CopyBuilder(copy, network, ledger, held, threads);
          return new Kept(
              copy,
              builder,
              new CopyCatchUp(copy, builder, replicas, threads),
              new Rescoping(copy, held));
        });
  }

  private void build(Kept kept, Founding base, String why) {
    long start = Time.nanos();
    try {

      base.lay();
      indexes.passOn(kept.copy());
      putInService(kept);
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      LOG.info(
          "No serving copy was built: {}",
          requireNonNullElse(kept.copy().ending(), failure.toString()));
      lastBuildFailed = !kept.copy().hasEnded();
      stalled = true;
      copyLender.end();
      held.retire(kept);

      return;
    }
    lastBuildFailed = false;
    stalled = false;
    measure(kept.copy());
    LOG.info(
        "A serving copy of {} MiB was built in {} ms: {}",
        kept.copy().bytes() >> 20,
        TimeUnit.NANOSECONDS.toMillis(Time.nanos() - start),
        why);
    save();
  }

  /** Only the copy in service is told of loads, so a successor takes over between two. */
  private void putInService(Kept kept) {

    for (int tries = 1; ; tries++) {
      CompletableFuture<Boolean> caughtUp = kept.catchUp().start().thenApply(_ -> true);
      // With no other, it serves what it can.
      Fiber.await(
          held.current() == null
              ? caughtUp.completeOnTimeout(false, CATCH_UP_MILLIS, TimeUnit.MILLISECONDS)
              : caughtUp);
      Fiber.sleepNanos(held.current() == null ? 0 : Copy.HANDOVER_NANOS);
      kept.copy().checkOpen();
      copyLender.end();
      if (held.promote(kept, tries == MOST_HANDOVERS)) {
        return;
      }
    }
  }

  /** Saves the copy in service. */
  @Override
  public void close() {
    timer.close();
    help.close();
    save();
  }
}
