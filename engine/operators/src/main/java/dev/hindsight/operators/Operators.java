package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Turns plans into operators, and holds those that are a few lines long. */
public final class Operators {
  /** An expression costs about as much as handling this many rows. */
  private static final int EXPRESSION_EFFORT = 16;

  private Operators() {}

  public static Operator compile(Plan plan) {
    return switch (plan) {
      case Plan.Match match -> new MatchOperator(match, false);
      case Plan.Count(var pattern, var slot) -> new MatchOperator(pattern, false).counting(slot);
      case Plan.Sample sample -> new SampleOperator(sample);
      case Plan.Sequence sequence -> new SequenceOperator(sequence.stages());
      case Plan.Conjunction conjunction -> new ConjunctionOperator(conjunction);
      case Plan.Pipeline pipeline -> new PipelineOperator(pipeline);
      case Plan.Filter(var condition) -> new FilterOperator(new Evaluation(condition));
      case Plan.Membership membership -> new MembershipOperator(membership);
      case Plan.Bind(var slot, var value) -> new BindOperator(slot, new Evaluation(value));
      case Plan.LeftJoin(var right, var origin) -> new LeftJoinOperator(compile(right), origin);
      case Plan.Exists(var pattern, var origin, var mark) ->
          new ExistsOperator(compile(pattern), origin, mark);
      case Plan.Union(var branches) ->
          new UnionOperator(branches.stream().map(Operators::compile).toList());
      case Plan.Values values -> new HashJoinOperator(values(values), values.slots());
      case Plan.HashJoin(var right, var slots) -> new HashJoinOperator(compile(right), slots);
      case Plan.ValueJoin join -> new ValueJoinOperator(join);
      case Plan.Minus(var right, var slots) -> minus(new HashJoinOperator(compile(right), slots));
      case Plan.Closure closure -> new ClosureOperator(closure);
      case Plan.Reaches reaches -> new ReachesOperator(reaches);
      case Plan.PathCount count -> new PathCountOperator(count);
      case Plan.Edges(var step, int from, int to, int mostNodes) ->
          new EdgesOperator(compile(step), from, to, mostNodes);
      case Plan.ForEach(var slot, var parameter, var body) ->
          forEach(slot, parameter, compile(body));
      case Plan.Seeded(var body, var keys, var slots) ->
          new SeededOperator(compile(body), keys, slots);
      case Plan.Correlated(var body, var keys, var slots) ->
          new CorrelatedOperator(compile(body), keys, slots);
      case Plan.Group _, Plan.Order _, Plan.Distinct _ -> gathering(plan, false);
      case Plan.Cutoff cutoff -> new CutoffOperator(cutoff, true);
      case Plan.Window(var input, var offset, var limit) ->
          new WindowOperator(compile(input), offset, limit);

      case Plan.External(var operator) -> operator;
    };
  }

  /**
   * For a reader of some slots. A lone scan whose objects are read, and not its subjects, goes in
   * the order of objects: equal ones then come together, and the dictionary is read from front to
   * back.
   */
  public static Operator compileFor(Plan plan, int[] read) {
    Predicate<Operand> isRead =
        place ->
            place instanceof Operand.Variable(int slot)
                && Arrays.stream(read).anyMatch(each -> each == slot);
    return switch (plan) {
      case Plan.Sequence(var stages) when stages.size() == 1 ->
          new SequenceOperator(stages, compileFor(stages.getFirst().plan(), read));
      case Plan.Match match
          when match.subject() instanceof Operand.Variable
              && !isRead.test(match.subject())
              && isRead.test(match.object()) ->
          new MatchOperator(match, true);
      default -> compile(plan);
    };
  }

