package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica node's answers to the ledger. Its methods are for any thread. */
public final class Keeper implements Network.Handler {
  /** A shorter log is not worth a new image. */
  public static final long USUAL_LOG_BYTES = 32 << 20;

  /** How often to call {@link #scrub}. */
  public static final long SCRUB_MILLIS = 500;

  /** So a log of the usual size is read back in about ten seconds. */
  private static final int SCRUB_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final long NAMING_MILLIS = 1_000;

  /** After a failure to get a new image, so many entries pass before the next try. */
  private static final int ENTRIES_PER_TRY = 256;

  private interface Work<T> {
    T on(KeeperLog keeperLog) throws IOException;
  }

  private final Path folder;
  private final Network network;
  private final List<String> members;
  private final Replicas replicas;
  private final Executor disk;
  private final RandomGenerator random;
  private final long logBytes;

  // These belong to the disk's thread.
  private @Nullable KeeperLog open;
  private CompletableFuture<?> copying = CompletableFuture.completedFuture(null);
  private long life;
  private long restsUntilIndex;
  private long newestWord;

  private volatile boolean closed;

  /** Whether a majority of members have named an era since the journal was opened. */
  private volatile boolean unmuted;

  private volatile @Nullable KeeperMetadata metadata;
  private volatile long firstEra = FirstEra.UNKNOWN;
  private volatile long ledgersFirstEra = FirstEra.UNKNOWN;

  /**
   * It opens its folder when it is first asked.
   *
   * @param disk runs one task at a time, which may block
   * @param logBytes see {@link #USUAL_LOG_BYTES}
   */
  public Keeper(
      Path folder,
      Network network,
      List<String> members,
      Replicas replicas,
      Executor disk,
      RandomGenerator random,
      long logBytes) {
    this.folder = folder;
    this.network = network;
    this.members = members;
    this.replicas = replicas;
    this.disk = disk;
    this.random = random;
    this.logBytes = logBytes;
  }

  /**
   * Null until its folder is open. The node's replicas serve only the history that these name, and
   * leave the files of a fenced store untouched.
   */
  public @Nullable KeeperMetadata metadata() {
    return metadata;
  }

  /** The {@link FirstEra} of its own files. It is unknown until they are open. */
  public long firstEra() {
    return firstEra;
  }

  /** The {@link FirstEra} of the ledger, once that has told this process. */
  public long ledgersFirstEra() {
    return ledgersFirstEra;
  }

  /** Reads back some of its files. After damage it counts as empty, and the leader refills it. */
  public CompletableFuture<?> scrub() {
    return metadata == null
        ? CompletableFuture.completedFuture(false)
        : onDisk(
            keeperLog -> {
              keeperLog.scrub(SCRUB_BYTES);
              return true;
            });
  }

  /** Opens its folder now, if the ledger has yet to call. */
  public CompletableFuture<KeeperMetadata> open() {
    return onDisk(KeeperLog::metadata);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    return switch (kind) {
      case KEEP -> keep(AppendRequest.decode(in));
      case DELIVER -> replicas.deliver(Delivery.decode(in)).thenApply(Keeper::encode);
      case PASS_ON -> Fanout.decode(in).run(network).thenApply(Fanout::encodeAnswer);
      case PING -> {
        if (!replicas.diskTakesWrites()) {
          throw notReady("cannot write to its disk");
        }
        yield CompletableFuture.completedFuture(encode(replicas.serving()));
      }
      case PROMISE -> {
        KeeperMetadata known = metadata;
        yield (known == null ? open() : CompletableFuture.completedFuture(known))
            .thenApply(own -> new Encoder().number(own.promise()).toBytes());
      }
      case SURVEY -> survey(StatusRequest.decode(in));
      case READ_LOG -> {
        LogPage.Request page = LogPage.Request.decode(in);
        yield onDisk(keeperLog -> keeperLog.read(page).toBytes());
      }
      default -> throw Decoder.malformed("a keeper takes no request of kind " + kind);
    };
  }

  private static byte[] encode(int[] shards) {
    return new Encoder().ints(shards).toBytes();
  }

  private CompletableFuture<byte[]> survey(StatusRequest statusRequest) {
    Ancestry running = statusRequest.running();
    return (running == null
            ? CompletableFuture.completedFuture(true)
            : awaitNaming(statusRequest.era(), FirstEra.UNKNOWN))
        .thenCompose(_ -> replicas.applied())
        .thenCompose(
            applied ->
                onDisk(
                    keeperLog -> {
                      if (running == null || running.covers(keeperLog.metadata().ancestry())) {
                        keeperLog.promise(statusRequest.era());
                      }
                      return new StatusReport(
                          keeperLog.metadata(), keeperLog.outline(), applied, keeperLog.firstEra());
                    }))
        .thenCompose(
            report ->
                network.level() < Release.SECOND_LEVEL
                    ? CompletableFuture.completedFuture(report)
                    : replicas.stores().thenApply(report::withStores))
        .thenApply(StatusReport::toBytes);
  }

