package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.state.Concern;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.Standing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the leader's answer to a <i>fact</i> until a majority of some shard has noted it in a
 * {@link Dossier}. A roll call and a rebuild hear a majority of every shard, so they meet it, and
 * any one store that is up will do. A store's homes must also be noted by that store, since the
 * others may be lost for good. Thread-safe.
 */
final class Notary {
  private static final int SHARDS_ASKED_FIRST = 4;
  private static final long ASK_ALL_MILLIS = 250;

  private final Witnesses witnesses;
  private final AppliedState machine;
  private final Executor later;
  private final Rounds ofAnyStore = new Rounds(-1);
  private final Map<Integer, Rounds> ofStores = new ConcurrentHashMap<>();

  Notary(Witnesses witnesses, AppliedState machine) {
    this(
        witnesses,
        machine,
        CompletableFuture.delayedExecutor(ASK_ALL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));
  }

  /** {@code later} waits for as long as the first shards get, before all are asked. */
  Notary(Witnesses witnesses, AppliedState machine, Executor later) {
    this.later = later;
    this.witnesses = witnesses;
    this.machine = machine;
  }

  /** Gives the outcome once it may be told. */
  CompletableFuture<Outcome> release(
      Command command, CompletableFuture<Outcome> outcome, Outcome decided) {
    long version =
        switch (decided) {
          case Outcome.Committed commit -> commit.version();
          case Outcome.Duplicate first -> first.version();
          default -> 0;
        };
    Optional<Concern> fact =
        version == 0 ? Optional.empty() : machine.read(state -> state.concernOf(version));
    if (fact.isEmpty()) {
      return outcome;
    }
    Concern concern = fact.get();
    CompletableFuture<Boolean> safe =
        ofAnyStore.reach(version).thenApply(noted -> noted || !needsWitness(command));
    for (long rest = concern.stores(); rest != 0; rest &= rest - 1) {
      boolean needed = (concern.unwritten() & Long.lowestOneBit(rest)) != 0;
      // Other commands share the answer, so a silent store is not waited for. The writer asks
      // again.
      CompletableFuture<Boolean> noted =
          ofStores
              .computeIfAbsent(Long.numberOfTrailingZeros(rest), store -> new Rounds(1L << store))
              .reach(version)
              .applyToEither(CompletableFuture.supplyAsync(() -> false, later), inTime -> inTime);
      safe = safe.thenCombine(noted, (others, own) -> others && (own || !needed));
    }
    return outcome.thenCombine(safe, (told, may) -> may ? told : new Outcome.Unwitnessed(version));
  }

  /**
   * The layout must be changed just when stores are down, and the quads of a write show their
   * homes.
   */
  private static boolean needsWitness(Command command) {
    return switch (command) {
      case Command.Amend amend -> amend.change() instanceof Change.Setting;
      case Command.Commit commit -> commit.record().shards().length == 0;
      default -> true;
    };
  }

  /** Sees to the facts that nobody waits for, or that found no store. */
  void catchUp() {
    ofAnyStore.reach(machine.read(LedgerState::lastFact));
  }

  /** Asks the shards of some stores. One round is out at a time, and serves all who wait. */
  private final class Rounds {
    private final long stores;
    private volatile long notedThrough;
    private boolean asking;
    private @Nullable CompletableFuture<Boolean> next;

    Rounds(long stores) {
      this.stores = stores;
    }

    /** Whether the facts through a version have been noted. */
    CompletableFuture<Boolean> reach(long version) {
      if (version <= notedThrough) {
        return CompletableFuture.completedFuture(true);
      }
      CompletableFuture<Boolean> noted;
      synchronized (this) {
        noted = next == null ? new CompletableFuture<>() : next;
        next = noted;
      }
      beginRound();
      return noted;
    }

    private void beginRound() {
      CompletableFuture<Boolean> noted;
      synchronized (this) {
        if (asking || next == null) {
          return;
        }
        asking = true;
        noted = next;
        next = null;
      }
      Round round = machine.read(state -> new Round(state.standing(), state.lastFact()));
      round
          .run(stores)
          .thenAccept(
              enough -> {
                synchronized (this) {
                  notedThrough = enough ? round.fact : notedThrough;
                  asking = false;
                }
                noted.complete(enough);
                beginRound();
              });
    }
  }

  private final class Round {
    final long fact;
    private final Standing ledger;
    private final Map<String, CompletableFuture<Testimony>> asked = new ConcurrentHashMap<>();
    private final CompletableFuture<Boolean> enough = new CompletableFuture<>();

    Round(Standing ledger, long fact) {
      this.ledger = ledger;
      this.fact = fact;
    }

    CompletableFuture<Boolean> run(long stores) {
      // Each store's first shard comes first.
      List<Shard> shards =
          ledger.catalog().layout().shards().stream()
              .filter(shard -> (stores >>> shard.store() & 1) != 0)
              .filter(shard -> !shard.retired() && !ledger.isWaived(shard))
              .sorted(Comparator.comparingLong(Shard::fromKey))
              .toList();
      ask(shards.subList(0, Math.min(shards.size(), SHARDS_ASKED_FIRST)))
          .acceptEither(CompletableFuture.runAsync(() -> {}, later), _ -> {})
          .thenCompose(_ -> ask(enough.isDone() ? List.of() : shards))
          .thenRun(() -> enough.complete(false));
      return enough;
    }

    /** Completes once all their voters have answered or failed. */
    private CompletableFuture<Void> ask(List<Shard> shards) {
      List<CompletableFuture<?>> answers = new ArrayList<>();
      for (Shard shard : shards) {
        AtomicInteger missing = new AtomicInteger(shard.majority());
        for (String voter : shard.voters()) {
          answers.add(
              asked
                  .computeIfAbsent(voter, _ -> witnesses.ask(voter, fact))
                  .handle(
                      (_, failure) ->
                          failure == null
                              && missing.decrementAndGet() == 0
                              && enough.complete(true)));
        }
      }
      return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    }
  }
}
