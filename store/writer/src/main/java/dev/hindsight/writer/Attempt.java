package dev.hindsight.writer;

import static dev.hindsight.writer.Committer.ANSWER_MILLIS;
import static dev.hindsight.writer.Committer.notApplied;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Clock;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Command.Holder;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.NoMajority;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One write. Its steps follow one another, so it needs no lock.
 *
 * <pre>
 * split --> (stage) --> commit --> (confirm) --> acknowledge
 *   ^          |          |  \--> no answer --> abort --> committed | not applied | unknown
 *   +----------+----------+  a store is down, stale holders, stale epoch, moved graph
 * </pre>
 *
 * <p>A write whose record carries all of it is not staged, and is confirmed only if the ledger's
 * leader could not see it delivered at once.
 *
 * <p>Each round has an id of its own, and the next begins only when the last one's id is certain
 * never to commit. So a write applies at most once. A load also outwaits a ledger that takes
 * nothing, and offers it the same commit again.
 */
final class Attempt {
  private static final long LAST_BACK_OFF_MILLIS = 200;

  /** One id of a write, once it is ready to commit. An unstaged write has no staging. */
  private record Round(@Nullable Staging staging, Catalog catalog, Command.Commit command) {
    long writtenStores() {
      return catalog.layout().storesOf(command.record().shards());
    }

    void discard() {
      if (staging != null) {
        staging.discard();
      }
    }
  }

  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final Committer shared;
  private final LedgerClient ledger;
  private final Clock timers;
  private final WriteDeadlines deadlines;
  private final Write write;
  private final Executor splitter;
  private Function<Command, CompletableFuture<Outcome>> submitter;
  private final Consumer<SplitWrite> addition;

  /** The epoch of the layout that the last round was split by. */
  private long epoch;

  private boolean admitted;
  private int rounds;

  /** Whether it has files, which voters stage only while they keep up, or are at work to. */
  private boolean stagesFiles;

  /**
   * The history that has ruled out an earlier round. A forced start may leave that ruling behind.
   */
  private @Nullable Timeline refusedIn;

  /**
   * Whether a leader that never answered may have logged a round. The abort keeps that out of this
   * history, but a forced start may go on from the log that has it.
   */
  private boolean mayBeInLostLog;

  /** Whether it names a store that it has no shard of, as when it gives a graph a home. */
  private boolean namesUnwrittenStore;

  Attempt(
      Committer shared,
      Write write,
      Consumer<SplitWrite> addition,
      long patienceMillis,
      long limitMillis,
      Executor splitter) {
    this.shared = shared;
    ledger = shared.ledger;
    submitter = ledger::submit;
    timers = shared.timers;
    this.write = write;
    this.splitter = splitter;
    this.addition = addition;
    deadlines = new WriteDeadlines(timers, patienceMillis, limitMillis);
  }

  /**
   * Losing a graph's home to another write, or a round to a silent leader, is no sign of a store
   * that is down, and long waits would only cost it chances.
   */
  private void raceAgain() {
    deadlines.renewAfterRace();
    rounds = Math.min(rounds, 1);
  }

  /**
   * A node that is only late is not down until a call to it fails. Repeats a step later, unless
   * that has gone on for as long as an answer may take.
   */
  private boolean outwaits(@Nullable Outcome outcome, Runnable step) {
    if (!isRefusal(outcome, Outcome.Reason.LATE)
        || isCancelled()
        || !deadlines.waitsForLateNodes()) {
      return false;
    }
    timers.afterMillis(LAST_BACK_OFF_MILLIS, step);
    return true;
  }

  private boolean isCancelled() {
    return write.cancelled().getAsBoolean();
  }

  private void endCancelled() {
    recallOrGiveUp(new HindsightException(ErrorCode.CANCELLED, "the write was cancelled"));
  }

  /** Repeats a step later, if the ledger certainly did not take it and there is time. */
  private boolean offersAgain(Throwable failure, Runnable step) {
    ErrorCode code = HindsightException.of(failure).code();
    if (code != ErrorCode.LEDGER_UNREACHABLE && code != ErrorCode.STORE_UNREACHABLE) {
      return false;
    }
    if (!deadlines.allowAnotherOffer(LAST_BACK_OFF_MILLIS)) {
      return false;
    }
    timers.afterMillis(LAST_BACK_OFF_MILLIS, step);
    return true;
  }