  /** Its disk may have lost a promise, so a deposed ledger's word for its own era is not enough. */
  private CompletableFuture<Boolean> awaitNaming(long era, long cluster) {
    if (trusts(cluster)) {
      return CompletableFuture.completedFuture(true);
    }
    return LogOwner.agree(
            network,
            members.stream().map(LogOwner::member),
            LedgerRequest.STATUS.begin(),
            NAMING_MILLIS,
            members.size() / 2 + 1,
            status -> MemberStatus.decode(status).era() == era)
        .thenCompose(
            named ->
                named
                    ? leaveOtherCluster(cluster)
                        .thenCompose(
                            _ ->
                                onDisk(
                                    keeperLog -> {
                                      keeperLog.promise(era);
                                      unmuted = true;
                                      return true;
                                    }))
                    : CompletableFuture.failedFuture(
                        notReady("finds no majority of members in that era")));
  }

  private boolean trusts(long cluster) {
    return unmuted && !FirstEra.differ(firstEra, cluster);
  }

  /** If its files are of another cluster than this one, it sets them aside and goes on empty. */
  private CompletableFuture<?> leaveOtherCluster(long cluster) {
    return onDisk(KeeperLog::firstEra)
        .thenCompose(
            own ->
                !FirstEra.differ(own, cluster)
                    ? CompletableFuture.completedFuture(true)
                    : replicas
                        .disown(own)
                        .thenCompose(
                            _ ->
                                onDisk(
                                    keeperLog -> {
                                      if (keeperLog.firstEra() == own) {
                                        try {
                                          keeperLog.setAllAside();
                                        } finally {
                                          forget();
                                        }
                                      }
                                      return true;
                                    })));
  }

  private CompletableFuture<byte[]> keep(AppendRequest keep) {
    if (trusts(keep.firstEra()) && keep.step() instanceof AppendRequest.Append) {
      return onDisk(keeperLog -> answer(keeperLog, keep));
    }
    CompletableFuture<?> prepared = awaitNaming(keep.era(), keep.firstEra());
    if (keep.step() instanceof AppendRequest.Refill) {
      prepared =
          prepared
              .thenCompose(
                  _ ->
                      onDisk(
                          keeperLog ->
                              obeys(keeperLog, keep)
                                  ? copy(keeperLog, keep, keep.leader(), keep.committed())
                                  : copying))
              .thenCompose(copied -> copied);
    }
    return prepared.thenCompose(_ -> onDisk(keeperLog -> answer(keeperLog, keep)));
  }

  private byte[] answer(KeeperLog keeperLog, AppendRequest keep) throws IOException {
    if (obeys(keeperLog, keep)) {
      obey(keeperLog, keep);
    }
    return new AppendResponse(
            life, keeperLog.metadata(), keeperLog.last(), replicas.serving(), replicas.areRead())
        .toBytes();
  }

  private boolean obeys(KeeperLog keeperLog, AppendRequest keep) {
    return trusts(keep.firstEra())
        && keep.era() >= keeperLog.metadata().promise()
        && keep.ancestry().covers(keeperLog.metadata().ancestry());
  }

  private void obey(KeeperLog keeperLog, AppendRequest keep) throws IOException {
    if (keep.firstEra() != FirstEra.UNKNOWN) {
      keeperLog.belongTo(keep.firstEra());
      firstEra = keep.firstEra();
      ledgersFirstEra = keep.firstEra();
    }
    KeeperMetadata promised = keeperLog.metadata().promising(keep.era());
    keeperLog.note(keeperLog.outline() == null ? promised.with(keep.ancestry()) : promised);
    if (keeperLog.metadata().ancestry().name() != keep.ancestry().name()) {
      return;
    }
    if (!keep.lifted().isEmpty()) {
      keeperLog.note(
          keeperLog
              .metadata()
              .fencing(
                  keeperLog.metadata().fences().stream()
                      .filter(fence -> !keep.lifted().contains(fence))));
    }
    if (keeperLog.outline() == null || isStale(keeperLog.last(), keep)) {
      return;
    }
    if (keep.step() instanceof AppendRequest.Retire) {
      keeperLog.retire();
      return;
    }
    if (keep.step() instanceof AppendRequest.Append(Position previous, List<Entry> entries)
        && !entries.isEmpty()
        && previous.equals(keeperLog.last())) {
      keeperLog.append(entries);
    }
    if (keeperLog.last().era() == keep.era()) {
      newestWord = keep.committed();
      boolean caughtUp =
          keep.life() == life && keep.fresh() > 0 && keeperLog.last().index() >= keep.fresh();
      KeeperMetadata told = keeperLog.metadata().keeping(keep.keeps());
      keeperLog.note(caughtUp ? told.with(LogState.CURRENT) : told);
      renewImage(keeperLog, keep);
    }
  }

