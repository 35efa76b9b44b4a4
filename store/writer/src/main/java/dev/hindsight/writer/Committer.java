package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Stages and commits writes. It does no I/O of its own, so a simulation can drive it.
 *
 * <p>Each write is an {@link Attempt}. This holds what they share.
 */
public final class Committer {
  static final long PATIENCE_MILLIS = 3_000;
  static final long ANSWER_MILLIS = 10_000;

  final Network network;
  final LedgerClient ledger;
  final Clock timers;
  final CopyHolders copies;
  final SlowVoters slowVoters = new SlowVoters();
  final WritesInFlight admission = new WritesInFlight();
  final KnownCatalog catalogs;
  final LoadThrottle brake;
  final LaggingVoters laggingVoters;
  final Acknowledgements acknowledgements;
  private final long origin;
  private final AtomicLong sequence = new AtomicLong();

  /** The origin must be random. */
  public Committer(
      Network network, LedgerClient ledger, CopyHolders copies, Clock timers, long origin) {
    this.copies = copies;
    this.network = network;
    this.ledger = ledger;
    this.timers = timers;
    this.origin = origin;
    catalogs = new KnownCatalog(ledger, timers);
    brake = new LoadThrottle(catalogs, timers);
    laggingVoters = new LaggingVoters(network, timers, slowVoters);
    acknowledgements = new Acknowledgements(network, ledger, timers, slowVoters);
  }

  /** Commits a write whose batches fit in messages. See {@link Writer#write} for the outcomes. */
  public CompletableFuture<Long> commit(Write write) {
    return attemptOf(write, ANSWER_MILLIS).start();
  }

  /** Commits such a write for a caller that has so much time left, and waits for its syncs. */
  CompletableFuture<Long> commit(
      Write write, long leftMillis, Consumer<CompletableFuture<?>> syncs) {
    return attemptOf(write, Math.min(leftMillis, ANSWER_MILLIS)).handingOver(syncs).start();
  }

  private Attempt attemptOf(Write write, long answerMillis) {
    return new Attempt(this, write, _ -> {}, PATIENCE_MILLIS, answerMillis, Runnable::run);
  }

  /**
   * @param addition may add segments to the write, each time that it is split
   * @param patienceMillis for how long failed steps are tried again
   * @param answerMillis how long a replica that is alive may take to stage it. Within that time the
   *     ledger, too, gets the patience, counted from its first failure
   * @param splitter where the steps run that take longer for a larger write
   */
  CompletableFuture<Long> commit(
      Write write,
      Consumer<SplitWrite> addition,
      long patienceMillis,
      long answerMillis,
      Executor splitter) {
    return new Attempt(this, write, addition, patienceMillis, answerMillis, splitter).start();
  }

  /** Commits a record that changes no data, with a load's patience. */
  CompletableFuture<Long> describe(
      Write write, Consumer<CommitRecordBuilder> contents, Executor splitter) {
    return commit(
        write,
        split -> split.describe((_, record) -> contents.accept(record)),
        BulkLoad.PATIENCE_MILLIS,
        BulkLoad.PATIENCE_MILLIS,
        splitter);
  }

  WriteId newId(Catalog catalog) {
    return new WriteId(catalog.version(), origin, sequence.incrementAndGet());
  }

  KnownCatalog catalogs() {
    return catalogs;
  }

  SlowVoters slowVoters() {
    return slowVoters;
  }

  /** See {@link Acknowledgements#recall}. */
  CompletableFuture<OptionalLong> recall(String idempotencyKey) {
    return acknowledgements.recall(idempotencyKey);
  }

  /** Gives a failure before any commit the code that says so. Causes in the request keep theirs. */
  static HindsightException notApplied(Throwable failure) {
    HindsightException cause = HindsightException.of(failure);
    Throwable told =
        cause.getCause() instanceof UncheckedIOException disk
            ? requireNonNull(disk.getCause())
            : cause;
    return cause.code().httpStatus() < 500 || cause.code() == ErrorCode.WRITE_NOT_APPLIED
        ? cause
        : HindsightException.notApplied(told.getMessage(), cause);
  }
}
