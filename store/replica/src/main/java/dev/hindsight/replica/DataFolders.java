package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.BorrowedFiles;
import dev.hindsight.replica.folder.FolderLayout;
import dev.hindsight.replica.folder.Lenders;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.RangeView;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.history.RetainedHistory;
import dev.hindsight.replica.history.RollbackCheckpoints;
import dev.hindsight.replica.history.ShardOffer;
import dev.hindsight.storage.DiskReserve;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's stored data, in the highest-numbered folder {@code data-N}. A copy from a peer is made
 * in {@code incoming} and takes the next number by one rename. Damaged data is left where it is,
 * under a lower number, until the replica has caught up without it. Methods may block.
 *
 * <p>A shard that was split off starts with all of its parent's files. The empty file {@code
 * in-range} says that they have been rewritten since; losing it only costs another rewrite.
 */
final class DataFolders implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolders.class);
  private static final long NARROW_RETRY_MILLIS = 60_000;
  private static final String INCOMING = "incoming";
  private static final String IN_RANGE = "in-range";
  private static final String FILLING = "filling";

  /** An open folder. */
  private static final class Data {
    final long number;
    final ShardStore store;
    volatile long narrowAtMillis = Long.MIN_VALUE;
    volatile boolean wasPutOff;

    /** Views below this version may show subjects of other shards. */
    volatile long inRangeFrom;

    Data(long number, ShardStore store, boolean inRange) {
      this.number = number;
      this.store = store;
      inRangeFrom = inRange ? 0 : Long.MAX_VALUE;
    }

    boolean isInRange() {
      return inRangeFrom != Long.MAX_VALUE;
    }
  }

  private final Path folder;
  private final Shard shard;
  private final Consumer<HindsightException> onFailure;
  private final Runnable beforeFlush;
  private volatile Data current;
  private boolean hasLeftovers = true;
  private volatile boolean filling;

  DataFolders(
      Path folder, Shard shard, Consumer<HindsightException> onFailure, Runnable beforeFlush)
      throws IOException {
    this.beforeFlush = beforeFlush;
    this.folder = Folders.create(folder);
    this.shard = shard;
    this.onFailure = onFailure;
    Folders.delete(folder.resolve(INCOMING));
    filling = Files.exists(folder.resolve(FILLING));
    long newest = FolderLayout.newestNumberIn(folder);
    if (!Files.exists(pathOf(newest))) {
      beginFilling();
    }
    current = openUnlessDamaged(newest);
  }

  private void beginFilling() throws IOException {
    filling = true;
    DurableFiles.write(folder.resolve(FILLING), new byte[0]);
  }

  /**
   * Whether the data began empty here and has not caught up since, so that it may lack commits
   * which this node once confirmed. The empty file {@code filling} says so. It does not block.
   */
  boolean isFilling() {
    return filling;
  }

  void endFilling() throws IOException {
    DurableFiles.delete(folder.resolve(FILLING));
    filling = false;
  }

  private Data openUnlessDamaged(long number) throws IOException {
    try {
      return open(number);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.CORRUPT) {
        throw failure;
      }
      LOG.warn("shard id {} will be repaired from its peers: {}", shard.id(), failure.getMessage());
      beginFilling();
      return open(number + 1);
    }
  }

  private Data open(long number) throws IOException {
    Path path = Folders.create(pathOf(number));
    boolean inRange = shard.parent() == Shard.NO_PARENT || Files.exists(path.resolve(IN_RANGE));
    SharedDisk disk = new SharedDisk(folder);
    ShardStore store =
        inRange
            ? ShardStore.open(path, disk::stores)
            : ShardStore.openToRewrite(path, disk::stores);
    store.failure().thenAccept(onFailure);
    store.beforeFlush(beforeFlush);
    return new Data(number, store, inRange);
  }

  private Path pathOf(long number) {
    return FolderLayout.dataIn(folder, number);
  }

  /** It does not block. */
  ShardStore store() {
    return current.store;
  }

  /** False from a split until the other half's subjects have been dropped. It does not block. */
  boolean isInRange() {
    return current.isInRange();
  }

  /** See {@link ShardStore#view}. */
  StoredView view(long version) {
    return requireNonNull(view(version, ShardStore::view));
  }

  /** Null if it would block. */
  @Nullable StoredView viewAtHand(long version) {
    return view(version, ShardStore::viewAtHand);
  }

  private @Nullable StoredView view(
      long version, BiFunction<ShardStore, Long, @Nullable StoredView> opener) {
    Data data = current;
    boolean inRange = version >= data.inRangeFrom;
    StoredView view = opener.apply(data.store, version);
    return inRange || view == null ? view : new RangeView(view, shard);
  }

  ShardOffer lend(Loans loans, long leastVersion, RollbackCheckpoints kept) throws IOException {
    Data data = current;
    boolean inRange = data.isInRange();
    return ShardOffer.lend(loans, loans.pin(data.store, leastVersion), inRange, kept);
  }

  /** See {@link ShardDisk#copy}. */
  void copy(
      PeerFiles peers,
      String node,
      int source,
      ReplicaRequest.Borrow request,
      RetainedHistory history)
      throws IOException {
    ShardOffer whole = ShardOffer.decode(peers.ask(node, source, request));
    Loans.Offer offer = whole.loan();
    LOG.info(
        "shard id {} copies shard id {} at version {} from {}",
        shard.id(),
        source,
        offer.version(),
        node);
    Path incoming = folder.resolve(INCOMING);
    try {
      Files.createDirectory(incoming);
      BorrowedFiles files = new BorrowedFiles(peers, node, source, offer);
      for (int file = 0; file < whole.dataFiles(); file++) {
        Path target = incoming.resolve(offer.files().get(file).name());
        files.fetch(target, file);
        files.found(file, target);
      }
      ShardStore.install(incoming, offer.manifest());
      if (source == shard.id() && shard.parent() != Shard.NO_PARENT && offer.inRange()) {
        Files.createFile(incoming.resolve(IN_RANGE));
      }
      // These share most of their files with the data.
      for (RollbackCheckpoints.Lent state : whole.kept()) {
        history.kept.adoptWithData(state, files);
      }
      // Before the data counts, so that no crash loses the note. And after, since a pass of the
      // backfill that runs meanwhile wants only the history of the old data.
      Lenders.Source lender = new Lenders.Source(node, source);
      history.backfill.borrow(lender);
      adopt(incoming);
      history.backfill.borrow(lender);
    } finally {
      Folders.delete(incoming);
    }
  }

  private synchronized void adopt(Path incoming) throws IOException {
    Data replaced = current;
    try {
      DurableFiles.move(incoming, pathOf(replaced.number + 1));
      current = open(replaced.number + 1);
      hasLeftovers = true;
      replaced.store.close();
    } catch (IOException | RuntimeException failure) {
      // The folder that a restart would use is no longer the open one.
      onFailure.accept(HindsightException.of(failure));
      throw failure;
    }
  }

  /** For a replica that has caught up: deletes replaced data. */
  synchronized void tidy() throws IOException {
    Data data = current;
    if (hasLeftovers) {
      for (long old :
          FolderLayout.numbersIn(folder).filter(other -> other < data.number).toList()) {
        Folders.delete(pathOf(old));
      }
      hasLeftovers = false;
    }
  }

  /** Whether it is a half whose first rewrite has neither ended nor failed. It does not block. */
  boolean awaitsFirstRewrite() {
    Data data = current;
    return !data.isInRange() && !data.wasPutOff;
  }

  /**
   * For a replica that has caught up: starts any rewrite that is due.
   *
   * @param second whether the other half goes first, if the disk has no room for both
   */
  synchronized void rewriteIfDue(boolean second) {
    Data data = current;
    if (second && DiskReserve.spareBytes(folder.toFile()) < data.store.diskBytes()) {
      return;
    }
    if (!data.isInRange() && LoopClock.CALLERS.nowMillis() >= data.narrowAtMillis) {
      data.narrowAtMillis = Long.MAX_VALUE;
      Thread.ofPlatform().daemon().name("narrow-" + shard.id()).start(() -> narrow(data));
    }
  }

  /** Commits go on meanwhile: they hold only this shard's subjects. Closing the store ends it. */
  private void narrow(Data data) {
    try {
      data.store.keepSubjects(shard.fromKey(), shard.toKey());
      data.inRangeFrom = data.store.appliedVersion();
      Files.createFile(pathOf(data.number).resolve(IN_RANGE));
    } catch (IOException | HindsightException failure) {
      LOG.info("shard id {} will be rewritten later: {}", shard.id(), failure.getMessage());
      data.wasPutOff = true;
      data.narrowAtMillis = LoopClock.CALLERS.nowMillis() + NARROW_RETRY_MILLIS;
    }
  }

  @Override
  public void close() {
    store().close();
  }
}
