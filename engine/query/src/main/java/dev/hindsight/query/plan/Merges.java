package dev.hindsight.query.plan;

import dev.hindsight.catalog.Counts;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which joins of one plan may merge rows, and tells them what they need to know for that.
 */
final class Merges {
  private final PlanBuilder builder;
  private final Sources sources;
  private final Choices choices;
  private int countSlot = Plan.Group.UNCOUNTED;

  Merges(PlanBuilder builder, Sources sources, Choices choices) {
    this.builder = builder;
    this.sources = sources;
    this.choices = choices;
  }

  private boolean mayMerge(Block block, RowDemand demand) {
    return demand.allowsMerging() && builder.runsAtThirdLevel() && choices.merges(block.id());
  }

  /** A demand, without the counts if they could not be made. */
  RowDemand allowed(RowDemand demand) {
    return demand.counted() && !builder.runsAtThirdLevel() ? demand.listed() : demand;
  }

  /** Where the rows for a demand have their counts. A subquery starts afresh, so all share them. */
  int countSlot(RowDemand demand) {
    return demand.counted() ? slot() : Plan.Group.UNCOUNTED;
  }

  private int slot() {
    for (int left = countSlot < 0 ? Plan.Merging.SLOTS : 0; left > 0; left--) {
      countSlot = builder.freshSlot() - (Plan.Merging.SLOTS - 1);
    }
    return countSlot;
  }

  /** A modifier that heeds the counts of rows which were made for a demand. */
  Plan counting(Plan modifier, RowDemand below) {
    return modifier instanceof Plan.Group group
        ? new Plan.Group(group.input(), group.keys(), group.aggregates(), countSlot(below))
        : modifier;
  }

  /**
   * For a join of a block's items; null if it must list its solutions.
   *
   * @param moves its members, if it may reorder them
   */
  Plan.@Nullable Merging of(Block block, List<Choices.Move> moves, RowDemand demand) {
    if (!mayMerge(block, demand)) {
      return null;
    }
    double[] domains = new double[2 * moves.size()];
    Arrays.fill(domains, Double.POSITIVE_INFINITY);
    for (int at = 0; at < moves.size(); at++) {
      Item item = block.item(moves.get(at));
      if (item.operation() instanceof Pattern pattern && pattern.fixedPredicate() != null) {
        // A copy also gives the matches of stores that are proven to add nothing to the answer.
        long stores = sources.isLocal(item.id()) ? -1L : sources.of(item.id());
        Counts counts =
            CountSums.of(sources.catalog()).tally(pattern.fixedPredicate(), stores).counts();
        domains[2 * at] = (double) Math.max(1, counts.subjects().distinct());
        domains[2 * at + 1] = (double) Math.max(1, counts.objects().distinct());
      }
    }
    return new Plan.Merging(
        slot(),
        demand.counted(),
        demand.readers().stream().map(Slots::toArray).toList(),
        domains,
        choices.blindRows());
  }

  /**
   * The parts in the order that suits merging, or null if nothing could be merged between them.
   *
   * @param kept so many of the first must be given their rows whole
   */
  @Nullable List<Part> ordered(Block block, List<Part> parts, RowDemand demand, int kept) {
    if (parts.size() < 2
        || parts.size() > Plan.Conjunction.MAX_MEMBERS
        || block.mentioned().size() > Plan.Conjunction.MAX_VARIABLES
        || !mayMerge(block, demand)) {
      return null;
    }
    List<Plan.Stage> outlines =
        parts.stream().map(part -> Plan.Stage.uncounted(outline(block, part))).toList();
    int[] order = pipeline(block, parts, outlines, demand, kept).order();
    if (order == null) {
      return null;
    }
    List<Part> ordered = new ArrayList<>();
    Bound bound = parts.getFirst().before();
    for (int at :
        IntStream.range(0, Math.min(kept, order.length)).allMatch(at -> order[at] == at)
            ? order
            : IntStream.range(0, order.length).toArray()) {
      Part part = parts.get(at);
      ordered.add(
          at == ordered.size() && bound.equals(part.before())
              ? part
              : new Part(part.moves(), part.site(), bound, part.join()));
      for (Choices.Move move : part.moves()) {
        bound = bound.after(block.item(move));
      }
    }
    return ordered;
  }

  /** Enough of a part's plan to tell whether it is a local pattern, or reads no index. */
  private static Plan outline(Block block, Part part) {
    if (part.moves().size() > 1 || part.site() != null) {
      return new Plan.Sequence(List.of());
    }
    return switch (block.item(part.moves().getFirst()).operation()) {
      case Pattern pattern -> pattern.match(false);
      case Operation.Test _, Operation.Assign _ -> new Plan.Values(new int[0], List.of(List.of()));
      default -> new Plan.Sequence(List.of());
    };
  }

  /** The stages of some parts, as a join that merges its rows. */
  Plan.Pipeline pipeline(
      Block block, List<Part> parts, List<Plan.Stage> stages, RowDemand demand, int kept) {
    List<Plan.Member> members = new ArrayList<>();
    long pinned = (1L << kept) - 1;
    for (int at = 0; at < parts.size(); at++) {
      Slots binds = Slots.NONE;
      double fanOut = 1;
      long after = 0;
      for (Choices.Move move : parts.get(at).moves()) {
        Item item = block.item(move);
        binds = binds.plus(item.variables().certain());
        fanOut *= move.fanOut();
        pinned |= item.repeatable() ? 0 : 1L << at;
        for (int other = 0; other < at; other++) {
          after |=
              parts.get(other).moves().stream()
                      .anyMatch(earlier -> item.after().has(earlier.position()))
                  ? 1L << other
                  : 0;
        }
      }
      members.add(
          new Plan.Member(
              stages.get(at).plan(),
              stages.get(at).item(),
              parts.get(at).mentioned(block).toArray(),
              binds.toArray(),
              new int[0],
              after,
              fanOut));
    }
    return new Plan.Pipeline(
        new Plan.Conjunction(
            members,
            parts.getFirst().before().certain().toArray(),
            demand.live().toArray(),
            demand.distinct(),
            0,
            of(block, List.of(), demand)),
        stages.stream().map(Plan.Stage::anchor).toList(),
        pinned);
  }
}
