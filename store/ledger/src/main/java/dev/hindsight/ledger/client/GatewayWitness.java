package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's part in cold starts and leases. It keeps its {@link GatewayReport} on disk, and
 * registers in the ledger's log so that it is asked for that. For any thread.
 *
 * <p>A disk that fails or stalls stops nothing. Until it works again, the report is only in memory.
 */
public final class GatewayWitness implements Network.Handler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayWitness.class);
  private static final SealedFile FORMAT = new SealedFile("hindsight-high-water", 1);

  /** How often it notes what other gateways have written. */
  private static final long STEP_MICROS = 200_000;

  private static final long STALL_MICROS = 1_000_000;

  private final Path file;
  private final Network network;
  private final Scheduler home;
  private final Executor disk;

  // These are guarded by this.
  private GatewayReport report;
  private CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(true);
  private boolean saveIsQueued;

  /** Whether this process's last save has succeeded. */
  private volatile boolean fileIsSound;

  /** The last history that a snapshot has waited for, or that the file named. */
  private volatile long notedHistory;

  private volatile boolean closed;
  private volatile long registeredEra;
  private volatile @Nullable LedgerClient followed;
  private CompletableFuture<?> registering = CompletableFuture.completedFuture(null);

  /**
   * @param disk runs one task at a time, which may block
   */
  public GatewayWitness(Path file, Network network, Scheduler home, Executor disk)
      throws IOException {
    this.file = file;
    this.network = network;
    this.home = home;
    this.disk = disk;
    report = FORMAT.readIfIntact(file).map(GatewayReport::decode).orElse(GatewayReport.NONE);
    notedHistory = report.mark().history();
  }

  /** Goes on until it is closed. */
  public void follow(LedgerClient ledger) {
    if (closed) {
      return;
    }
    followed = ledger;
    Catalog latest = latest();
    if (latest != null) {
      CompletableFuture<?> saved = raise(HighWaterMark.of(latest));
      long era = latest.timeline().era();
      if (registeredEra != era && registering.isDone()) {
        registering =
            saved
                .thenComposeAsync(_ -> ledger.submit(new Command.Register(network.self())), home)
                .thenAccept(outcome -> registeredEra = outcome instanceof Outcome.Done ? era : 0);
      }
    }
    home.afterMicros(STEP_MICROS, () -> follow(ledger));
  }

  /** The newest catalog that this gateway may have shown to a client, if marks are kept of it. */
  private @Nullable Catalog latest() {
    LedgerClient ledger = followed;
    Catalog latest = ledger == null ? null : ledger.latest();
    return latest != null && latest.level() >= Release.SECOND_LEVEL ? latest : null;
  }

  /**
   * A snapshot is used only once this has completed, so that no crash makes the gateway vouch for a
   * history which a forced start has replaced. It waits once for each such start, and never fails.
   */
  CompletableFuture<?> record(Catalog snapshot) {
    long history = snapshot.timeline().name();
    return history == notedHistory || snapshot.level() < Release.SECOND_LEVEL
        ? CompletableFuture.completedFuture(null)
        : raise(HighWaterMark.of(snapshot)).thenRun(() -> notedHistory = history);
  }

  /** A write is acknowledged only once this has completed. It never fails. */
  CompletableFuture<?> record(Outcome outcome, Catalog latest) {
    long version =
        switch (outcome) {
          case Outcome.Committed done -> done.version();
          case Outcome.Delivered done -> done.version();
          case Outcome.Duplicate first -> first.version();
          default -> 0;
        };
    return version == 0 || latest.level() < Release.SECOND_LEVEL
        ? CompletableFuture.completedFuture(null)
        : raise(HighWaterMark.of(latest).at(version));
  }

  /** The mark never falls, whatever ledger it meets, unless that is of another cluster. */
  private synchronized CompletableFuture<?> raise(HighWaterMark seen) {
    GatewayReport own =
        FirstEra.differ(report.mark().firstEra(), seen.firstEra()) ? GatewayReport.NONE : report;
    return save(new GatewayReport(Math.max(own.era(), seen.era()), own.mark().max(seen)));
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    // It must not vouch for a log that lacks what a query has seen since the last step.
    Catalog latest = latest();
    if (latest != null) {
      var _ = raise(HighWaterMark.of(latest));
    }
    return answer(request);
  }

  private synchronized CompletableFuture<byte[]> answer(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest.of(in);
    long seal = in.number();
    GatewayReport answer = new GatewayReport(Math.max(seal, report.era()), report.mark());
    return (seal == 0 ? CompletableFuture.completedFuture(true) : save(answer))
        .thenApply(_ -> answer.encode(new Encoder()).toBytes());
  }

  /** All changes that come while the disk is busy share the next sync. */
  private synchronized CompletableFuture<Boolean> save(GatewayReport next) {
    boolean isDue = !next.equals(report) || (!fileIsSound && saving.isDone());
    report = next;
    if (isDue && !saveIsQueued && !closed) {
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      saving = ended;
      saveIsQueued = true;
      home.afterMicros(STALL_MICROS, () -> ended.complete(false));
      disk.execute(() -> ended.complete(write(dequeue())));
    }
    return saving;
  }

  private synchronized GatewayReport dequeue() {
    saveIsQueued = false;
    return report;
  }

  private boolean write(GatewayReport due) {
    try {
      if (fileIsSound) {
        FORMAT.overwrite(file, due::encode);
      } else {
        FORMAT.write(file, due::encode);
      }
      fileIsSound = true;
    } catch (IOException failure) {
      // The node's state already says that its disk takes no writes.
      LOG.debug("{} could not be written", file, failure);
      fileIsSound = false;
    }
    return fileIsSound;
  }

  @Override
  public synchronized void close() {
    closed = true;
  }
}
