package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how the gateway joins a part that stores run: key by key, against lists, or with the rows
 * of different keys merged. Where it plans two ways, the run picks one for each batch.
 */
record RemotePlans(
    PlanBuilder builder,
    Sources sources,
    Leaves leaves,
    Choices choices,
    Block block,
    Part part,
    Site site,
    RowDemand demand) {
  /** In blind rows. Fewer rows are just checked, if that was planned. */
  private static final double LEAST_ROWS_FOR_LISTS = 10;

  /** In blind rows. */
  private static final int NODES_READ_AHEAD = 16;

  /** Unless {@code mayHideKeys}, the gateway must see each key that is read, and its rows. */
  Plan plan(boolean mayHideKeys, @Nullable Reduction reduction) {
    Choices.Method method = part.moves().getFirst().method();
    if (reduction != null && reduction.groups() && !part.before().unit()) {
      return grouped(reduction);
    }
    boolean hasChoice = mayHideKeys && reduction == null;
    List<Choices.Method> lists = hasChoice ? listMethods() : List.of();
    if (!lists.isEmpty()) {
      return new Plan.External(
          leaves.listsOrChecks(lists.stream().map(this::by).toList(), by(Choices.Method.BIND)));
    }
    boolean overlaps = PlanBuilder.overlaps(site, demand);
    boolean mayMerge =
        hasChoice && method == Choices.Method.BIND && choices.merges(block.id()) && !overlaps;
    CountedPages pages =
        mayMerge
            ? CountedPages.of(builder, sources, block, part, demand, choices.blindRows())
            : null;
    Leaves.Dispatch dispatch =
        builder.newFragment().dispatch(block, part, method, site, demand, reduction, pages, false);
    boolean isStep = builder.mayShipThirdLevel() && builder.isStepOfWalk(dispatch.fragment());
    Plan sent =
        new Plan.External(
            isStep
                ? leaves.step(dispatch, NODES_READ_AHEAD * choices.blindRows())
                : leaves.remote(dispatch));
    if (reduction != null && overlaps) {
      return new Plan.Distinct(sent, dispatch.fragment().outputs());
    }
    Plan plain = pages == null ? sent : pages.atGateway(sent);
    return mayMerge && builder.mayShipThirdLevel() ? merging(plain) : plain;
  }

  /** Stores group the rows of all keys together, so no key may go in another way. */
  private Plan grouped(Reduction reduction) {
    Slots kept = Slots.of(((Algebra.Group) reduction.modifier()).keys());
    return new Plan.External(
        leaves.merging(
            builder
                .newFragment()
                .dispatch(block, part, Choices.Method.BIND, site, demand, reduction, null, true),
            new Leaves.Merging(
                part.mentioned(block).minus(kept).toArray(),
                (_, groups, sink) -> sink.accept(groups),
                null,
                0)));
  }

  private Leaves.Dispatch by(Choices.Method method) {
    return builder.newFragment().dispatch(block, part, method, site, demand, null, null, false);
  }

  /** The methods by which a pattern may fetch lists, in place of sending whole keys. */
  private List<Choices.Method> listMethods() {
    Choices.Move move = part.moves().getFirst();
    if (!(block.item(move).operation() instanceof Pattern pattern)) {
      return List.of();
    }
    if (move.method() != Choices.Method.BIND) {
      return List.of(move.method());
    }
    return part.moves().size() == 1
            && move.rows() >= LEAST_ROWS_FOR_LISTS * choices.blindRows()
            && pattern.subject() instanceof Operand.Variable(int subject)
            && pattern.object() instanceof Operand.Variable(int object)
            && subject != object
            && part.before().certain().has(subject)
            && part.before().certain().has(object)
        ? List.of(Choices.Method.BIND_SUBJECT, Choices.Method.BIND_OBJECT)
        : List.of();
  }

  private Plan merging(Plan plain) {
    Slots unread = MergedKeys.unread(block, part, demand);
    if (unread.isEmpty()) {
      return plain;
    }
    CountedPages counts =
        demand.distinct()
            ? null
            : new CountedPages(builder.freshSlot(), builder.merges().countSlot(demand));
    return new Plan.External(
        leaves.merging(
            builder
                .newFragment()
                .dispatch(block, part, Choices.Method.BIND, site, demand, null, counts, true),
            MergedKeys.of(part, unread, counts, plain, choices.blindRows())));
  }
}