  /** Whether it is from a deposed leader, or was long on its way. */
  private boolean isStale(Position last, AppendRequest keep) {
    return last.era() == keep.era() && keep.committed() < Math.max(newestWord, last.index());
  }

  /**
   * All keepers' logs grow alike, so each has its own limit, or all would copy an image at once. A
   * member takes no entry while it makes one, so the leader is asked only if it is alone.
   */
  private void renewImage(KeeperLog keeperLog, AppendRequest keep) throws IOException {
    long wanted = keeperLog.wantedImage(logBytes, 1 + 0.5 * life / Long.MAX_VALUE);
    if (wanted > 0 && keeperLog.last().index() >= restsUntilIndex) {
      restsUntilIndex = keeperLog.last().index() + ENTRIES_PER_TRY;
      List<String> sources =
          members.stream()
              .filter(one -> members.size() == 1 || !one.equals(keep.leader()))
              .toList();
      copy(keeperLog, keep, sources.get(random.nextInt(sources.size())), wanted);
    }
  }

  /**
   * Fetches a member's log and installs it, unless that is under way. Entries are taken meanwhile.
   */
  private CompletableFuture<?> copy(
      KeeperLog target, AppendRequest keep, String member, long leastIndex) throws IOException {
    if (copying.isDone()) {
      LogFolder incoming = target.receive();
      copying =
          LogPage.fetch(
                  network,
                  LogOwner.member(member),
                  new LogPage.Request(LogPage.COMMITTED, 0, leastIndex),
                  records ->
                      onDisk(
                          _ -> {
                            incoming.append(records);
                            return true;
                          }))
              .handle((_, failure) -> failure == null)
              .thenCompose(
                  whole ->
                      onDisk(
                          keeperLog -> {
                            LogOutline next = incoming.outline();
                            if (whole
                                && keeperLog == target
                                && next != null
                                && next.last().era() == keep.era()
                                && obeys(keeperLog, keep)) {
                              install(keeperLog, incoming, keep);
                            } else {
                              incoming.close();
                            }
                            return true;
                          }));
    }
    return copying;
  }

  /** After a failure it is not known which of the two logs counts, so the disk is read again. */
  private void install(KeeperLog keeperLog, LogFolder incoming, AppendRequest keep)
      throws IOException {
    try {
      newestWord = keeperLog.last().era() == keeperLog.metadata().promise() ? newestWord : 0;
      keeperLog.install(incoming, keep.keeps(), keep.serving());
    } catch (IOException | RuntimeException failure) {
      incoming.close();
      forget();
      throw failure;
    }
  }

  private <T> CompletableFuture<T> onDisk(Work<T> work) {
    if (closed) {
      return CompletableFuture.failedFuture(notReady("is stopping"));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return run(work);
          } catch (IOException failure) {
            throw notReady("cannot write the ledger's log: " + failure);
          }
        },
        disk);
  }

  private <T> T run(Work<T> work) throws IOException {
    if (closed) {
      throw notReady("is stopping");
    }
    if (open == null) {
      open = new KeeperLog(folder);
      life = random.nextLong();
      firstEra = open.firstEra();
    }
    KeeperLog keeperLog = open;
    try {
      return work.on(keeperLog);
    } catch (HindsightException failure) {
      if (failure.code() == ErrorCode.CORRUPT) {
        LOG.warn("The keeper starts again: {}", failure.getMessage());
        try {
          keeperLog.noteLoss();
        } finally {
          forget();
        }
      }
      throw failure;
    } finally {
      metadata = keeperLog.metadata();
    }
  }

  /** A repair is a start. */
  private void forget() throws IOException {
    unmuted = false;
    newestWord = 0;
    try (KeeperLog _ = open) {
      open = null;
    }
  }

  private HindsightException notReady(String why) {
    return new HindsightException(ErrorCode.NOT_READY, network.self() + " " + why);
  }

  /** Completes once nothing more is written. */
  public CompletableFuture<?> close() {
    return CompletableFuture.runAsync(
        () -> {
          closed = true;
          try {
            forget();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        disk);
  }
}