  /** Leaves it to the caller to wait for the gateway's sync. See {@link LedgerClient#submit}. */
  Attempt handingOver(Consumer<CompletableFuture<?>> syncs) {
    submitter = command -> ledger.submit(command, syncs);
    return this;
  }

  CompletableFuture<Long> start() {
    Catalog known = shared.catalogs.recent();
    if (known == null) {
      refresh();
    } else {
      splitter.execute(() -> begin(known, false));
    }
    return result;
  }

  private void refresh() {
    shared
        .catalogs
        .snapshot()
        .whenComplete(
            (catalog, failure) -> {
              if (failure == null) {
                splitter.execute(() -> begin(catalog, true));
              } else if (isCancelled() || !offersAgain(failure, this::refresh)) {
                giveUp(failure);
              }
            });
  }

  private void begin(Catalog catalog, boolean fresh) {
    if (isCancelled()) {
      endCancelled();
      return;
    }
    if (refusedIn != null
        && refusedIn.name() != catalog.timeline().name()
        && write.idempotencyKey().isEmpty()) {
      unknown("the ledger was forced to start again meanwhile");
      return;
    }
    WriteId id = shared.newId(catalog);
    SplitWrite split;
    try {
      split = new SplitWrite(catalog, write);
      addition.accept(split);
      admit(catalog.layout(), split.stores());
    } catch (RuntimeException failure) {
      // Whatever an old catalog has against the write may no longer hold.
      if (!fresh && HindsightException.of(failure).code() != ErrorCode.OVERLOADED) {
        refresh();
      } else {
        giveUp(failure);
      }
      return;
    }

    if (catalog.layout().epoch() > epoch) {
      epoch = catalog.layout().epoch();
      deadlines.renewPatience();
    }
    List<ShardBatch> carried = split.carried(shared.copies);
    if (split.fitsInRecord(carried)) {
      submit(new Round(null, catalog, command(split, id, carried, List.of())));
    } else {
      stage(split, id, catalog, carried);
    }
  }

  private void stage(SplitWrite split, WriteId id, Catalog catalog, List<ShardBatch> carried) {
    Staging staging = new Staging(shared.network, timers, split, id, deadlines.limits());
    stagesFiles = split.parts().stream().anyMatch(part -> part.batch().hasFiles());
    long beganMillis = timers.nowMillis();
    CompletableFuture<List<Holder>> staged = staging.start();
    List<ShardBatch> files = split.files();
    if (!files.isEmpty()) {
      long spareMillis = deadlines.millisForCopies();
      CompletableFuture<?> expected =
          CompletableFuture.allOf(
              shared.copies.expectAtStores(catalog, files, spareMillis),
              carried.stream().anyMatch(part -> part.batch().hasFiles())
                  ? shared.copies.expect(carried, spareMillis)
                  : CompletableFuture.completedFuture(null));
      staged = staged.thenCompose(holders -> expected.thenApply(_ -> holders));
    }
    staged
        .thenApplyAsync(holders -> command(split, id, carried, holders), splitter)
        .whenComplete(
            (command, failure) -> {
              if (isCancelled()) {
                staging.discard();
                endCancelled();
              } else if (failure == null) {
                submit(new Round(staging, catalog, command));
              } else {
                staging.discard();
                if (stagesFiles) {
                  deadlines.excuse(timers.nowMillis() - beganMillis);
                }
                retry(HindsightException.of(failure));
              }
            });
  }

  private void admit(Layout layout, long stores) {
    if (!admitted) {
      long bytes = write.quadBytes();
      shared.admission.enter(layout, stores, bytes);
      admitted = true;
      result.whenComplete((_, _) -> shared.admission.leave(stores, bytes));
    }
  }

