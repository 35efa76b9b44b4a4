package dev.hindsight.node.sharding;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.config.Secrets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The steps of a move, each good only for this catalog's layout. Whoever takes them waits in
 * between, for the target to catch up.
 *
 * @param automatic false for an operator's, after which the cluster stands back for a while
 */
public record MoveSteps(Catalog catalog, boolean automatic) {
  /** A change that only raises the layout's epoch. */
  public static final LayoutChange NOTHING = new LayoutChange.SetAddress(Secrets.OPERATOR, "");

  /** For a node that answers but does not catch up. Commands and planners must agree on it. */
  public static final Duration LONGEST_CATCH_UP = Duration.ofHours(6);

  public List<Move> moves() {
    return Moves.of(catalog).all();
  }

  public LayoutChange begin(Move move) {
    boolean follows = shardOf(move).nodes().contains(move.to());
    return guarded(
        follows ? NOTHING : new LayoutChange.AddFollower(move.shard(), move.to()),
        Stream.concat(moves().stream(), Stream.of(move)));
  }

  /** Whether the target must vote before the source can go. */
  public boolean needsPromotion(Move move) {
    return !move.promoted() && shardOf(move).voters().contains(move.from());
  }

  /** For a target that has caught up: promotes it if need be, and otherwise drops the source. */
  public LayoutChange advance(Move move) {
    if (needsPromotion(move)) {
      return guarded(
          new LayoutChange.AddVoter(move.shard(), move.to()),
          Stream.concat(allBut(move), Stream.of(move.afterPromotion())));
    }
    return hasSource(move)
        ? guarded(new LayoutChange.DropNode(move.shard(), move.from()), allBut(move))
        : callOff(move);
  }

  /** An operator who has dropped it meant the shard to have one replica fewer. */
  boolean hasSource(Move move) {
    return shardOf(move).nodes().contains(move.from());
  }

  public LayoutChange callOff(Move move) {
    return guarded(new LayoutChange.DropNode(move.shard(), move.to()), allBut(move));
  }

  /** Any other step, which leaves the moves as they are. */
  LayoutChange beside(LayoutChange step) {
    return guarded(step, moves().stream());
  }

  Shard shardOf(Move move) {
    return catalog.layout().shard(move.shard());
  }

  private Stream<Move> allBut(Move move) {
    return moves().stream().filter(other -> !other.equals(move));
  }

  private LayoutChange guarded(LayoutChange step, Stream<Move> after) {
    long epoch = catalog.layout().epoch();
    return new LayoutChange.Guarded(
        epoch, step, new Moves(automatic ? epoch + 1 : Moves.of(catalog).epoch(), after.toList()));
  }
}
