package dev.hindsight.node;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a gateway's {@link HighWaterMark} across its restarts, and gives it to a cold start. */
final class HighWaterFile implements Network.Handler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HighWaterFile.class);
  private static final SealedFile FORMAT = new SealedFile("hindsight-high-water", 1);
  private static final long SAVE_MILLIS = 200;

  private final Path file;
  private final Network network;
  private final LedgerClient ledger;
  private final ScheduledExecutorService saver =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("high-water").daemon().factory());
  private volatile HighWaterMark saved;

  HighWaterFile(Path folder, Network network, LedgerClient ledger) throws IOException {
    this.network = network;
    this.ledger = ledger;
    file = folder.resolve("high-water");
    saved = FORMAT.readIfIntact(file).map(HighWaterMark::decode).orElse(HighWaterMark.NONE);
    saver.scheduleWithFixedDelay(this::save, SAVE_MILLIS, SAVE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private HighWaterMark mark() {
    return requireNonNullElse(ledger.highWater(), saved);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    return CompletableFuture.completedFuture(mark().encode(new Encoder()).toBytes());
  }

  private void save() {
    HighWaterMark mark = mark();
    if (!mark.equals(saved) && network.level() >= Release.SECOND_LEVEL) {
      try {
        FORMAT.write(file, mark::encode);
        saved = mark;
      } catch (IOException failure) {
        // The node's state already says that its disk takes no writes.
        LOG.debug("{} could not be written", file, failure);
      }
    }
  }

  @Override
  public void close() {
    saver.close();
    save();
  }
}
