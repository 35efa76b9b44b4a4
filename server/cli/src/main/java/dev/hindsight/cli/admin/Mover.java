package dev.hindsight.cli.admin;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.sharding.MoveSteps;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Moves replicas for a command. Each move is noted in the ledger, so that a later run, or the
 * cluster itself, finishes one that was interrupted, and adds no second replica.
 */
record Mover(Reconfiguration reconfiguration) {
  private MoveSteps steps() {
    return new MoveSteps(reconfiguration.catalog(), false);
  }

  /** The move of a shard that a node takes part in, whoever began it. */
  Optional<Move> find(Shard shard, String node) {
    return find(steps(), shard.id(), node);
  }

  private static Optional<Move> find(MoveSteps steps, int shard, String node) {
    return steps.moves().stream()
        .filter(
            move -> move.shard() == shard && (move.from().equals(node) || move.to().equals(node)))
        .findAny();
  }

  /** It does nothing if another has changed the shard so that the move makes no more sense. */
  void begin(Shard shard, Move move) throws IOException {
    reconfiguration.requireReplicaNode(move.to());
    reconfiguration.requireInService(shard);
    Optional<Move> other = find(shard, move.to());
    if (other.isPresent()) {
      callOff(shard, other.get());
    }
    reconfiguration.place(
        catalog -> {
          MoveSteps steps = new MoveSteps(catalog, false);
          Shard now = catalog.layout().shard(shard.id());
          boolean free =
              !now.retired()
                  && now.nodes().contains(move.from())
                  && !now.voters().contains(move.to())
                  && find(steps, now.id(), move.from()).isEmpty()
                  && find(steps, now.id(), move.to()).isEmpty();
          return free ? Optional.of(steps.begin(move)) : Optional.empty();
        },
        List.of(move.to()));
  }

  /** It stops early if another takes a step of the move, or splits its shard. */
  void finish(Shard shard, Move move) throws IOException {
    String name = reconfiguration.nameOf(shard);
    reconfiguration.awaitReplica(shard, move.to(), () -> isOver(move));
    if (isOver(move)) {
      return;
    }
    Mirrors.noteAll(reconfiguration.operator());
    Move last = steps().needsPromotion(move) ? move.afterPromotion() : move;
    if (!last.equals(move) && !take(move, MoveSteps::advance)) {
      return;
    }
    reconfiguration.announceReplica(shard, move.to(), last.promoted());
    reconfiguration.requireOthers(shard, move.from());
    if (take(last, MoveSteps::advance)) {
      reconfiguration.awaitLeaving(name, move.from());
    }
  }

  /** A long catch-up outlasts a time without the ledger. */
  private boolean isOver(Move move) {
    return Fiber.await(
        reconfiguration
            .operator()
            .ledger()
            .snapshot()
            .thenApply(catalog -> !Moves.of(catalog).all().contains(move))
            .exceptionally(_ -> false));
  }

  void callOff(Shard shard, Move move) throws IOException {
    reconfiguration.requireOthers(shard, move.to());
    Mirrors.noteAll(reconfiguration.operator());
    if (take(move, MoveSteps::callOff)) {
      reconfiguration.awaitLeaving(reconfiguration.nameOf(shard), move.to());
    }
  }

  private boolean take(Move move, BiFunction<MoveSteps, Move, LayoutChange> step)
      throws IOException {
    return reconfiguration.amend(
        catalog ->
            Optional.of(new MoveSteps(catalog, false))
                .filter(steps -> steps.moves().contains(move))
                .map(steps -> step.apply(steps, move)));
  }
}
