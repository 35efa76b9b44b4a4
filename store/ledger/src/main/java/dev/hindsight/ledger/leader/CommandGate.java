package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Holds each command back until the nodes that it needs are known to be up, or down. */
final class CommandGate {
  /**
   * Why a command is not proposed.
   *
   * @param mayPass whether the nodes that it needs are only late
   */
  record Obstacle(String why, boolean mayPass) {}

  private record Held(
      Command command, long sinceMicros, CompletableFuture<Optional<Obstacle>> obstacle) {}

  /** The worst verdict so far, and what it is about. */
  private static final class Finding {
    FailureDetector.Verdict verdict = FailureDetector.Verdict.YES;
    Supplier<String> why = () -> "";

    void add(FailureDetector.Verdict other, Supplier<String> reason) {
      if (other.compareTo(verdict) < 0) {
        verdict = other;
        why = reason;
      }
    }
  }

  private final FailureDetector failureDetector;
  private List<Held> held = new ArrayList<>();

  /** Half of the stores were up at this time. */
  private long settlingMicros = Long.MIN_VALUE;

  CommandGate(FailureDetector failureDetector) {
    this.failureDetector = failureDetector;
  }

  /** Gives why the command should not be proposed, or nothing. */
  CompletableFuture<Optional<Obstacle>> admit(Command command, long nowMicros, LogView view) {
    Held one = new Held(command, nowMicros, new CompletableFuture<>());
    weigh(one, view);
    return one.obstacle;
  }

  void advance(LogView view) {
    if (!held.isEmpty()) {
      List<Held> waiting = held;
      held = new ArrayList<>();
      waiting.forEach(one -> weigh(one, view));
    }
  }

  private void weigh(Held one, LogView view) {
    Layout layout = view.layout();
    Finding finding = new Finding();
    if (one.command instanceof Command.Commit || one.command instanceof Command.Barrier) {
      // A store that is down may be given a graph's name, as the restore of another must do. That
      // is in force, and not acknowledged until the store holds it.
      long needed =
          one.command instanceof Command.Commit commit
              ? layout.storesOf(commit.record().shards())
              : one.command.stores(layout);
      // The ledger's own refusal says more of a store that is out of service.
      long stores = needed & ~view.catalog().outages().stores();
      Store.idsIn(stores)
          .filter(view.roster().keepers()::containsKey)
          .forEach(
              store ->
                  finding.add(
                      failureDetector.forWrite(
                          Roster.keepersOf(layout, store), -1, one.sinceMicros),
                      () -> unreachable(layout, layout.shardsOf(store).getFirst())));
      for (int id :
          one.command instanceof Command.Commit commit ? commit.record().shards() : new int[0]) {
        if ((layout.storesOf(id) & stores) != 0 && !layout.shard(id).retired()) {
          finding.add(
              failureDetector.forWrite(layout.shard(id).voters(), id, one.sinceMicros),
              () -> unreachable(layout, layout.shard(id)));
        }
      }
    }
    if (one.command instanceof Command.DropBarrier(int shard)) {
      // Nodes may ask for ever, which should cost no entries.
      view.membership()
          .objectionToDeleting(shard)
          .ifPresent(why -> finding.add(FailureDetector.Verdict.NO, () -> why));
    }
    if (finding.verdict == FailureDetector.Verdict.YES && one.sinceMicros > settlingMicros) {
      weighSettling(one, view, finding);
    }
    switch (finding.verdict) {
      case YES -> one.obstacle.complete(Optional.empty());
      case NO, LATE ->
          one.obstacle.complete(
              Optional.of(
                  new Obstacle(
                      finding.why.get(), finding.verdict == FailureDetector.Verdict.LATE)));
      case UNKNOWN -> held.add(one);
    }
  }

  private void weighSettling(Held one, LogView view, Finding finding) {
    int missing = view.roster().sufficient();
    int late = 0;
    List<Integer> down = new ArrayList<>();
    for (Map.Entry<Integer, List<String>> store : view.roster().keepers().entrySet()) {
      switch (failureDetector.ofMajority(store.getValue(), -1, one.sinceMicros)) {
        case YES -> missing--;
        case NO -> down.add(store.getKey());
        case LATE -> {
          down.add(store.getKey());
          late++;
        }
        case UNKNOWN -> {}
      }
      if (missing == 0) {
        break;
      }
    }
    if (missing == 0) {
      settlingMicros = one.sinceMicros;
    } else if (view.roster().isQuorum(down.size())) {
      // A writer may have no right to know the other stores' names.
      finding.add(
          view.roster().isQuorum(down.size() - late)
              ? FailureDetector.Verdict.NO
              : FailureDetector.Verdict.LATE,
          () ->
              "over half of the stores are unreachable%s, and nothing can be changed until they are back or waived"
                  .formatted(
                      one.command instanceof Command.Amend(_, LayoutChange _, _)
                          ? down.stream()
                              .map(store -> "store " + view.layout().store(store).name())
                              .collect(Collectors.joining(", ", " (", ")"))
                          : ""));
    } else {
      finding.add(FailureDetector.Verdict.UNKNOWN, () -> "");
    }
  }

  static String unreachable(Layout layout, Shard shard) {
    return "store %s is unreachable: fewer than %d of the %d replicas of shard %s take writes"
        .formatted(
            layout.store(shard.store()).name(),
            shard.majority(),
            shard.voters().size(),
            layout.nameOf(shard));
  }

  void close(HindsightException cause) {
    held.forEach(one -> one.obstacle.completeExceptionally(cause));
  }
}
