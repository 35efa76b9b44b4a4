package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Moves GRAPH with a variable down to the patterns, so that the graph is one more column of each
 * row, and nothing loops over graphs.
 *
 * <pre>
 * graph ?g                      optional
 *   optional              =>      graph ?g { :s :p ?o }
 *     :s :p ?o                    graph ?g { :s :q ?x }
 *     :s :q ?x
 * </pre>
 *
 * <p>Each piece that it returns binds the column in every solution. GRAPH is left around triples,
 * closures and the empty group. It also stays around a LIMIT, which counts in each graph, around a
 * search or a LATERAL, and around a MINUS whose sides may share no other variable. Those run once
 * in each graph that can match.
 */
final class GraphColumn {
  private final ShapeNumbers numbering;
  private final Variables.Analysis analysis;
  private final Volatility volatility;
  private final Operand.Variable column;
  private final Set<Algebra> leaves;
  private final Slots substituted;
  private int enclosingExists;

  /** It adds to {@code leaves} each GRAPH that it leaves, which must not be rewritten again. */
  GraphColumn(
      ShapeNumbers numbering,
      Variables.Analysis analysis,
      Volatility volatility,
      Set<Algebra> leaves,
      Operand.Variable column,
      Slots substituted) {
    this.numbering = numbering;
    this.analysis = analysis;
    this.volatility = volatility;
    this.leaves = leaves;
    this.column = column;
    this.substituted = substituted;
  }

  /** Whether a path can be walked before its graph is known, since each solution needs a triple. */
  static boolean findsItsGraph(Algebra.Closure path, Slots substituted) {
    return !path.reflexive()
        || (path.subject() instanceof Operand.Variable
            && path.object() instanceof Operand.Variable
            && !substituted.meets(Slots.of(path.subject(), path.object())));
  }

  /** What means the same as GRAPH around some algebra. */
  Algebra rewrite(Algebra input) {
    if (onlyJoinsColumn(input)) {
      return placed(input);
    }
    // The body must not see the graph's name, so that joins it afterwards.
    Operand.Variable hidden = numbering.variable();
    return new Algebra.Extend(
        new GraphColumn(numbering, analysis, volatility, leaves, hidden, substituted).placed(input),
        column.slot(),
        hidden);
  }

  private Algebra placed(Algebra algebra) {
    if (ignoresGraph(algebra)) {
      return joined(List.of(algebra));
    }
    return switch (algebra) {
      case Algebra.Triple _,
          Algebra.Graph _,
          Algebra.PathSearch _,
          Algebra.Lateral _,
          Algebra.ForEach _ ->
          leaf(algebra);
      case Algebra.Closure _ -> joined(List.of(algebra));
      case Algebra.Join(var inputs) -> joined(inputs);
      case Algebra.Union(var inputs) ->
          new Algebra.Union(inputs.stream().map(this::placed).toList());
      case Algebra.LeftJoin(var left, var right, var conditions) ->
          new Algebra.LeftJoin(placed(left), placedUnlessAlike(right), placed(conditions));
      case Algebra.Minus minus -> minus(minus);
      case Algebra.Filter(var input, var conditions) ->
          new Algebra.Filter(placed(input), placed(conditions));
      case Algebra.Extend(var input, int slot, var value) ->
          new Algebra.Extend(placed(input), slot, placed(value));
      case Algebra.Project(var input, var slots) ->
          new Algebra.Project(placed(input), withColumn(slots));
      case Algebra.Distinct(var input) -> new Algebra.Distinct(placed(input));
      // With no LIMIT above it, an order inside GRAPH has no effect.
      case Algebra.Order(var input, _) -> placed(input);
      case Algebra.Group group ->
          group.keys().isEmpty() ? totals(group) : grouped(group, group.aggregates());
      case Algebra.Window(var input, _, _) -> inEachGraph(algebra, input);
      case Algebra.Values _, Algebra.Table _, Algebra.Service _ ->
          throw new IllegalArgumentException("it is the same in every graph: " + algebra);
    };
  }

  private Algebra placedUnlessAlike(Algebra algebra) {
    return ignoresGraph(algebra) ? algebra : placed(algebra);
  }

  private List<Expression> placed(List<Expression> expressions) {
    return expressions.stream().map(this::placed).toList();
  }

  private Expression placed(Expression expression) {
    return switch (expression) {
      case Operand operand -> operand;
      case Expression.Call(var function, var arguments) ->
          new Expression.Call(function, placed(arguments));
      case Expression.Exists(Algebra pattern) -> {
        enclosingExists++;
        Algebra inner = placedUnlessAlike(pattern);
        enclosingExists--;
        yield new Expression.Exists(inner);
      }
    };
  }

