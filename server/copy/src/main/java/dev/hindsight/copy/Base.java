package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a copy the content that its stores had when it began. Methods block. */
final class Base {
  private static final Logger LOG = LoggerFactory.getLogger(Base.class);

  /** Where in a copy's folder its store is. */
  static final String DATA = "data";

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long ALWAYS_FETCHED_BYTES = 4 << 20;

  /** An older copy serves on through such a merge, whose result may not fit. */
  private static final long SMALL_MERGE_BYTES = 32 << 20;

  /** A store that is added later lies in a layer of its own, so a failure is first tried again. */
  private static final int EXTRACT_ATTEMPTS = 3;

  /** The stores' files and their merged form lie side by side for a while. */
  private static final int DISK_PER_COPY_BYTE = 3;

  /** One store's files, which hold it as of a position. */
  private record Extracted(int store, Position position, List<Path> files) {}

  private final Copy copy;
  private final LedgerClient ledger;
  private final ReplicaClient replicas;
  private final Room room;
  private final Executor threads;

  /** The gateway's memory for copies. */
  interface Room {
    long limitBytes();

    /** Hears how large the parts of a copy turn out. */
    Sizes sizes();

    /** Frees memory, if need be by ending an older copy, before a copy grows by so much. */
    void makeFor(Copy copy, long bytes);

    /**
     * Whether another copy of the same scope serves a store, and would go if this one were built.
     */
    boolean isServedByAnother(Copy copy, int store);

    /** Hears that the limit kept a copy from being built, or from following its stores. */
    void ranOutFor(CopyScope scope);
  }

  Base(Copy copy, LedgerClient ledger, ReplicaClient replicas, Room room, Executor threads) {
    this.copy = copy;
    this.ledger = ledger;
    this.replicas = replicas;
    this.room = room;
    this.threads = threads;
  }

  /**
   * Takes it from another holder if one has it or will, and else from the replicas.
   *
   * @param urgent false if nothing waits for it, so that one store at a time is asked
   */
  void build(PeerCopies peers, List<String> holders, long expectedBytes, boolean urgent)
      throws IOException {
    requireDisk(copy.folder, expectedBytes);
    LOG.info("A serving copy of about {} MiB is begun", expectedBytes >> 20);
    Path data = copy.folder.resolve(DATA);
    Position borrowed = peers.borrow(holders, expectedBytes);
    if (borrowed == null) {
      copy.open(ShardStore.openResident(data));
      extract(lagging(), urgent ? threads : Runnable::run);
      return;
    }
    room.makeFor(copy, bytesOf(Folders.list(data)));
    copy.open(ShardStore.openResident(data));
    resumeFrom(borrowed);
  }

  /** A replica may share the disk, and would refuse writes if a copy filled it. */
  static void requireDisk(Path folder, long copyBytes) throws IOException {
    long free = Files.getFileStore(folder).getUsableSpace();
    if (free / DISK_PER_COPY_BYTE < copyBytes) {
      throw new IOException(
          "building takes up to %,d MiB of disk, and %,d MiB are free"
              .formatted((copyBytes >> 20) * DISK_PER_COPY_BYTE, free >> 20));
    }
  }

  /** Takes it from the folder that an earlier process left. */
  void reopen(Bookmark bookmark) {
    ShardStore store = ShardStore.openResident(copy.folder.resolve(DATA));
    copy.open(store);
    if (store.appliedVersion() < bookmark.ownVersion() || !bookmark.leadsTo(snapshot())) {
      copy.end("the one on disk is of another history");
    }
    resumeFrom(bookmark.position());
  }

  /**
   * The files may hold some commits past their position. Applying those again ends in the same
   * state, so the copy is exact once it has applied all that there were when it got the files.
   */
  void resumeFrom(Position position) {
    if (!position.leadsTo(snapshot())) {
      copy.end("the ledger was rebuilt, or a store dropped or emptied");
    }
    lagging().forEach(store -> copy.reached(store, position));
  }

  private List<Integer> lagging() {
    return BitSet.valueOf(new long[] {copy.lagging()}).stream().boxed().toList();
  }

  /** Adds stores that it has no row of yet, as one segment. Those that do not answer are left. */
  void extract(List<Integer> stores) throws IOException {
    extract(stores, threads);
  }