  private Command.Commit command(
      SplitWrite split, WriteId id, List<ShardBatch> carried, List<Holder> holders) {
    return new Command.Commit(
        split.record(id, shared.copies).carrying(ShardBatch.encode(carried)),
        split.layout().epoch(),
        holders,
        write.reads(),
        write.idempotencyKey(),
        split.homeless(shared.copies),
        split.unplacedDeletes(),
        split.claimed);
  }

  private void submit(Round round) {
    namesUnwrittenStore = round.command.stores(round.catalog.layout()) != round.writtenStores();
    submitter
        .apply(round.command)
        .whenComplete(
            (outcome, failure) -> {
              if (failure == null) {
                conclude(round, outcome);
                return;
              }
              if (!isCancelled() && offersAgain(failure, () -> submit(round))) {
                return;
              }
              HindsightException cause = HindsightException.of(failure);
              if (cause.code() == ErrorCode.LEDGER_UNREACHABLE
                  || cause.code() == ErrorCode.OVERLOADED) {
                round.discard();
                giveUp(cause);
              } else if (reason(cause) instanceof NoMajority
                  && deadlines.answerMillis() == ANSWER_MILLIS) {
                // It would be in vain to wait for this, which may still keep a late copy out.
                ledger.submit(new Command.Abort(round.command.record().id()));
                unknown(cause.getMessage());
              } else {
                settle(round, cause);
              }
            });
  }

  /** Makes an unknown outcome known, if the ledger can be reached after all. */
  private void settle(Round round, HindsightException cause) {
    ledger
        .submit(new Command.Abort(round.command.record().id()))
        .whenComplete(
            (outcome, failure) -> {
              if (outcome instanceof Outcome.Committed && namesUnwrittenStore) {
                awaitHolding(round, cause.getMessage());
              } else if (outcome instanceof Outcome.Committed
                  || isRefusal(outcome, Outcome.Reason.ABORTED)) {
                mayBeInLostLog = true;
                conclude(round, outcome);
              } else if (isTurnedAway(outcome)) {
                HindsightException down = unavailable(round, ((Outcome.Refused) outcome).message());
                Runnable again = () -> settle(round, cause);
                if (!outwaits(outcome, again) && !offersAgain(down, again)) {
                  unknown(down.getMessage());
                }
              } else if (failure == null
                  || !offersAgain(reason(failure), () -> settle(round, cause))) {
                unknown(cause.getMessage());
              }
            });
  }

  private static boolean isRefusal(@Nullable Outcome outcome, Outcome.Reason reason) {
    return outcome instanceof Outcome.Refused refused && refused.reason() == reason;
  }

  static boolean isTurnedAway(@Nullable Outcome outcome) {
    return isRefusal(outcome, Outcome.Reason.UNAVAILABLE)
        || isRefusal(outcome, Outcome.Reason.LATE);
  }

  /** The ledger's words, and the write's stores if those name none of them. */
  private static HindsightException unavailable(Round round, String why) {
    List<String> stores =
        Store.idsIn(round.writtenStores())
            .mapToObj(store -> "store " + round.catalog.layout().store(store).name())
            .toList();
    boolean named =
        stores.isEmpty() || stores.stream().anyMatch(store -> why.contains(store + " "));
    return new HindsightException(
        ErrorCode.STORE_UNREACHABLE,
        named ? why : why + " (the write is to " + String.join(", ", stores) + ")");
  }

  private static Throwable reason(Throwable failure) {
    return HindsightException.of(failure).getCause() instanceof NoMajority lacking
        ? lacking
        : failure;
  }