  /** What binds the column comes first, since a path may have to wait for it. */
  private Algebra joined(List<Algebra> inputs) {
    List<Algebra> binders = new ArrayList<>();
    List<Algebra> others = new ArrayList<>();
    for (Algebra input : inputs) {
      if (input instanceof Algebra.Closure path) {
        (findsItsGraph(path, substituted) ? binders : others).add(leaf(path));
      } else if (ignoresGraph(input)) {
        others.add(input);
      } else {
        binders.add(placed(input));
      }
    }
    // A search may in turn wait for what a path binds.
    boolean hasWaitingPath = others.stream().anyMatch(leaves::contains);
    if (binders.stream().allMatch(it -> hasWaitingPath && !analysis.of(it).endpoints().isEmpty())) {
      binders.addFirst(everyGraph());
    }
    binders.addAll(others);
    return new Algebra.Join(binders);
  }

  private Algebra everyGraph() {
    return leaf(new Algebra.Join(List.of()));
  }

  private Algebra leaf(Algebra body) {
    Algebra leaf = new Algebra.Graph(column, body);
    leaves.add(leaf);
    return leaf;
  }

  private Algebra minus(Algebra.Minus minus) {
    Variables left = analysis.of(minus.left());
    Variables right = analysis.of(minus.right());
    if (!left.possible().meets(right.possible())) {
      return placed(minus.left());
    }
    return left.certain().meets(right.certain()) || ignoresGraph(minus.right())
        ? new Algebra.Minus(placed(minus.left()), placedUnlessAlike(minus.right()))
        : inEachGraph(minus, minus.left());
  }

  /** Runs a body in each graph where a part of it has a solution. */
  private Algebra inEachGraph(Algebra body, Algebra part) {
    Algebra loop = leaf(body);
    // On its own, the part would not see what an EXISTS substitutes, or might come out otherwise.
    return enclosingExists > 0 || !substituted.isEmpty() || !volatility.isRepeatable(part)
        ? loop
        : new Algebra.Join(
            List.of(new Algebra.Group(placed(part), List.of(column.slot()), List.of()), loop));
  }

  private Algebra grouped(Algebra.Group group, List<Aggregate> aggregates) {
    return new Algebra.Group(
        placed(group.input()),
        withColumn(group.keys()),
        aggregates.stream().map(it -> it.with(it.slot(), placed(it.arguments()))).toList());
  }

  /** With no keys, each graph has one group, even of nothing. */
  private Algebra totals(Algebra.Group group) {
    Operand.Variable rows = numbering.variable();
    List<Aggregate> found = new ArrayList<>();
    group
        .aggregates()
        .forEach(it -> found.add(it.with(numbering.variable().slot(), it.arguments())));
    found.add(new Aggregate(rows.slot(), Aggregate.Kind.COUNT, false, true, List.of(), ""));
    Algebra result = new Algebra.LeftJoin(everyGraph(), grouped(group, found), List.of());
    for (int i = 0; i < group.aggregates().size(); i++) {
      Expression value = new Operand.Variable(found.get(i).slot());
      Expression ofNothing =
          switch (found.get(i).kind()) {
            case COUNT, SUM, AVG -> new Operand.Constant(Term.integer(0));
            case GROUP_CONCAT -> new Operand.Constant(Term.string(""));
            default -> value;
          };
      Expression any = new Expression.Call("bound", List.of(rows));
      result =
          new Algebra.Extend(
              result,
              group.aggregates().get(i).slot(),
              new Expression.Call("if", List.of(any, value, ofNothing)));
    }
    return result;
  }

  private List<Integer> withColumn(List<Integer> slots) {
    return Stream.concat(slots.stream(), Stream.of(column.slot())).distinct().toList();
  }

  /** Whether it has the same solutions in every graph. */
  private boolean ignoresGraph(Algebra algebra) {
    return switch (algebra) {
      case Algebra.Triple _, Algebra.Closure _, Algebra.PathSearch _ -> false;
      case Algebra.Graph _ -> !volatility.draws(algebra);
      default ->
          algebra.operands().stream().allMatch(this::ignoresGraph)
              && algebra.expressions().stream()
                  .allMatch(each -> !each.hasExists() && each.isDeterministic());
    };
  }

  /** Whether nothing could tell that the column was bound before its patterns bound it. */
  private boolean onlyJoinsColumn(Algebra algebra) {
    boolean hidden =
        switch (algebra) {
          case Algebra.Closure _, Algebra.PathSearch _, Algebra.Lateral _ ->
              analysis.of(algebra).mentioned().has(column);
          case Algebra.LeftJoin _, Algebra.Minus _, Algebra.Filter _, Algebra.Extend _ ->
              analysis.added(algebra).mentioned().has(column) && mayLack(algebra);
          case Algebra.Project(_, var slots) -> slots.contains(column.slot()) && mayLack(algebra);
          case Algebra.Group(_, var keys, _) -> keys.contains(column.slot()) && mayLack(algebra);
          default -> false;
        };
    return algebra instanceof Algebra.Graph
        || (!hidden && algebra.operands().stream().allMatch(this::onlyJoinsColumn));
  }

  private boolean mayLack(Algebra algebra) {
    return !analysis.of(algebra.operands().getFirst()).certain().has(column);
  }
}
