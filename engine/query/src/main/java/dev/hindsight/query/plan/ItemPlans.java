package dev.hindsight.query.plan;

import static dev.hindsight.operators.Plan.Stage.uncounted;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.PathSearchOperator;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.Shortcut;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one item of a block, for the place where the builder is: the gateway, or a store. */
final class ItemPlans {
  private final PlanBuilder builder;
  private final SubqueryPlans subqueries;
  private final Leaves leaves;

  /** How many EXISTS patterns enclose what is being built. */
  private int enclosingExists;

  /** The two ends of the step of each repeated path so far. */
  private final Set<Slots> stepEnds = new HashSet<>();

  ItemPlans(PlanBuilder builder, SubqueryPlans subqueries, Leaves leaves) {
    this.builder = builder;
    this.subqueries = subqueries;
    this.leaves = leaves;
  }

  boolean isInExists() {
    return enclosingExists > 0;
  }

  boolean isWalkedBetween(Slots ends) {
    return stepEnds.contains(ends);
  }

  Plan plan(Item item, Choices.Method method, Bound bound, RowDemand demand) {
    Bound many = bound.repeated();
    RowDemand all = demand.ofAll(demand.live());
    return switch (item.operation()) {
      case Pattern pattern -> {
        pattern.places().forEach(builder::noted);
        if (!builder.isInFragment()) {
          builder.readLocally(pattern);
        }
        yield pattern.match(addsNothing(item, bound, demand));
      }
      case Operation.Walk walk -> {
        if (walk.closure().transitive()) {
          stepEnds.add(Slots.NONE.with(walk.closure().from()).with(walk.closure().to()));
        }
        yield builder
            .planned()
            .ofStep(item, new WalkPlans(builder).plan(walk, method, bound, demand));
      }
      case Operation.Search(var search, Block forward, Block backward) ->
          new Plan.External(
              new PathSearchOperator(
                  search,
                  edges(search.query(), forward, search.query().from()),
                  edges(search.query(), backward, search.query().to())));
      case Operation.Test(var condition) -> new Plan.Filter(builder.noted(condition));
      case Operation.Assign(int slot, var value) -> {
        builder.noted(value);
        Plan.Bind bind = item.assignment(bound.certain());
        if (bind.slot() != slot) {
          builder.takes(item, Shortcut.RENAMED_VALUE);
        }
        yield bind;
      }
      // It can drop no row, and nothing reads what it adds or counts the repeats that it makes.
      case Operation.Extension _ when item.repeatable() && addsNothing(item, bound, demand) ->
          new Plan.Sequence(List.of());
      case Operation.Extension(Block right) ->
          new Plan.LeftJoin(builder.block(right, many, all), builder.freshSlot());
      case Operation.Exists(Block pattern, int mark, var keep) -> {
        enclosingExists++;
        Plan tested = builder.block(pattern, many, RowDemand.all(Slots.NONE, true));
        enclosingExists--;
        yield exists(tested, mark, keep);
      }
      case Operation.Minus(Block right, Slots shared) -> {
        Plan rows =
            new Plan.Distinct(
                builder.block(right, Bound.NOTHING, RowDemand.all(shared, true)), shared.toArray());
        yield new Plan.Minus(
            item.repeatable() ? rows : subqueries.once(rows, Slots.NONE, shared, false),
            shared.toArray());
      }
      case Operation.Union(var branches) ->
          new Plan.Union(
              branches.stream().map(branch -> builder.block(branch, bound, demand)).toList());
      case Operation.Values(Algebra.Values(var columns, var rows), _) -> {
        rows.forEach(row -> row.forEach(builder::noted));
        yield new Plan.Values(columns.stream().mapToInt(Integer::intValue).toArray(), rows);
      }
      case Operation.Values(var table, _) ->
          new Plan.External(Operators.table((Algebra.Table) table));
      case Operation.Subquery subquery ->
          subqueries.joined(
              item, subquery.within(bound.possible()), method, bound, demand, isInExists());
      case Operation.Service service -> subqueries.service(item, service, bound, demand);
      case Operation.GraphNames(int slot, Block probe, Block scan) -> {
        Plan exists =
            exists(
                builder.block(probe, bound.after(item), RowDemand.all(Slots.NONE, true)),
                builder.freshSlot(),
                true);
        RowDemand names =
            new RowDemand(demand.live().with(slot), demand.distinct(), demand.rows(), false);
        yield bound.certain().has(slot)
            ? exists
            : new Plan.External(
                leaves.graphNames(
                    slot,
                    Operators.compile(exists),
                    Operators.compile(builder.block(scan, bound, names))));
      }
      case Operation.ForEach each when !bound.possible().has(each.slot()) ->
          throw new HindsightException(
              ErrorCode.QUERY_SYNTAX,
              "text:query needs its words as a string, or as a variable that another pattern binds");
      case Operation.ForEach(int slot, int parameter, Block body) ->
          new Plan.ForEach(slot, parameter, builder.block(body, many, all));
    };
  }

  /** Whether all that the item could make of one row looks alike to the rest of the plan. */
  private static boolean addsNothing(Item item, Bound bound, RowDemand demand) {
    return demand.distinct()
        && !demand.live().meets(item.variables().possible().minus(bound.certain()));
  }

  /** The edges of a path search, for rows that bind one of their ends. */
  private Plan edges(PathQuery query, Block pattern, int given) {
    Slots end = Slots.NONE.with(given);
    Slots read = Slots.of(query.labels()).with(query.from()).with(query.to());
    return builder.block(pattern, new Bound(end, end, false), RowDemand.all(read, true));
  }

  Plan exists(Plan pattern, int mark, @Nullable Boolean keep) {
    Plan exists = new Plan.Exists(pattern, builder.freshSlot(), mark);
    if (keep == null) {
      return exists;
    }
    Expression marked = new Operand.Variable(mark);
    return new Plan.Sequence(
        List.of(
            uncounted(exists),
            uncounted(
                new Plan.Filter(keep ? marked : new Expression.Call("!", List.of(marked))), mark)));
  }
}
