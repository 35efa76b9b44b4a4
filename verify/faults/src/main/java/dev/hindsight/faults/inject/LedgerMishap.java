package dev.hindsight.faults.inject;

import static dev.hindsight.faults.inject.LedgerLosses.without;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * All that can befall the ledger, drawn together: what is committed just before, what the members
 * lose, who stops with them, who returns late, and which commands the operator tries.
 */
final class LedgerMishap {
  private enum Before {
    ONLY_COMMITS_TO_NO_SHARD,
    WRITES,
    SPLIT,
    MOVE,
    DRAIN
  }

  private enum Loss {
    NOTHING,
    EMPTY,
    OLD
  }

  private enum Stopped {
    MEMBERS,
    GATEWAYS_TOO,
    ALL
  }

  private enum Late {
    NOBODY,
    MEMBER,
    REPLICA,
    STORE
  }

  private record Draw(
      Before before, Loss loss, Stopped stopped, Late late, boolean overrides, boolean twice) {}

  private static final Duration ELECTED = Duration.ofSeconds(5);

  private final Operator operator;
  private final Cluster cluster;
  private final Workload workload;
  private final SplittableRandom random;
  private final Draw draw;
  private final List<String> members;
  private Status status;
  private LedgerLosses ledger;
  private List<String> late = List.of();

  LedgerMishap(Operator operator, Workload workload, Status status, SplittableRandom random) {
    this.operator = operator;
    this.workload = workload;
    this.status = status;
    this.random = random;
    cluster = operator.cluster();
    members = status.withRole("ledger");
    ledger = new LedgerLosses(operator, workload, status, random);
    draw =
        new Draw(
            Choices.any(List.of(Before.values()), random),
            Choices.any(List.of(Loss.NOTHING, Loss.EMPTY, Loss.EMPTY, Loss.OLD, Loss.OLD), random),
            Choices.any(List.of(Stopped.values()), random),
            Choices.any(List.of(Late.values()), random),
            random.nextInt(4) == 0,
            random.nextInt(3) == 0);
  }

  void run() throws IOException, InterruptedException {
    operator.log().accept(draw.toString());
    if (draw.before == Before.ONLY_COMMITS_TO_NO_SHARD) {
      workload.withoutWrites(this::happen);
    } else {
      happen();
    }
  }

  private void happen() throws IOException, InterruptedException {
    stop();
    List<String> present = without(members, late);
    switch (draw.loss) {
      case NOTHING -> {}
      case EMPTY -> ledger.wipe(present);
      case OLD -> ledger.putBack(present);
    }
    ledger.start(without(status.names(), late), late);
    workload.askOfNoStore();
    if (draw.loss == Loss.NOTHING) {
      resume();
    } else {
      if (draw.overrides) {
        tryToResume();
      }
      rebuild();
    }
    if (draw.twice) {
      if (goneStores().isEmpty()) {
        workload.commitToNoShard();
      }
      ledger.kill(Fault.TWO_REBUILDS, present);
      ledger.wipe(present);
      ledger.start(present, late);
      rebuild();
    }
    Thread.sleep(random.nextInt(5000));
    if (draw.loss == Loss.NOTHING) {
      cluster.start(late);
    } else {
      new ForcedStarts(ledger).startExcused(late);
    }
    if (!goneStores().isEmpty() && (draw.loss != Loss.NOTHING || draw.twice)) {
      new ForcedStarts(ledger).salvageIfFenced(goneStores());
    }
    if (draw.late == Late.MEMBER && !late.isEmpty()) {
      dependOnTheLateMember();
    }
  }

  /** A member that has kept another history's log does no harm until its vote is needed. */
  private void dependOnTheLateMember() throws IOException, InterruptedException {
    Nemesis.awaitReady(cluster);
    List<String> leader = List.of(cluster.ledgerLeader());
    ledger.kill(Fault.KILL, leader);
    Thread.sleep(ELECTED);
    cluster.start(leader);
  }

  private void stop() throws IOException, InterruptedException {
    if (draw.loss == Loss.OLD) {
      ledger.save(members);
    }
    switch (draw.before) {
      case ONLY_COMMITS_TO_NO_SHARD, WRITES -> {}
      case SPLIT -> new ShardChanges(operator, status, random).split();
      case MOVE -> new ShardChanges(operator, status, random).move();
      case DRAIN -> new NodeChanges(operator, workload, status, random).drain();
    }
    status = cluster.status();
    ledger = new LedgerLosses(operator, workload, status, random);
    late = chooseLate();
    List<String> stopped =
        switch (draw.stopped) {
          case MEMBERS -> members;
          case GATEWAYS_TOO -> ledger.ledgerAndGateways();
          case ALL -> status.names();
        };
    List<String> victims = Stream.concat(stopped.stream(), late.stream()).distinct().toList();
    operator.log().accept("late " + late);
    workload.commitToNoShard();
    if (draw.before == Before.ONLY_COMMITS_TO_NO_SHARD) {
      ledger.kill(Fault.LEDGER_MISHAP, victims);
    } else {
      for (String store : workload.requests().stores()) {
        workload.memos().leave(store);
      }
      ledger.killAmidWrites(Fault.LEDGER_MISHAP, victims);
    }
  }

  /**
   * Nobody, where the layout allows no better. Some store always stays, as the ledger's witness.
   */
  private List<String> chooseLate() {
    Stream<List<String>> choices =
        switch (draw.late) {
          case NOBODY -> Stream.empty();
          case MEMBER -> Stream.of(ledger.spare(members));
          case REPLICA ->
              Choices.shuffled(without(status.withRole("replica"), members), random).stream()
                  .map(List::of)
                  .filter(status::canSpare);
          case STORE ->
              Choices.shuffled(status.shards(), random).stream()
                  .map(ledger::mostVoters)
                  .filter(ledger::goesOnWithout);
        };
    return choices.findFirst().orElse(List.of());
  }

  private List<String> goneStores() {
    return status.storesSilencedBy(late);
  }

  /** For a ledger that has lost nothing. Four of five members start by themselves. */
  private void resume() throws IOException, InterruptedException {
    if (!goneStores().isEmpty()) {
      new ForcedStarts(ledger).goOnWithout(late);
    } else if (members.size() == 3 && without(members, late).size() == 2) {
      ledger.run("ledger-override");
    }
  }

  /** A command that may not be enough. It must do no harm. */
  private void tryToResume() throws InterruptedException {
    try {
      ledger.run(
          goneStores().isEmpty()
              ? new String[] {"ledger-override"}
              : ForcedStarts.of(goneStores()));
      workload.memos().readEverywhere();
    } catch (IOException refused) {
      operator.log().accept(String.valueOf(refused.getMessage()));
    }
  }

  private void rebuild() throws IOException, InterruptedException {
    ledger.rebuildWithout(late);
    workload.memos().readEverywhere();
  }
}