  private void extract(List<Integer> stores, Executor asking) throws IOException {
    Path folder = Files.createDirectory(copy.folder.resolve("extracts-" + UUID.randomUUID()));
    try {
      long start = System.nanoTime();
      AtomicLong total = new AtomicLong(copy.bytes());
      List<Extracted> answered =
          stores.stream()
              .map(
                  store ->
                      CompletableFuture.supplyAsync(() -> insist(store, folder, total), asking))
              .toList()
              .stream()
              .flatMap(answer -> Fiber.await(answer).stream())
              .toList();
      List<Path> files = answered.stream().flatMap(store -> store.files.stream()).toList();
      long extractBytes = bytesOf(files);
      copy.checkOpen();
      LOG.info(
          "Extracts of {} MiB came in {} ms",
          extractBytes >> 20,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
      // A merge's tables and pages take about as much memory as its inputs.
      if (extractBytes > SMALL_MERGE_BYTES) {
        room.makeFor(copy, extractBytes);
      }
      List<Path> merged =
          files.size() <= 1
              ? files
              : new Extract(_ -> true, _ -> true, copy::checkOpen)
                  .combine(files, folder).stream().toList();
      if (copy.bytes() == 0) {
        room.sizes().merged(extractBytes, bytesOf(merged));
      }
      if (copy.bytes() + bytesOf(merged) > room.limitBytes()) {
        endAsTooLarge();
      }
      add(merged);
      answered.forEach(each -> copy.reached(each.store, each.position));
    } finally {
      Folders.delete(folder);
    }
  }

  private void endAsTooLarge() {
    room.ranOutFor(copy.scope);
    copy.end("it does not fit");
  }

  private Optional<Extracted> insist(int store, Path folder, AtomicLong total) {
    for (int attempt = 0; attempt < EXTRACT_ATTEMPTS && !copy.hasEnded(); attempt++) {
      AtomicLong own = new AtomicLong();
      try {
        Fiber.sleepNanos(attempt * RETRY_NANOS);
        Catalog catalog = snapshot();
        return Optional.of(
            new Extracted(
                store,
                Position.of(catalog),
                Fiber.await(extract(catalog, store, folder, own, total))));
      } catch (HindsightException failure) {
        LOG.debug("Store {} gave no extract: {}", store, failure.getMessage());
        total.addAndGet(-own.get());
      }
    }
    if (room.isServedByAnother(copy, store)) {
      copy.end("a store that the copy in service holds does not answer");
    }
    return Optional.empty();
  }

  private CompletableFuture<List<Path>> extract(
      Catalog catalog, int store, Path folder, AtomicLong own, AtomicLong total) {
    List<Shard> shards =
        catalog.layout().shardsOf(store).stream()
            .filter(shard -> catalog.lastCommit(shard.id()) > 0)
            .toList();
    AtomicLong offers = new AtomicLong();
    LongConsumer checkSize =
        bytes -> {
          room.sizes()
              .measured(
                  catalog,
                  copy.scope,
                  store,
                  own.addAndGet(bytes) * shards.size() / offers.incrementAndGet());
          if (!room.sizes().mayFit(total.addAndGet(bytes), room.limitBytes())) {
            endAsTooLarge();
          }
        };
    CompletableFuture<List<Path>> all = CompletableFuture.completedFuture(List.of());
    for (Shard shard : shards) {
      all =
          all.thenCombine(
              BlockingWork.call(threads, () -> extractWhenFree(catalog, shard, folder, checkSize)),
              (some, more) -> Stream.concat(some.stream(), more.stream()).toList());
    }
    return all;
  }

  /** A later version does as well as the store's position, since commits can be applied twice. */
  private List<Path> extractWhenFree(
      Catalog least, Shard shard, Path folder, LongConsumer checkSize) throws IOException {
    Catalog catalog = least;
    for (long pauseNanos = RETRY_NANOS; ; pauseNanos = Math.min(2 * pauseNanos, 16 * RETRY_NANOS)) {
      try {
        return replicas.extract(catalog, shard, copy.scope, folder, checkSize, copy::checkOpen);
      } catch (HindsightException failure) {
        Fiber.sleepNanos(ThreadLocalRandom.current().nextLong(pauseNanos));
        catalog = snapshot();
        if (failure.code() != ErrorCode.OVERLOADED
            || catalog.layout().shard(shard.id()).retired()) {
          throw failure;
        }
      }
    }
  }

  /** Minutes of work are not given up because the ledger is away for a while. */
  private Catalog snapshot() {
    while (true) {
      copy.checkOpen();
      try {
        return Fiber.await(ledger.snapshot());
      } catch (HindsightException _) {
        Fiber.sleepNanos(RETRY_NANOS);
      }
    }
  }

  private void add(List<Path> files) throws IOException {
    ShardChange change = ShardChange.NONE.withSegments(List.of(), files);
    copy.checkOpen();
    room.makeFor(copy, bytesOf(files));
    requireNonNull(copy.store()).prepare(change);
    copy.applyLate(change);
  }

  /** Whether there is room for a load's files, even if the copy holds all of their rows. */
  boolean mayFollow(List<ShardBatch> batches) {
    return copy.bytes() + LoadFiles.bytes(batches) <= room.limitBytes();
  }

  /** Whether adding a load that has already committed beats building the copy anew. */
  boolean isWorthFetching(List<ShardBatch> batches) {
    if (!mayFollow(batches)) {
      room.ranOutFor(copy.scope);
      return false;
    }
    return LoadFiles.bytes(batches) <= Math.max(ALWAYS_FETCHED_BYTES, copy.bytes() / 4);
  }

  static long bytesOf(List<Path> files) throws IOException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Files.size(file);
    }
    return bytes;
  }
}
