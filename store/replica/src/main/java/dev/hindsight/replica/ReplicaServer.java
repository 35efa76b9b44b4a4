package dev.hindsight.replica;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.keeper.Replicas;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.replica.folder.PullResponse;
import dev.hindsight.replica.folder.RangeView;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.replica.history.ChangeFiles;
import dev.hindsight.replica.history.ChangeLog;
import dev.hindsight.replica.history.HistoryListing;
import dev.hindsight.replica.history.RollbackCheckpoints;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Hosts whichever shards the ledger's layout gives this node, as a voter or a follower, and runs
 * the node's {@link Keeper}.
 */
public final class ReplicaServer implements HeldSegments, Replicas, AutoCloseable {

  static final String KEEPER_FOLDER = "keeper";
  private static final Executor ASIDE =
      task -> Thread.ofPlatform().daemon().name("replica-reader").start(task);
  private static final byte[] NOTHING = {};
  private static final CompletableFuture<byte[]> NO_REPLY =
      CompletableFuture.completedFuture(NOTHING);

  private final String self;
  private final Hosting hosting;
  private final ShardSweeper sweeper;
  private final DiskWatch watch;

  private final ShardFolders folders;
  private final ScheduledExecutorService keeperDisk =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("keeper").factory());
  private final Keeper keeper;

  private ReplicaServer(Path folder, Network network, LedgerClient ledger, List<String> members) {
    self = network.self();
    folders = new ShardFolders(folder);
    keeper =
        new Keeper(
            folder.resolve(KEEPER_FOLDER),
            network,
            members,
            this,
            keeperDisk,
            new SecureRandom(),
            Keeper.USUAL_LOG_BYTES);
    ReplicaContext world = new ReplicaContext(network, ledger, LoopClock.CALLERS, keeper::metadata);
    hosting = new Hosting(world, folders, keeper);
    sweeper = new ShardSweeper(world, folders, hosting);
    watch = new DiskWatch(folder);
  }

  /**
   * Returns at once, and starts serving in the background.
   *
   * @param folder gets the folder {@code keeper}, and a folder {@code shard-N} for each shard
   * @param members the ledger's
   */
  public static ReplicaServer start(
      Path folder, Network network, LedgerClient ledger, List<String> members) {
    ReplicaServer server = new ReplicaServer(folder, network, ledger, members);
    network.serve(Service.REPLICA, server::handle);
    network.serve(Service.KEEPER, server.keeper);
    server.sweeper.start();
    server.hosting.start(server.sweeper::wake);
    server.keeperDisk.scheduleWithFixedDelay(
        server.keeper::scrub, Keeper.SCRUB_MILLIS, Keeper.SCRUB_MILLIS, TimeUnit.MILLISECONDS);
    return server;
  }

  /** Whether the node knows its shards, and all of them acknowledge writes and answer queries. */
  public boolean ready() {
    return awaited().isEmpty();
  }

  /** What the node waits for, to follow "waiting for". Empty once it is ready. */
  public String awaited() {
    return diskTakesWrites() ? hosting.awaited() : "a disk that takes writes";
  }

  @Override
  public CompletableFuture<int[]> deliver(Delivery delivery) {
    return Recipients.deliver(delivery, this::replicaOf, LoopClock.CALLERS);
  }

  @Override
  public boolean areRead() {
    for (int shard : hosting.ids()) {
      Replica replica = replicaOf(shard);
      if (replica != null && replica.isOftenRead()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public int[] serving() {
    int[] here = hosting.ids();
    int[] serving = new int[here.length];
    int count = 0;
    for (int shard : here) {
      Replica replica = replicaOf(shard);
      if (replica != null && replica.takesWrites()) {
        serving[count++] = shard;
      }
    }
    return Arrays.copyOf(serving, count);
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> applied() {
    return Blocking.call(
        ASIDE,
        () -> {
          Map<Integer, Long> applied = new TreeMap<>();
          folders
              .versionNotedByEarlierRelease()
              .ifPresent(version -> applied.put(StatusReport.NO_SHARD, version));
          for (int shard : folders.ids()) {
            HostedShard.Life life = findLife(shard);
            if (!folders.isForeign(shard, keeper.firstEra())) {
              applied.put(shard, life == null ? folders.lastCommit(shard) : life.disk().applied());
            }
          }
          return applied;
        });
  }

  @Override
  public CompletableFuture<Map<Integer, String>> stores() {
    return Blocking.call(
        ASIDE,
        () -> {
          Map<Integer, String> stores = new TreeMap<>();
          for (int shard : folders.ids()) {
            Provenance.addStore(folders.of(shard).provenance(), stores);
          }
          return stores;
        });
  }

  @Override
  public CompletableFuture<?> disown(long firstEra) {
    return Blocking.call(
        ASIDE,
        () -> {
          for (int shard : folders.ids()) {
            folders.label(shard, firstEra);
            Replica replica = replicaOf(shard);
            if (replica != null && !folders.isForeign(shard, firstEra)) {
              replica.stop(new HindsightException(ErrorCode.NOT_READY, "it is of another cluster"));
            }
          }
          return true;
        });
  }

  /** False while the disk is full, failing or frozen. */
  @Override
  public boolean diskTakesWrites() {
    return watch.takesWrites();
  }

  /** Of the shards that are open, also those that have been split. It blocks. */
  public List<ShardSize> sizes() {
    List<ShardSize> sizes = new ArrayList<>();
    for (int shard : hosting.ids()) {
      HostedShard.Life life = findLife(shard);
      if (life != null) {
        sizes.add(
            new ShardSize(
                shard, life.disk().bytes(), life.replica().isServing(), life.disk().isInRange()));
      }
    }
    return sizes;
  }

  public List<ShardStatus> status() {
    return hosting.all().filter(shard -> !shard.isRetired()).map(HostedShard::status).toList();
  }

  @Override
  public CompletableFuture<StoredView> open(
      int shard, long history, long version, long lastCommit) {
    try {
      if (hosting.hasLetGo(shard)) {
        throw new HindsightException(ErrorCode.VERSION_GONE, "version " + version + " is gone");
      }
      Shard half = hosting.find(shard);
      HostedShard.Life parent = half == null ? null : standIn(half, lastCommit);
      if (half != null && parent != null) {
        parent.replica().require(history);
        return view(parent, version).thenApply(whole -> new RangeView(whole, half));
      }
      HostedShard.Life life = lifeOf(shard);
      life.replica().require(history);
      life.replica().noteRead();
      long applied = life.disk().applied();
      if (applied > lastCommit && applied <= version) {
        throw new HindsightException(
            ErrorCode.NOT_READY,
            "shard id %d on %s has commit %d, which is not in the ledger's history"
                .formatted(shard, self, applied));
      }
      if (life.replica().hasApplied(lastCommit)) {
        return view(life, version);
      }
      if (life.disk().awaitsLoad()) {
        // A majority prepared it before it committed, so another replica can answer now.
        throw new HindsightException(
            ErrorCode.NOT_READY,
            "shard id " + shard + " on " + self + " is still taking in a load");
      }
      return life.replica().awaitApplied(lastCommit).thenCompose(_ -> view(life, version));
    } catch (HindsightException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /**
   * The parent of a half that does not serve yet, if it has just the commits that a read wants. So
   * no query waits for the halves of a split to open.
   */
  private HostedShard.@Nullable Life standIn(Shard half, long lastCommit) {
    if (half.parent() == Shard.NO_PARENT || half.bornVersion() != lastCommit || half.isDropped()) {
      return null;
    }
    Replica own = replicaOf(half.id());
    HostedShard.Life parent = own != null && own.isServing() ? null : findLife(half.parent());
    return parent != null
            && parent.replica().hasApplied(lastCommit)
            && parent.disk().applied() == lastCommit
        ? parent
        : null;
  }

  @Override
  public Path loadFile(int shard, SegmentFile file) {
    return lifeOf(shard).disk().loadFile(file);
  }

  private static CompletableFuture<StoredView> view(HostedShard.Life life, long version) {
    try {
      return life.disk().open(version);
    } catch (HindsightException failure) {
      throw failure.code() == ErrorCode.VERSION_GONE
          ? failure
          : new HindsightException(ErrorCode.NOT_READY, failure.getMessage(), failure);
    }
  }

  private HostedShard.@Nullable Life findLife(int shard) {
    HostedShard hosted = hosting.get(shard);
    return hosted == null ? null : hosted.life();
  }

  private @Nullable Replica replicaOf(int shard) {
    HostedShard.Life life = findLife(shard);
    return life == null ? null : life.replica();
  }

  private HostedShard.Life lifeOf(int shard) {
    HostedShard.Life life = findLife(shard);
    if (life == null) {
      HostedShard hosted = hosting.get(shard);
      if (hosted == null) {
        hosting.doubtLayout();
      }
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "shard id %d is not open on %s%s"
              .formatted(shard, self, hosted == null ? "" : " (" + hosted.status().state() + ")"));
    }
    return life;
  }

  private CompletableFuture<byte[]> handle(byte[] message) {
    Decoder in = new Decoder(message);
    int shard = in.natural();
    ReplicaRequest request = ReplicaRequest.decode(in);
    return switch (request) {
      case ReplicaRequest.KeepVersions(List<Long> versions) -> {
        sweeper.keep(versions);
        yield NO_REPLY;
      }
      case ReplicaRequest.ListRemains(String store) ->
          keeper
              .open()
              .thenCompose(
                  metadata ->
                      Blocking.call(
                          ASIDE,
                          () -> {
                            setForeignFoldersAside();
                            return RecoverableFiles.find(self, folders, store, metadata).encode();
                          }));
      case ReplicaRequest.ReadRemains read ->
          Blocking.call(ASIDE, () -> RecoverableFiles.read(folders, read));
      case ReplicaRequest.SetAside setAside ->
          Blocking.run(
                  ASIDE, () -> hosting.whileStopped(shard, () -> folders.setAside(shard, setAside)))
              .thenApply(_ -> NOTHING);
      case ReplicaRequest.ListHistory(long history, long through) ->
          afterSealing(
              shard, through, () -> HistoryListing.of(lentFolder(shard), history).encode());
      case ReplicaRequest.ReadStateFile read ->
          Blocking.call(ASIDE, () -> RollbackCheckpoints.read(lentFolder(shard).path(), read));
      case ReplicaRequest.HandOver _ ->
          Blocking.call(ASIDE, () -> new Encoder(8).bool(sweeper.handOver()).toBytes());
      case ReplicaRequest.ReadChangeFile read ->
          Blocking.call(ASIDE, () -> ChangeFiles.read(changesOf(shard, read.history()), read));
      case ReplicaRequest.Count count ->
          open(shard, count.history(), count.version(), count.lastCommit())
              .thenCompose(
                  view -> Blocking.call(ASIDE, () -> PredicateCounts.of(view, count.predicates())));
      case ReplicaRequest.Probe _ -> {
        HostedShard.Life life = lifeOf(shard);
        Replica replica = life.replica();
        yield replica
            .probe()
            .thenApply(
                applied ->
                    new Encoder(32)
                        .number(applied)
                        .bool(diskTakesWrites())
                        .number(replica.history())
                        .bool(life.disk().past().backfill.awaitsLender())
                        .toBytes());
      }
      case ReplicaRequest.LoadState load when load.running() -> {
        sweeper.keepForLoad(shard);
        yield handle(lifeOf(shard), request);
      }
      default -> handle(lifeOf(shard), request);
    };
  }

  /** A fenced store's folders are not opened, so nothing else would. */
  private void setForeignFoldersAside() throws IOException {
    for (int shard : folders.ids()) {
      if (findLife(shard) == null) {
        folders.setAsideIfForeign(shard, keeper.ledgersFirstEra());
      }
    }
  }

  private CompletableFuture<byte[]> afterSealing(int shard, long through, Callable<byte[]> lister) {
    HostedShard.Life life = findLife(shard);
    CompletableFuture<?> sealed = life == null ? NO_REPLY : life.disk().past().sealChanges(through);
    return sealed.thenCompose(_ -> Blocking.call(ASIDE, lister));
  }

  private Path changesOf(int shard, long history) {
    return ChangeLog.folderIn(lentFolder(shard).path(), history);
  }

  private ShardFolder lentFolder(int shard) {
    long label = findLife(shard) == null ? folders.of(shard).firstEra() : FirstEra.UNKNOWN;
    if (label != FirstEra.UNKNOWN && label != keeper.ledgersFirstEra()) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "the folder of shard id " + shard + " on " + self + " may be of another cluster");
    }
    return folders.of(shard);
  }

  private static CompletableFuture<byte[]> handle(HostedShard.Life life, ReplicaRequest request) {
    LocalShard disk = life.disk();
    return switch (request) {
      case ReplicaRequest.Upload upload -> disk.receive(upload).thenApply(_ -> NOTHING);
      case ReplicaRequest.LoadState load -> {
        disk.keep(load);
        yield NO_REPLY;
      }
      case ReplicaRequest.ListUploads _ -> disk.uploads();
      case ReplicaRequest.ReadSegment read -> disk.read(read);
      case ReplicaRequest.Borrow borrow -> {
        life.replica().requireLendable(borrow);
        yield life.replica()
            .awaitApplied(borrow.leastVersion())
            .handle((_, _) -> borrow)
            .thenCompose(disk::lend)
            .thenApply(
                offer -> {
                  life.replica().requireLendable(borrow);
                  return offer;
                });
      }
      case ReplicaRequest.ReadCheckpoint read -> disk.read(read);
      case ReplicaRequest.ReadKept read -> {
        life.replica().require(read.history());
        yield life.replica().awaitApplied(read.lastCommit()).thenCompose(_ -> disk.read(read));
      }
      case ReplicaRequest.ListMarks(long history) -> {
        life.replica().require(history);
        yield disk.past().survey.answer();
      }
      case ReplicaRequest.OfferHistory offer -> {
        life.replica().require(offer.history());
        yield life.replica()
            .probe()
            .thenCompose(_ -> disk.past().take(offer))
            .thenApply(taken -> new Encoder(8).bool(taken).toBytes());
      }
      case ReplicaRequest.NoteBackup note -> {
        life.replica().require(note.history());
        yield disk.past().note(note).thenApply(_ -> NOTHING);
      }
      case ReplicaRequest.ReadChanges read -> {
        life.replica().require(read.history());
        yield life.replica()
            .awaitApplied(read.lastCommit())
            .thenCompose(_ -> disk.past().read(read));
      }
      case ReplicaRequest.ReadChangedQuads read -> {
        life.replica().require(read.history());
        yield life.replica().awaitApplied(read.version()).thenCompose(_ -> disk.past().read(read));
      }
      default -> handle(life.replica(), request);
    };
  }

  /** The requests that move no files. */
  static CompletableFuture<byte[]> handle(Replica replica, ReplicaRequest request) {
    switch (request) {
      case ReplicaRequest.Stage stage -> {
        return replica.stage(stage).thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Confirm confirm -> {
        return replica.confirm(confirm).thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Probe _ -> {
        return replica.probe().thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Pull pull -> {
        return replica.pull(pull).thenApply(PullResponse::encode);
      }
      case ReplicaRequest.Discard discard -> replica.discard(discard);
      default -> throw new IllegalArgumentException("a request for files: " + request);
    }
    return NO_REPLY;
  }

  private static byte[] encode(long number) {
    return new Encoder(16).number(number).toBytes();
  }

  /** Stops every shard, and waits until its folder is closed. */
  @Override
  public synchronized void close() {
    watch.close();
    sweeper.close();
    hosting.close();
    if (!keeperDisk.isShutdown()) {
      keeper.close();
      keeperDisk.close();
    }
  }
}