  private void conclude(Round round, Outcome outcome) {
    switch (outcome) {
      case Outcome.Delivered(long version) -> result.complete(version);
      case Outcome.Committed commit ->
          endWith(
              shared.acknowledgements.confirm(
                  commit.version(),
                  round.command.record().shards(),
                  round.catalog,
                  deadlines.answerMillis()));
      case Outcome.Duplicate first -> {
        round.discard();
        endAsRepeat(first);
      }
      case Outcome.Refused(_, String message) when isTurnedAway(outcome) -> {
        HindsightException down = unavailable(round, message);
        Runnable again = () -> submit(round);
        if (isCancelled() || !(outwaits(outcome, again) || offersAgain(down, again))) {
          round.discard();
          if (stagesFiles && isRefusal(outcome, Outcome.Reason.LATE)) {
            deadlines.renewPatience();
          }
          retry(down);
        }
      }
      case Outcome.Refused(Outcome.Reason reason, String message) -> {
        round.discard();
        if (reason == Outcome.Reason.STALE_EPOCH) {
          deadlines.renewPatience();
          // A move changes the voters twice in a row, and each change is owed a try.
          rounds = 0;
        } else if (reason == Outcome.Reason.GRAPH_HOME || reason == Outcome.Reason.ABORTED) {
          raceAgain();
        } else if (reason == Outcome.Reason.EXPIRED && stagesFiles) {
          // Its voters took long, and have it prepared now.
          deadlines.renewPatience();
        }
        if (reason != Outcome.Reason.EXPIRED) {
          refusedIn = round.catalog.timeline();
        }
        switch (reason) {
          case READ_CHANGED ->
              result.completeExceptionally(new ReadsChanged(message, mayBeInLostLog));
          case INVALID, KEY_USED -> giveUp(new HindsightException(ErrorCode.BAD_REQUEST, message));
          default -> retry(new HindsightException(ErrorCode.NOT_READY, message));
        }
      }
      case Outcome.Unheld(String why) -> awaitHolding(round, why);
      default -> unknown("the ledger answered " + outcome);
    }
  }

  /** It is in force, and only the answer to the same command can say that its stores hold it. */
  private void awaitHolding(Round round, String why) {
    // The ledger does not say whether their keepers are down, or only late.
    if (!deadlines.allowAnotherTry(true) || isCancelled()) {
      unknown(why);
      return;
    }
    timers.afterMillis(
        LAST_BACK_OFF_MILLIS,
        () ->
            ledger
                .submit(round.command)
                .whenComplete(
                    (outcome, _) -> {
                      if (outcome instanceof Outcome.Committed
                          || outcome instanceof Outcome.Delivered
                          || outcome instanceof Outcome.Duplicate) {
                        conclude(round, outcome);
                      } else {
                        awaitHolding(round, why);
                      }
                    }));
  }

  private void retry(HindsightException cause) {
    Catalog latest = ledger.latest();
    if (latest != null && latest.layout().epoch() > epoch) {
      deadlines.renewPatience();
    }
    // A first refusal may only mean an old catalog, however long it took to come.
    if (cause.code() == ErrorCode.OVERLOADED
        || (!deadlines.allowAnotherTry(cause instanceof Majorities.Late)
            && (rounds > 0 || cause.code() == ErrorCode.STORE_UNREACHABLE))) {
      recallOrGiveUp(cause);
    } else if (rounds++ == 0) {
      refresh();
    } else {
      timers.afterMillis(Math.min(LAST_BACK_OFF_MILLIS, 10L * rounds * rounds), this::refresh);
    }
  }

  /** A repeat of a write that has committed needs no store, if its shards can vouch for all. */
  private void recallOrGiveUp(HindsightException cause) {
    if (write.idempotencyKey().isEmpty()
        || namesUnwrittenStore
        || cause.code() == ErrorCode.OVERLOADED) {
      giveUp(cause);
      return;
    }
    ledger
        .submit(new Command.Recall(write.idempotencyKey()))
        .whenComplete(
            (outcome, _) -> {
              if (outcome instanceof Outcome.Duplicate first) {
                endAsRepeat(first);

              } else {
                giveUp(cause);
              }
            });
  }

  private void endAsRepeat(Outcome.Duplicate first) {
    write.repeated().run();
    endWith(shared.acknowledgements.confirm(first));
  }

  private void endWith(CompletableFuture<Long> confirmed) {
    confirmed.whenComplete(
        (version, failure) -> {
          if (failure == null) {
            result.complete(version);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private void giveUp(Throwable cause) {
    if (mayBeInLostLog) {
      unknown(HindsightException.of(cause).getMessage());
    } else {
      result.completeExceptionally(notApplied(cause));
    }
  }

  private void unknown(String why) {
    result.completeExceptionally(
        new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN, "the write may or may not be applied: " + why));
  }
}
