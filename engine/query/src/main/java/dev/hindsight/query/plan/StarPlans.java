package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a star on stores that {@linkplain Colocation divide their subjects} as a union. Each store
 * answers the whole star for the subjects that it alone has. For the few shared ones, the gateway
 * joins pattern by pattern.
 *
 * @param blindRows the plan's measure of what is too few rows to weigh orders for
 */
record StarPlans(PlanBuilder builder, Sources sources, Leaves leaves, int blindRows) {
  /** In blind rows. A lone pattern with fewer is not worth a second request to each store. */
  private static final double LEAST_LONE_ROWS = 100;

  /** Whether the part needs this plan, or gains from it. */
  boolean applies(
      Block block, Part part, Site site, RowDemand demand, @Nullable Reduction reduction) {
    if (site.subjects() != Subjects.COLOCATED) {
      return false;
    }
    Choices.Move first = part.moves().getFirst();
    // Stores that may overlap must send every variable, even one that nothing reads.
    boolean sendsLess =
        !demand.distinct()
            && first.method() == Choices.Method.BIND
            && site.subject() instanceof Operand.Variable(int slot)
            && !demand.live().has(slot)
            && !part.before().possible().has(slot)
            && first.rows() * first.fanOut() >= LEAST_LONE_ROWS * blindRows;
    return sendsLess
        || (reduction != null && reduction.groups())
        || part.moves().stream().skip(1).anyMatch(move -> !block.item(move).isEager());
  }

  Plan plan(Block block, Part part, Site site, RowDemand demand, @Nullable Reduction reduction) {
    Operand subject = requireNonNull(site.subject());
    boolean isKey = site.hasSubjectAsKey(part.before().certain());
    Plan whole =
        builder.remote(
            block,
            part,
            site.with(isKey ? Subjects.UNSHARED_KEYS : Subjects.UNSHARED),
            demand,
            reduction);

    List<Part> apart =
        new ArrayList<>(
            Part.cut(
                block,
                part.moves(),
                part.before(),
                sources.with(Colocation.NONE),
                PlanBuilder.Mode.FRAGMENTS));
    if (!isKey) {
      Part first = apart.getFirst();
      Site start = requireNonNull(first.site()).with(Subjects.SHARED);
      apart.set(0, new Part(first.moves(), start, first.before()));
    }
    Plan joined = builder.repeating(() -> builder.stages(block, apart, demand));
    if (reduction != null) {
      joined = reduction.atGateway(joined);
    }
    Operand key = isKey ? subject : null;
    return new Plan.Union(
        List.of(branch(site, key, false, whole), branch(site, key, true, joined)));
  }

  /** Keeps a store's rows of the subjects that its site is for. */
  static Plan picking(Site site, int parameter) {
    return new Plan.Membership(
        requireNonNull(site.subject()), parameter, site.subjects() == Subjects.SHARED, true);
  }

  private Plan branch(Site site, @Nullable Operand key, boolean shared, Plan body) {
    return new Plan.External(
        leaves.starBranch(site.stores(), key, shared, Operators.compile(body)));
  }
}
