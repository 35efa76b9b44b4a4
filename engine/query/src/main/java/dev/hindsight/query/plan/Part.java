package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Moves that make one stage: a fragment if there is a site, else one item at the gateway.
 *
 * @param join makes the stage's plan, if its moves are joined in a way of their own
 */
record Part(
    List<Choices.Move> moves,
    @Nullable Site site,
    Bound before,
    @Nullable Function<RowDemand, Plan> join) {
  /** The keys and matches that may be asked for in vain, to save a round. */
  private static final double WASTE_FOR_A_ROUND = 24;

  /** How far from 1 the fan-out of an attribute may be. */
  private static final double ATTRIBUTE_SPREAD = 0.2;

  Part(List<Choices.Move> moves, @Nullable Site site, Bound before) {
    this(moves, site, before, null);
  }

  /** Throws unless the moves are a legal order of the whole block. */
  static void checkLegal(Block block, List<Choices.Move> moves, Bound entry) {
    Slots placed = Slots.NONE;
    Bound bound = entry;
    for (Choices.Move move : moves) {
      Item item = block.items().get(move.position());
      if (placed.has(move.position())
          || !item.canRun(placed, bound.certain())
          || !Optimizer.methods(item, bound.certain(), bound.possible()).contains(move.method())) {
        throw new IllegalArgumentException("these choices are not legal for the shape");
      }
      placed = placed.with(move.position());
      bound = bound.after(item);
    }
    if (moves.size() != block.items().size()) {
      throw new IllegalArgumentException("these choices leave out items of the shape");
    }
  }

  /**
   * Cuts some of a block's moves into parts.
   *
   * @param mode null inside a fragment, from where nothing travels further
   */
  static List<Part> cut(
      Block block,
      List<Choices.Move> moves,
      Bound entry,
      Sources sources,
      PlanBuilder.@Nullable Mode mode) {
    List<Part> parts = new ArrayList<>();
    Bound bound = entry;
    Site open = null;
    for (Choices.Move move : moves) {
      Item item = block.items().get(move.position());
      boolean whole = Optimizer.sendsAll(item, move.method());
      Site longer =
          open == null || !(whole || joinsStar(open, block, move))
              ? null
              : open.extend(item, bound.certain(), bound.possible(), sources);
      if (longer != null) {
        parts.getLast().moves.add(whole ? move : move.withAllKeys());
        open = longer;
      } else {
        boolean travels =
            mode != null
                && (mode == PlanBuilder.Mode.FRAGMENTS || item.operation() instanceof Pattern);
        Site site = travels ? Site.start(item, bound.certain(), bound.unit(), sources) : null;
        if (site != null) {
          site = site.forMatches(move.rows() * move.fanOut(), bound.certain(), sources);
        }
        parts.add(new Part(new ArrayList<>(List.of(move)), site, bound));
        open = mode == PlanBuilder.Mode.FRAGMENTS && whole ? site : null;
      }
      bound = bound.after(item);
    }
    return parts;
  }

  /**
   * Whether a pattern that was to fetch lists is better joined in the fragment before it. A plan
   * may have been chosen before its star was proven. And an attribute adds no rows there, where the
   * gateway would get each subject again, and hash it.
   */
  private static boolean joinsStar(Site open, Block block, Choices.Move move) {
    return block.item(move).operation() instanceof Pattern pattern
        && (open.subjects() == Subjects.COLOCATED
            || (pattern.subject().equals(open.subject())
                && fetchesAttribute(block, move, pattern)));
  }

  /** Whether it fetches about one value for each subject, which no other pattern joins on. */
  private static boolean fetchesAttribute(Block block, Choices.Move move, Pattern pattern) {
    return move.method() == Choices.Method.FETCH
        && Math.abs(move.catalogFanOut() - 1) < ATTRIBUTE_SPREAD
        && pattern.object() instanceof Operand.Variable(int value)
        && block.items().stream()
                .filter(item -> !item.isEager() && item.variables().mentioned().has(value))
                .count()
            == 1;
  }

  /** The earlier stages whose input already has this one's keys. */
  static Plan.Anchor anchor(Block block, List<Part> parts, int at) {
    Part part = parts.get(at);
    Choices.Move move = part.moves.getFirst();
    Item item = block.item(move);
    if (item.isEager()) {
      return Plan.Anchor.NONE;
    }
    Slots keys = Optimizer.keys(item, move.method(), part.before.possible());
    double perRow = 1 + move.fanOut();
    int likely = at;
    int earliest = at;
    for (int earlier = at - 1; earlier >= 0; earlier--) {
      if (parts.get(earlier).before.certain().containsAll(keys)) {
        earliest = earlier;
        double surplus = parts.get(earlier).moves.getFirst().rows() - move.rows();
        if (move.rows() >= 0.3 && surplus * perRow <= WASTE_FOR_A_ROUND + move.rows() / 2) {
          likely = earlier;
        }
      }
    }
    return new Plan.Anchor(likely, earliest, perRow);
  }

  /** The stages of its fragment. */
  List<Part> inside(Block block, Bound entry) {
    List<Part> stages = new ArrayList<>();
    Bound bound = entry;
    for (Choices.Move move : moves) {
      stages.add(new Part(List.of(move), null, bound));
      bound = bound.after(block.items().get(move.position()));
    }
    return stages;
  }

  /** How many rows it is expected to give. */
  double rows() {
    double rows = moves.getFirst().rows();
    for (Choices.Move move : moves) {
      rows *= move.fanOut();
    }
    return rows;
  }

  Slots mentioned(Block block) {
    Slots all = Slots.NONE;
    for (Choices.Move move : moves) {
      all = all.plus(block.items().get(move.position()).variables().mentioned());
    }
    return all;
  }
}
