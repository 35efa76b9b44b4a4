package dev.hindsight.replica.history;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.QuadScan;
import dev.hindsight.replica.folder.RangeView;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.writer.protocol.LoggedChange;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's commits of the last days, for the change stream. Methods block, unless they say
 * otherwise; for any thread.
 *
 * <p>A commit waits in memory until a block is full. It must be {@linkplain #save saved} before the
 * shard's data makes it durable; until then a restart applies it, and so adds it, again. A disk
 * that fails leaves a gap, which is never read across, and holds up no commit.
 */
public final class ChangeLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
  public static final String PREFIX = "changes-";
  public static final Duration LONGEST = Duration.ofDays(7);

  /** Only whole files expire. */
  private static final Duration SEALED_EVERY = Duration.ofHours(1);

  private static final int MOST_LISTED_CLEARED_BYTES = 512 << 10;
  private static final long MOST_UNSAVED_BYTES = 4 << 20;

  public final BackupMarks backups;
  private final Path folder;
  private final Shard shard;
  private final ChangeClock clock;
  private final ChangeParts parts;
  private final BulkChanges bulk;
  private final BulkReadings readings;
  private final ScrubSchedule scrub;
  private final ChangeBudget budget;
  private final Executor threads;
  private final Object saving = new Object();
  private final Object extracting = new Object();

  /** By version. */
  private final NavigableMap<Long, LoggedChange> unsaved = new ConcurrentSkipListMap<>();

  private final AtomicLong unsavedBytes = new AtomicLong();
  private final AtomicBoolean damaged = new AtomicBoolean();

  /** The last version whose files are known to be missing, though its commit may not be. */
  private final AtomicLong lostFiles = new AtomicLong();

  /** The last run of commits that was saved before the start. Some are applied again. */
  private final ChangeParts.Span savedBefore;

  private long sealedNanos = ScaledTime.nanos();

  /** Its allowance when it last had to give up changes. */
  private long shedAtBytes = Long.MAX_VALUE;

  private volatile boolean stopped;

  /** No version of another history can be asked for, so its changes are deleted. */
  public ChangeLog(
      Path shardFolder, Shard shard, long history, ChangeBudget budget, Executor threads)
      throws IOException {
    this.shard = shard;
    this.budget = budget;
    this.threads = threads;
    folder = folderIn(shardFolder, history);
    for (Path other : Folders.list(shardFolder)) {
      if (other.toFile().getName().startsWith(PREFIX) && !other.equals(folder)) {
        Folders.delete(other);
      }
    }
    clock = new ChangeClock(folder);
    clock.catchUp();
    backups = new BackupMarks(folder, clock);
    parts = new ChangeParts(folder, clock);
    bulk = new BulkChanges(folder, clock);
    scrub = new ScrubSchedule(() -> SharedDisk.children(folder), this::check);
    readings = new BulkReadings(bulk, shard, this::clearedBy, threads);
    savedBefore = new ChangeParts.Span(parts.lastMissing(parts.newest()), parts.newest());
  }

  public static Path folderIn(Path shardFolder, long history) {
    return shardFolder.resolve(PREFIX + history);
  }

  public Path folder() {
    return folder;
  }

  /** Takes a commit that is about to be applied. It blocks only if that has segments, or clears. */
  public void add(Commit commit, ShardChange change, ShardStore store) {
    LoggedChange logged =
        LoggedChange.of(commit.link().version(), commit.link().previous(), commit.batch());
    boolean saved = savedBefore.continues(logged.previous());
    if (logged.hasFiles() && !(saved && bulk.has(logged.version()))) {
      logged = keepQuads(logged, change, store);
    }
    if (!saved) {
      unsaved.put(logged.version(), logged);
      unsavedBytes.addAndGet(logged.weight());
    }
  }

  private LoggedChange keepQuads(LoggedChange sent, ShardChange change, ShardStore store) {
    LoggedChange logged = sent.clears() ? listingCleared(sent, change, store) : sent;
    try {
      if (logged.hasFiles()) {
        bulk.keep(
            logged.version(),
            Stream.concat(change.subtractedSegments().stream(), change.addedSegments().stream())
                .toList(),
            logged.clears() ? store : null);
      }
      if (logged.clears()) {
        extractSoon(logged.version(), store, change.clearedGraphs());
      }
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      LOG.warn(
          "The changes of version {} are not kept here: {}",
          logged.version(),
          failure.getMessage());
      noteLostFiles(logged.version());
    }
    return logged;
  }

  /** With the cleared quads among its deletes, unless they are many. All replicas decide alike. */
  private LoggedChange listingCleared(LoggedChange sent, ShardChange change, ShardStore store) {
    List<Quad> deletes = new ArrayList<>(change.deletes());
    try (ShardView before = RangeView.of(store.view(store.appliedVersion()), shard)) {
      long bytes = 0;
      for (QuadScan scan = new QuadScan(before, change.clearedGraphs()); scan.advance(); ) {
        bytes += scan.bytes();
        if (bytes > MOST_LISTED_CLEARED_BYTES) {
          return sent;
        }
        deletes.add(scan.quad());
      }
    }
    return sent.spelledOut(change, deletes);
  }

  private void extractSoon(long version, ShardStore store, List<Term> graphs) {
    ShardView before = store.view(store.appliedVersion());
    double shardBytes = store.diskBytes();
    Blocking.run(
            threads,
            () -> {
              synchronized (extracting) {
                bulk.extract(
                    version, before, graphs, budget.allowance(bytes()) / shardBytes, () -> stopped);
              }
            })
        .whenComplete((_, _) -> before.close());
  }

  /** Makes durable all that was added. It never fails. */
  public void save() {
    synchronized (saving) {
      List<LoggedChange> due = List.copyOf(unsaved.values());
      try {
        for (int from = 0, to = 1; from < due.size(); to++) {
          if (to == due.size() || due.get(to).previous() != due.get(to - 1).version()) {
            parts.append(due.subList(from, to));
            due.subList(from, to).forEach(this::forget);
            from = to;
          }
        }
      } catch (IOException | HindsightException failure) {
        if (unsavedBytes.get() > MOST_UNSAVED_BYTES) {
          LOG.warn("Some changes are not kept in {}: {}", folder, failure.getMessage());
          due.forEach(this::forget);
          damaged.set(true);
        }
      }
    }
  }

  private void forget(LoggedChange change) {
    if (unsaved.remove(change.version()) != null) {
      unsavedBytes.addAndGet(-change.weight());
    }
  }

  /** The shard must have applied the request's last commit. */
  public LoggedChange.Page read(ReplicaRequest.ReadChanges request) throws IOException {
    List<LoggedChange> page = new ArrayList<>();
    long reached = request.after();
    long bytes = 0;
    for (LoggedChange change : after(reached)) {
      if (change.previous() > reached || bytes >= request.fullBytes()) {
        break;
      }
      if (change.version() > request.through()) {
        reached = request.through();
        break;
      }
      if (change.hasFiles() && !bulk.has(change.version())) {
        noteLostFiles(change.version());
        break;
      }
      page.add(change);
      bytes += change.weight();
      reached = change.version();
    }
    if (reached == request.after()) {
      throw gone(reached);
    }
    return new LoggedChange.Page(reached, page);
  }

  /** Memory is looked at first, since a commit leaves it only once it is in a file. */
  private List<LoggedChange> after(long version) throws IOException {
    List<LoggedChange> latest = List.copyOf(unsaved.tailMap(version, false).values());
    try {
      return !latest.isEmpty() && latest.getFirst().previous() <= version
          ? latest
          : parts.after(version);
    } catch (HindsightException failure) {
      damaged.set(true);
      throw failure;
    }
  }

  LoggedChange.Quads read(ReplicaRequest.ReadChangedQuads request, PagePermit turn)
      throws IOException {
    try {
      if (!bulk.has(request.version())) {
        throw gone(request.version() - 1);
      }
      return readings.read(request, turn);
    } finally {
      if (!bulk.has(request.version())) {
        noteLostFiles(request.version());
      }
    }
  }

  private void noteLostFiles(long version) {
    if (lostFiles.getAndAccumulate(version, Math::max) < version) {
      damaged.set(true);
    }
  }

  private List<Term> clearedBy(long version) throws IOException {
    LoggedChange logged =
        after(version - 1).stream().findFirst().orElseThrow(() -> gone(version - 1));
    return ShardChange.decode(new Decoder(logged.change())).clearedGraphs();
  }

  private static HindsightException gone(long after) {
    return new HindsightException(
        ErrorCode.VERSION_GONE, "its changes after version " + after + " are not kept");
  }

  /** Whether something has been lost since the last call. It does not block. */
  boolean takeDamage() {
    return damaged.getAndSet(false);
  }

  /** The last version up to this one of which a peer may have more, or 0. */
  long lastMissing(long applied) {
    return Math.max(lostFiles.get(), lastUncovered(applied));
  }

  private long lastUncovered(long version) {
    long missing = version;
    for (long before = -1; missing != before; ) {
      before = missing;
      Map.Entry<Long, LoggedChange> held = unsaved.ceilingEntry(missing);
      missing =
          held != null && held.getValue().previous() < missing
              ? held.getValue().previous()
              : parts.lastMissing(missing);
    }
    return missing;
  }

  /** Whether a peer's files have anything up to a version that is wanted here. */
  boolean lacks(ChangeFiles offered, long applied) {
    ChangeParts.Span span = ChangeParts.Span.named(offered.name());
    // Without this margin, peers would hand an expired file back and forth.
    return offered.ageMillis() + 2 * ChangeClock.MOST_LAG_MILLIS < LONGEST.toMillis()
        && !offered.files().isEmpty()
        && (span == null
            ? offered.version() <= applied && bulk.lacks(offered)
            : lastUncovered(Math.min(applied, span.through())) > span.after());
  }

  /**
   * Whether more changes fit, which go through a version. It leaves some slack, so that what is
   * fetched is not deleted at once.
   */
  boolean hasRoomFor(long version, long more) throws IOException {
    long backedUp = backups.savedByAll();
    long bytes = bytes();
    return more == 0
        || bytes + more <= budget.allowance(bytes) / 16 * 15
        || (version > backedUp
            && unreadBytes(backedUp) + more <= budget.unreadAllowance() / 16 * 15);
  }

  /** As of the last {@link #bytes}. */
  private long unreadBytes(long backedUp) {
    return budget.partOf(bulk.filesAfter(backedUp)) + budget.partOf(parts.filesAfter(backedUp));
  }

  void adopt(ChangeFiles offered, Path copy) throws IOException {
    clock.setAge(copy, offered.ageMillis());
    ChangeParts.Span span = ChangeParts.Span.named(offered.name());
    if (span == null) {
      bulk.adopt(offered.version(), copy);
    } else {
      parts.adopt(span, copy);
    }
  }

  /** Puts the commits up to a version in files that a peer can copy. */
  void sealThrough(long version) throws IOException {
    if (unsaved.floorKey(version) != null) {
      save();
    }
    parts.sealThrough(version);
  }

  private long bytes() {
    Map<Object, Long> files = bulk.files();
    files.putAll(parts.filesAfter(0));
    return budget.charge(files);
  }

  /** Call it every second or two, from one thread. */
  public void maintain() throws IOException {
    clock.save();
    trim();
    readings.expire();
    long now = ScaledTime.nanos();
    if (now - sealedNanos >= SEALED_EVERY.toNanos()) {
      sealedNanos = now;
      sealThrough(Long.MAX_VALUE);
    } else if (unsavedBytes.get() >= ChangeParts.BLOCK_BYTES) {
      save();
    }
    scrub.advance(threads);
  }

  private void check(List<Path> due) {
    for (Path path : due) {
      try {
        parts.check(path.toFile().getName());
        bulk.check(path.toFile().getName(), () -> stopped);
      } catch (IOException | HindsightException failure) {
        if (path.toFile().getName().matches("\\d{1,18}")) {
          noteLostFiles(Long.parseLong(path.toFile().getName()));
        }
        LOG.warn("Retained changes will be fetched again: {}", failure.getMessage());
        damaged.set(true);
      }
    }
  }

  private void trim() throws IOException {
    long backedUp = backups.savedByAll();
    long bytes = bytes();
    long unread = unreadBytes(backedUp);
    budget.noteUnread(unread);
    long allowed = budget.allowance(bytes);
    if (allowed / 2 >= shedAtBytes) {
      // The disk has room again.
      shedAtBytes = Long.MAX_VALUE;
      damaged.set(true);
    }
    while (true) {
      ChangeParts.Span part = parts.oldest();
      long version = bulk.oldest();
      if (part != null && part.through() >= version) {
        part = null;
      }
      if (part == null && !bulk.has(version)) {
        return;
      }
      long through = part != null ? part.through() : version;
      boolean crowded = (through > backedUp ? Math.min(bytes, unread) : bytes) > allowed;
      shedAtBytes = crowded ? allowed : shedAtBytes;
      if (!crowded
          && !hasExpired(part != null ? folder.resolve(part.name()) : bulk.pathOf(version))) {
        return;
      }
      // Later versions may have the same files. The next round finds that out.
      long freed = budget.partOf(part != null ? parts.delete(part) : bulk.delete(version));
      bytes -= freed;
      if (part == null) {
        lostFiles.accumulateAndGet(version, Math::max);
      }
      if (through > backedUp) {
        unread -= freed;
        LOG.warn(
            "The changes through version {} leave {} before a backup has read them",
            through,
            folder);
      }
    }
  }

  private boolean hasExpired(Path path) {
    return clock.ageMillis(path) > LONGEST.toMillis();
  }

  /** Ends work in the background. It does not block. */
  void stop() {
    stopped = true;
  }

  @Override
  public void close() {
    readings.close();
    budget.close();
    clock.save();
    try (parts) {
      // A successor may yet copy them from the closed folder.
      sealThrough(Long.MAX_VALUE);
    } catch (IOException failure) {
      LOG.debug("The last changes in {} stay unsealed: {}", folder, failure.getMessage());
    }
  }
}
