package dev.hindsight.storage;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.ScaledTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The generations that are no longer current. Each lasts until a minute after it was last current,
 * read or asked for, however many follow it. A few are in memory, and the rest in {@link
 * PastFiles}, from which a reader brings them back. A resident store has only the few, since the
 * stores answer in its place.
 */
final class PastVersions {
  private static final Logger LOG = LoggerFactory.getLogger(PastVersions.class);

  static final int MOST_IN_MEMORY = 32;
  static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A delta takes about 300 bytes for each entry. */
  private static final int MOST_ENTRIES = 12 * ReadableVersions.MAX_DELTA_ENTRIES;

  /** A shard's long terms, while the deltas of all shards take more than their share. */
  private static final long MOST_TERM_BYTES = 16 << 20;

  /** The disk keeps so much more free than the files take, for writes and for kept states. */
  private static final int FREE_PER_BYTE = 4;

  /** Below such a part of the room, files are not worth a look at all other shards. */
  private static final int ROOM_PER_TRIFLE = 256;

  static final Duration TIDYING = Duration.ofSeconds(5);

  private static final MemoryAccount DELTAS =
      MemoryAccount.PROCESS.share(Runtime.getRuntime().maxMemory() / 8);

  /** A generation, which covers the versions from its own until the next one's. */
  private final class Retired {
    final long from;
    final long until;
    final List<PastFiles.Part> sealed;
    final PastFiles.Part delta;
    volatile @Nullable Generation inMemory;
    volatile long readNanos = nanos.getAsLong();
    volatile long wantedNanos = readNanos;

    Retired(Generation generation, long until) {
      from = generation.sealedVersion;
      this.until = until;
      sealed = generation.sealed.list().stream().map(files::partOf).toList();
      delta = files.partOf(generation.delta);
      inMemory = generation;
    }

    @Nullable Generation tryHold() {
      readNanos = nanos.getAsLong();
      wantedNanos = readNanos;
      Generation generation = inMemory;
      return generation != null && generation.tryRetain() ? generation : null;
    }
  }

  private final PastFiles files;
  private final Supplier<List<Path>> onDisk;
  private final LongSupplier nanos;
  private final LongSupplier freeBytes;

  /** By first version. It changes under this object's lock, which is never held for the disk. */
  private final NavigableMap<Long, Retired> retired = new ConcurrentSkipListMap<>();

  /** The terms of the deltas in memory, with the current generation's. */
  private final MemoryAccount.Holding memory = DELTAS.open();

  private final Object tidying = new Object();
  private final Object restoring = new Object();
  private List<Delta> currentDeltas = List.of();
  private boolean tidyingScheduled;
  private boolean closed;

  PastVersions(Path directory, LongSupplier nanos, LongSupplier freeBytes) {
    this(directory, nanos, freeBytes, List::of);
  }

  PastVersions(
      Path directory, LongSupplier nanos, LongSupplier freeBytes, Supplier<List<Path>> onDisk) {
    this.onDisk = onDisk;
    this.freeBytes = freeBytes;
    files = new PastFiles(directory);
    this.nanos = nanos;
  }

  /** Takes over the hold on a generation that another is about to follow. */
  synchronized void add(Generation generation, long until) {
    retired.put(generation.sealedVersion, new Retired(generation, until));
    tidyLater();
  }

  /** Hears of a new current generation, to count its memory. */
  synchronized void followedBy(Generation current) {
    currentDeltas = current.deltas().toList();
    charge();
  }

  private void charge() {
    memory.insist(termBytes(Stream.concat(currentDeltas.stream(), heldDeltas())));
  }

  private Stream<Delta> heldDeltas() {
    return held().flatMap(Generation::deltas);
  }

  private Stream<Generation> held() {
    return retired.values().stream().flatMap(each -> Stream.ofNullable(each.inMemory));
  }

  private static long termBytes(Stream<Delta> deltas) {
    return deltas.distinct().mapToLong(Delta::termBytes).sum();
  }

  /** Keeps a version for another minute, if it is here. */
  void keep(long version) {
    Retired covering = covering(version);
    if (covering != null) {
      covering.wantedNanos = nanos.getAsLong();
    }
  }

  private @Nullable Retired covering(long version) {
    Map.Entry<Long, Retired> found = retired.floorEntry(version);
    return found == null || version >= found.getValue().until ? null : found.getValue();
  }

  private Retired require(long version) {
    Retired covering = covering(version);
    if (covering == null) {
      throw gone(version);
    }
    return covering;
  }

  private static HindsightException gone(long version) {
    return new HindsightException(ErrorCode.VERSION_GONE, "version " + version + " is gone");
  }

  /** The generation of a version, which the caller must release, or null if it is on disk. */
  @Nullable Generation tryHold(long version) {
    return require(version).tryHold();
  }

  /**
   * The generation of a version, which the caller must release, from the disk if need be. It
   * blocks.
   *
   * @param known a numbering that the caller holds, whose links may save work
   */
  Generation hold(long version, TermNumbering known) {
    Retired wanted = require(version);
    Generation generation;
    synchronized (restoring) {
      generation = wanted.tryHold();
      if (generation != null) {
        return generation;
      }
      try {
        generation = restore(wanted, known);
      } catch (IOException | HindsightException failure) {
        LOG.warn("Version {} cannot be read back: {}", version, failure.getMessage());
        throw gone(version);
      }
      putBack(wanted, generation);
    }
    tidy();
    return generation;
  }