  /** The operators of plans that each feed the next. */
  static Operator[] compileInTurn(List<Plan> plans) {
    Operator[] operators = new Operator[plans.size()];
    Arrays.setAll(
        operators,
        at ->
            plans.get(at) instanceof Plan.Match match
                    && match.object() instanceof Operand.Variable(int object)
                    && at + 1 < operators.length
                    && plans.get(at + 1) instanceof Plan.Filter(var condition)
                    && condition.slots().anyMatch(slot -> slot == object)
                ? new MatchOperator(match, true).skipping(plans.subList(at + 1, plans.size()))
                : compile(plans.get(at)));
    return operators;
  }

  /**
   * A sort, group or DISTINCT that moves to disk when memory is short. What reads its rows may hold
   * ids from one batch to the next only as a {@link IdHolder}.
   */
  public static Operator spilling(Plan plan) {
    return gathering(plan, true);
  }

  /**
   * Lets the run forget the terms that were computed from each batch. The batches may hold only a
   * copy's own ids, and what reads the rows may hold others only as an {@link IdHolder}.
   */
  public static Operator forgetting(Plan plan) {
    return new ForgettingOperator(plan, compile(plan));
  }

  /**
   * Lets the run forget the terms that are computed from a plan's rows, whatever ids the plan
   * holds. It must be given the one empty row, and its reader is bound as that of {@link
   * #spilling}.
   *
   * @param countSlot as in a {@link Plan.Group}
   */
  public static Operator spooling(Plan plan, int countSlot) {
    return new SpoolOperator(plan, compile(plan), countSlot);
  }

  private static Operator gathering(Plan plan, boolean spills) {
    return switch (plan) {
      case Plan.Group group -> new GroupOperator(group, spills);
      case Plan.Order order -> new OrderOperator(order, spills);
      case Plan.Distinct(var input, var slots) -> {
        Operator source = compile(input);
        yield new DistinctOperator(source, slots, spills, source instanceof OrderOperator);
      }
      default -> throw new IllegalArgumentException("it gathers no rows: " + plan);
    };
  }

  private static Operator values(Plan.Values values) {
    return (run, unit, sink) -> {
      int[][] columns = unit.columns().clone();
      List<List<Operand>> rows = values.rows();
      for (int i = 0; i < values.slots().length; i++) {
        int[] column = new int[rows.size()];
        for (int row = 0; row < column.length; row++) {
          column[row] = run.constant(rows.get(row).get(i));
          run.spend(1);
        }
        columns[values.slots()[i]] = column;
      }
      return new Batch(columns, rows.size()).pushTo(sink);
    };
  }

  /** Joins a long table, which is never sent to a replica. */
  public static Operator table(Algebra.Table table) {
    int[] slots = table.slots().stream().mapToInt(Integer::intValue).toArray();
    Operator rows =
        (run, unit, sink) -> {
          int[][] columns = unit.columns().clone();
          for (int slot : slots) {
            columns[slot] = new int[table.size()];
          }
          int[] cells = {0};
          PackedRows.forEachCell(
              requireNonNull(run.term(table.rows())),
              cell -> {
                int at = cells[0]++;
                if (cell.length() > 0) {
                  columns[slots[at % slots.length]][at / slots.length] =
                      run.terms().intern(cell.array(), cell.offset(), cell.length());
                }
                run.passed(1);
              });
          return sink.accept(new Batch(columns, cells[0] / slots.length));
        };
    return new TableOperator(table.rows(), slots, new HashJoinOperator(rows, slots));
  }

  private static Operator minus(HashJoinOperator right) {
    return (run, input, sink) -> right.table(run, input).subtractFrom(run, input).pushTo(sink);
  }

  private static Operator forEach(int slot, int parameter, Operator body) {
    return (run, input, sink) -> {
      for (Batch rows : input.partition(new int[] {slot})) {
        run.spend(EXPRESSION_EFFORT);
        if (rows.value(slot, 0) != Terms.UNBOUND
            && !run.withParameter(
                parameter,
                run.terms().term(rows.value(slot, 0)),
                sink,
                later -> body.run(run, rows, later))) {
          return false;
        }
      }
      return true;
    };
  }
}
