package dev.hindsight.copy;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A gateway as a parent in the {@link GatewayTree}. It passes the notice of a bulk load on to its
 * children, and lends them the load's files, which it fetches whole when the first one asks. A
 * child that it fails turns to the next ancestor, and at last to the replicas.
 */
final class LoadRelay implements Network.Handler, AutoCloseable {
  /** Children ask within moments of each other. One that is later has the files fetched again. */
  private static final long KEPT_MILLIS = 60_000;

  /** Each child that is waiting then hears of a failure, and none has it repeated. */
  private static final long FAILURE_KEPT_MILLIS = 2 * LoadNotices.POLL_MILLIS;

  /** A load's files may take one of so many parts of the disk's free room. */
  private static final int FREE_PER_FETCHED_BYTE = 4;

  private final Network network;
  private final LedgerClient ledger;
  private final LoadNotices notices;
  private final List<String> ancestors;
  private final Path folder;
  private final ExecutorService threads = BlockingWork.threads("relay-load");
  private final SegmentLoans loans = new SegmentLoans();
  private final Map<LoadFiles, CompletableFuture<Path>> fetched = new ConcurrentHashMap<>();
  private final LongAdder lent = new LongAdder();
  private volatile boolean closed;

  /**
   * @param folder where it makes folders of its own, which a restart must delete
   */
  LoadRelay(
      Network network,
      LedgerClient ledger,
      LoadNotices notices,
      List<String> ancestors,
      Path folder) {
    this.network = network;
    this.ledger = ledger;
    this.notices = notices;
    this.ancestors = ancestors;
    this.folder = folder;
  }

  /** How often it has lent a shard's files. */
  long loans() {
    return lent.sum();
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    int tag = in.natural();
    return switch (tag) {
      case LoadNotices.PASS_ON -> notices.passOn(request);
      case LoadFiles.LEND -> lend(LoadFiles.decode(in));
      default -> BlockingWork.call(threads, () -> loans.answer(tag, in));
    };
  }

  /** An empty reply says that the files are still on their way. */
  private CompletableFuture<byte[]> lend(LoadFiles files) {
    CompletableFuture<Path> own = fetched.computeIfAbsent(files, this::fetch);
    return own.thenApply(_ -> true)
        .completeOnTimeout(false, LoadNotices.POLL_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(
            isHere ->
                BlockingWork.call(
                    threads, () -> isHere ? offer(files, own.resultNow()) : new byte[0]));
  }

  private byte[] offer(LoadFiles files, Path own) throws IOException {
    loans.requireRoom();
    byte[] offer = loans.lend(files.open(file -> pathOf(file, own)));
    lent.increment();
    return offer;
  }

  private static Path pathOf(SegmentFile file, Path own) {
    return own.resolve(file.load() + "-" + file.number());
  }

  private CompletableFuture<Path> fetch(LoadFiles files) {
    Path own = folder.resolve(UUID.randomUUID().toString());
    CompletableFuture<Path> done = BlockingWork.call(threads, () -> download(files, own));
    // A loan that is open keeps its files, though they have no name any more.
    var _ =
        done.whenComplete(
            (_, failure) ->
                CompletableFuture.delayedExecutor(
                        failure == null ? KEPT_MILLIS : FAILURE_KEPT_MILLIS, TimeUnit.MILLISECONDS)
                    .execute(
                        () -> {
                          fetched.remove(files);
                          Folders.deleteOrWarn(own);
                        }));
    return done;
  }

  private Path download(LoadFiles files, Path own) throws IOException {
    long bytes = files.all().stream().mapToLong(SegmentFile::length).sum();
    if (bytes > Files.getFileStore(Folders.create(own)).getUsableSpace() / FREE_PER_FETCHED_BYTE) {
      throw new HindsightException(ErrorCode.NOT_READY, "its disk has no room for a load's files");
    }
    // The load's shards may be newer than all that this gateway has heard of.
    Layout layout = Fiber.await(ledger.snapshot()).layout();
    try (BorrowedSegments segments = new BorrowedSegments(network, 1, 0, this::checkOpen)) {
      segments.download(ancestors, layout, files, file -> pathOf(file, own));
    }
    return own;
  }

  private void checkOpen() {
    if (closed) {
      throw new HindsightException(ErrorCode.CANCELLED, "the gateway is stopping");
    }
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
    loans.close();
  }
}