  private Generation restore(Retired wanted, TermNumbering known) throws IOException {
    List<Layer> layers = new ArrayList<>();
    try {
      for (PastFiles.Part part : wanted.sealed) {
        layers.add(files.hold(part));
      }
      return Generation.restored(wanted.from, known, layers, files.delta(wanted.delta));
    } finally {
      layers.forEach(Layer::release);
    }
  }

  private synchronized void putBack(Retired entry, Generation generation) {
    if (retired.get(entry.from) == entry && generation.tryRetain()) {
      entry.inMemory = generation;
      entry.readNanos = nanos.getAsLong();
      charge();
    }
  }

  /** Takes over the file of a segment that was merged away, and that the caller still holds. */
  void adopt(Segment segment) throws IOException {
    files.adopt(segment);
    tidyLater();
  }

  /**
   * Ends what nobody wants, moves to disk what memory has no room for, and deletes the files that
   * are left over. It blocks.
   */
  void tidy() {
    synchronized (tidying) {
      long now = nanos.getAsLong();
      retired.values().stream()
          .filter(each -> now - each.wantedNanos >= GRACE_NANOS)
          .forEach(this::end);
      for (Retired each = surplus(now); each != null; each = surplus(now)) {
        if (write(each)) {
          letGo(each);
        } else {
          end(each);
        }
      }
      sweep();
      if (files.bytes() > 0) {
        shrinkTo(allowance());
      }
    }
  }

  /** What the other shards leave of the room for all, or an equal part if that is more. */
  private long allowance() {
    long room = freeBytes.getAsLong() / FREE_PER_BYTE;
    if (files.bytes() <= room / ROOM_PER_TRIFLE) {
      return room;
    }
    long[] others = files.bytesOfOthers(onDisk.get()).filter(bytes -> bytes > 0).toArray();
    return Math.max(room - LongStream.of(others).sum(), room / (others.length + 1));
  }

  /** The one that was read longest ago, if it should leave memory. */
  private synchronized @Nullable Retired surplus(long now) {
    List<Retired> held = retired.values().stream().filter(each -> each.inMemory != null).toList();
    Retired stalest =
        held.stream().min(Comparator.comparingLong(each -> each.readNanos - now)).orElse(null);
    boolean over =
        held.size() > MOST_IN_MEMORY
            || held().mapToInt(each -> each.delta.capacity).sum() > MOST_ENTRIES
            || (held.size() > 1
                && DELTAS.heldBytes() > DELTAS.limitBytes()
                && memory.bytes() - termBytes(currentDeltas.stream()) > MOST_TERM_BYTES);
    return stalest != null && (over || now - stalest.readNanos >= GRACE_NANOS) ? stalest : null;
  }

  private boolean write(Retired entry) {
    Generation generation = entry.inMemory;
    try {
      for (Delta delta : generation == null ? List.<Delta>of() : generation.deltas().toList()) {
        files.write(delta);
      }
      return true;
    } catch (IOException failure) {
      LOG.warn("Version {} is not kept: {}", entry.from, failure.getMessage());
      return false;
    }
  }

  private synchronized void letGo(Retired entry) {
    Generation generation = entry.inMemory;
    if (generation != null) {
      entry.inMemory = null;
      generation.release();
      charge();
    }
  }

  private synchronized void end(Retired entry) {
    retired.remove(entry.from, entry);
    letGo(entry);
  }

  private void sweep() {
    // In this order: every generation that has a stored part was retired before that was stored.
    Set<PastFiles.Part> unused = new HashSet<>(files.stored());
    for (Retired each : unused.isEmpty() ? List.<Retired>of() : retired.values()) {
      each.sealed.forEach(unused::remove);
      unused.remove(each.delta);
    }
    try {
      for (PastFiles.Part part : unused) {
        files.delete(part);
      }
    } catch (IOException failure) {
      LOG.warn("A file of an old version stays for now: {}", failure.getMessage());
    }
  }

  /** Gives a full disk the room that old versions take. It blocks. */
  void giveWay() {
    synchronized (tidying) {
      shrinkTo(0);
    }
  }

  /** Ends versions that have files, first those that were wanted longest ago. */
  private void shrinkTo(long bytes) {
    while (files.bytes() > bytes) {
      Set<PastFiles.Part> stored = files.stored();
      long now = nanos.getAsLong();
      Optional<Retired> stalest =
          retired.values().stream()
              .filter(
                  each ->
                      stored.contains(each.delta)
                          || each.sealed.stream().anyMatch(stored::contains))
              .min(Comparator.comparingLong(each -> each.wantedNanos - now));
      stalest.ifPresent(this::end);
      sweep();
      if (stalest.isEmpty()) {
        return;
      }
    }
  }

  private synchronized void tidyLater() {
    if (!tidyingScheduled && !closed) {
      tidyingScheduled = true;
      CompletableFuture.delayedExecutor(
              ScaledTime.realNanos(TIDYING), TimeUnit.NANOSECONDS, StorageThreads.THREADS)
          .execute(this::tidyOnTimer);
    }
  }

  private void tidyOnTimer() {
    synchronized (this) {
      tidyingScheduled = false;
    }
    tidy();
    if (!retired.isEmpty() || !files.stored().isEmpty()) {
      tidyLater();
    }
  }

  /** Open views stay readable. */
  void close() {
    synchronized (tidying) {
      synchronized (this) {
        if (closed) {
          return;
        }
        closed = true;
        retired.values().forEach(this::end);
        currentDeltas = List.of();
        memory.close();
      }
      try {
        files.deleteAll();
      } catch (IOException failure) {
        LOG.warn("The files of old versions stay until the next start: {}", failure.getMessage());
      }
    }
  }
}
