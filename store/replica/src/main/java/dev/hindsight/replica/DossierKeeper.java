package dev.hindsight.replica;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's {@link Dossier} up to date: when the ledger asks, when the layout changes, and
 * now and then. Each request carries the node's testimony, so a ledger that has lost something
 * hears of it even if it does not know this node. One thread does the work.
 */
final class DossierKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DossierKeeper.class);
  private static final long ROUND_MILLIS = 10_000;

  /** A large cluster asks the members no more often than a small one. */
  private static final long ROUND_MILLIS_PER_NODE = 200;

  private static final long RETRY_MILLIS = 100;
  private static final long MOST_ADDED_BYTES = 256 << 10;

  private record Wish(long fact, boolean proofs, CompletableFuture<Boolean> met) {}

  private final Surroundings world;
  private final DossierFiles files;
  private final Supplier<Testimony> testimony;
  private final BlockingQueue<Wish> wishes = new LinkedBlockingQueue<>();
  private final Thread thread = Thread.ofPlatform().daemon().name("dossier").unstarted(this::run);
  private volatile boolean closed;
  private volatile CompletableFuture<Dossier> asked = new CompletableFuture<>();
  private long dueMillis = Long.MIN_VALUE;

  DossierKeeper(Surroundings world, DossierFiles files, Supplier<Testimony> testimony) {
    this.world = world;
    this.files = files;
    this.testimony = testimony;
  }

  void start() {
    thread.start();
  }

  /** Completes once the dossier on disk reaches a version. */
  CompletableFuture<Boolean> reach(long fact) {
    return files.noted().version() >= fact
        ? CompletableFuture.completedFuture(true)
        : wish(fact, false);
  }

  /** Completes once the dossier is as of now, with its proofs. */
  CompletableFuture<Boolean> renew() {
    return wish(0, true);
  }

  private CompletableFuture<Boolean> wish(long fact, boolean proofs) {
    Wish wish = new Wish(fact, proofs, new CompletableFuture<>());
    wishes.add(wish);
    if (closed) {
      wish.met.cancel(false);
    }
    return wish.met;
  }

  private void run() {
    while (!closed) {
      List<Wish> due = new ArrayList<>();
      try {
        long now = world.timers().nowMillis();
        Optional.ofNullable(wishes.poll(Math.max(dueMillis, now) - now, TimeUnit.MILLISECONDS))
            .ifPresent(due::add);
        wishes.drainTo(due);
        fetch(
            due.stream().mapToLong(Wish::fact).max().orElse(0),
            world.timers().nowMillis() >= dueMillis || due.stream().anyMatch(Wish::proofs),
            due.isEmpty());
        due.forEach(wish -> wish.met.complete(true));
      } catch (IOException | InterruptedException | RuntimeException failure) {
        LOG.debug("no dossier yet: {}", failure.toString());
        dueMillis =
            world.timers().nowMillis()
                + (failure instanceof IOException ? ROUND_MILLIS : RETRY_MILLIS);
        HindsightException cause =
            new HindsightException(ErrorCode.NOT_READY, "the dossier is behind: " + failure);
        due.forEach(wish -> wish.met.completeExceptionally(cause));
      }
    }
    wishes.forEach(wish -> wish.met.cancel(false));
  }

  /** Only at leisure does it ask for all of something in place of many additions. */
  private void fetch(long fact, boolean proofs, boolean atLeisure) throws IOException {
    boolean allHomes = atLeisure && files.addedBytes() > MOST_ADDED_BYTES;
    Mark keys = atLeisure && files.keys().isScattered() ? Mark.NONE : files.keys().through();
    boolean keepsKeys =
        files.layout().epoch() == 0 || KeyFiles.areKeptBy(world.network().self(), files.layout());
    long era = files.noted().era();
    asked =
        world
            .ledger()
            .dossier(
                new Dossier.Request(
                    world.network().self(),
                    testimony.get(),
                    allHomes ? Mark.NONE : files.homesThrough(),
                    fact,
                    proofs,
                    keepsKeys ? keys : null));
    if (closed) {
      asked.cancel(false);
    }
    Dossier answer = Fiber.await(asked);
    files.note(answer);
    if (proofs) {
      long nodes =
          answer.layout().shards().stream()
              .flatMap(shard -> shard.nodes().stream())
              .distinct()
              .count();
      dueMillis =
          world.timers().nowMillis()
              + Math.max(ROUND_MILLIS, keepsKeys ? 0 : nodes * ROUND_MILLIS_PER_NODE);
    }
    if ((!proofs && answer.mark().era() != era)
        || (!keepsKeys && KeyFiles.areKeptBy(world.network().self(), answer.layout()))) {
      dueMillis = Long.MIN_VALUE;
    }
  }

  /** Waits until nothing more is written. */
  @Override
  public void close() {
    closed = true;
    asked.cancel(false);
    renew();
    try {
      thread.join();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
