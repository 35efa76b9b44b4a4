package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.sparql.reasoning.UnmergedNames.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites each pattern of a shape, and leaves its operators as they are. */
final class ShapeRewriter {
  /**
   * What surrounds a pattern.
   *
   * @param holdsSchema whether its graph is all that the caller may read, and so has the schema
   * @param substituted whether an EXISTS or a LATERAL may give its variables values
   * @param ignoresRepeats whether it cannot matter how often a solution comes. A pattern is then a
   *     plain union, whose repeats a plan may merge wherever that pays.
   */
  record Context(boolean holdsSchema, boolean substituted, boolean ignoresRepeats) {
    Context ignoringRepeats(boolean ignores) {
      return new Context(holdsSchema, substituted, ignores);
    }

    /** For an operator's operands. One that draws at random does so for each repeat. */
    Context below(Algebra operator) {
      boolean ignores =
          switch (operator) {
            case Algebra.Distinct _ -> true;
            case Algebra.Group it -> it.aggregates().stream().allMatch(Aggregate::ignoresRepeats);
            case Algebra.Window it -> it.offset() == 0 && it.limit() <= 1;
            default -> ignoresRepeats;
          };
      return ignoringRepeats(ignores && !new Volatility().drawsForEachRow(operator));
    }
  }

  private final Schema schema;
  private final Identity identity;
  private final Symbols symbols;
  private final MergedTriples stored;
  private final UnmergedNames names;
  private final QueryConstants constants;

  /** See {@link UnmergedNames#graphsChosenIn}, for all that is around the present pattern. */
  private final Set<Integer> chosenGraphs = new HashSet<>();

  /** For the parts of one root. */
  ShapeRewriter(Algebra root, Schema schema, Identity identity, StoredData data, Symbols symbols) {
    this.schema = schema;
    this.identity = identity;
    this.symbols = symbols;
    stored = new MergedTriples(identity, data, symbols);
    names = identity.isEmpty() ? new UnmergedNames() : new UnmergedNames(root);
    constants = new QueryConstants(identity, symbols, names);
  }

  Algebra rewrite(Algebra algebra, Context around) {
    List<Integer> added = new ArrayList<>(names.graphsChosenIn(algebra));
    added.removeIf(slot -> !chosenGraphs.add(slot));
    Algebra rewritten = operator(algebra, around.below(algebra));
    added.forEach(chosenGraphs::remove);
    return rewritten;
  }

  private Algebra operator(Algebra algebra, Context context) {
    return switch (algebra) {
      case Algebra.Triple _, Algebra.Closure _ ->
          join(List.of(algebra), new ArrayList<>(), context);
      case Algebra.Join(var inputs) -> join(inputs, new ArrayList<>(), context);
      case Algebra.Union(var inputs) ->
          Algebras.union(inputs.stream().map(input -> rewrite(input, context)).toList());
      case Algebra.PathSearch it ->
          aboutGraphs(
              it.source(),
              it.destination(),
              List.of(),
              (from, to, _) ->
                  it.with(
                      constants.least(from),
                      constants.least(to),
                      rewrite(it.edge(), new Context(context.holdsSchema, false, true))));
      case Algebra.Lateral(var left, var right) ->
          new Algebra.Lateral(
              // The right side may draw at random for each repeat.
              rewrite(left, context.ignoringRepeats(false)),
              rewrite(right, new Context(context.holdsSchema, true, context.ignoresRepeats)));
      case Algebra.ForEach(int slot, var parameter, var input) ->
          new Algebra.ForEach(slot, parameter, rewrite(input, context));
      case Algebra.LeftJoin it -> optional(it, context);
      case Algebra.Minus(var left, var right) ->
          new Algebra.Minus(rewrite(left, context), rewrite(right, context.ignoringRepeats(true)));
      case Algebra.Filter(var input, var conditions) -> {
        List<Expression> rest = new ArrayList<>(conditions);
        Solutions rows = new Solutions(join(inputsOf(input), rest, context), context);
        List<Expression> tests = rows.values(rest);
        yield Algebras.filter(rows.pattern, tests);
      }
      case Algebra.Extend(var input, int slot, var value) -> {
        Solutions rows = new Solutions(rewrite(input, context), context);
        Expression own = rows.value(value, names.useOf(slot));
        yield new Algebra.Extend(rows.pattern, slot, own);
      }
      case Algebra.Group group -> group(group, context);
      case Algebra.Order(var input, var keys) -> {
        Solutions rows = new Solutions(rewrite(input, context), context);
        List<Algebra.SortKey> own =
            keys.stream()
                .map(
                    key -> new Algebra.SortKey(rows.value(key.value(), Use.OTHER), key.direction()))
                .toList();
        yield new Algebra.Order(rows.pattern, own);
      }
      case Algebra.Values values -> constants.least(values);
      case Algebra.Table table -> constants.least(table);
      case Algebra.Graph(var name, var input) ->
          new Algebra.Graph(
              name,
              rewrite(input, new Context(false, context.substituted, context.ignoresRepeats)));
      case Algebra.Project(var input, var slots) ->
          new Algebra.Project(rewrite(input, context), slots);
      case Algebra.Distinct(var input) -> new Algebra.Distinct(rewrite(input, context));
      case Algebra.Window(var input, long offset, long limit) ->
          new Algebra.Window(rewrite(input, context), offset, limit);
      case Algebra.Service service -> service;
    };
  }

  private Algebra group(Algebra.Group group, Context context) {
    List<Aggregate> distinctly = context.ignoresRepeats ? null : countingDistinctly(group);
    Solutions rows =
        new Solutions(
            rewrite(
                group.input(),
                context.ignoringRepeats(context.ignoresRepeats || distinctly != null)),
            context);
    // A pattern that needs no rewriting keeps its count, which an index may know.
    List<Aggregate> aggregates =
        distinctly == null || rows.pattern.equals(group.input()) ? group.aggregates() : distinctly;
    List<Aggregate> own =
        aggregates.stream()
            .map(
                it ->
                    it.with(
                        it.slot(),
                        it.arguments().stream()
                            .map(value -> rows.value(value, names.useOf(it.slot())))
                            .toList()))
            .toList();
    return new Algebra.Group(rows.pattern, group.keys(), own);
  }

  /**
   * Where triple patterns have one variable beside the keys, a count of their solutions is a count
   * of its distinct values, which is up to three times as quick. Null for any other grouping.
   */
  private static @Nullable List<Aggregate> countingDistinctly(Algebra.Group group) {
    List<Algebra> joined = inputsOf(group.input());
    if (!joined.stream().allMatch(Algebra.Triple.class::isInstance)) {
      return null;
    }
    List<Integer> bound =
        joined.stream()
            .map(Algebra.Triple.class::cast)
            .flatMap(it -> Stream.of(it.subject(), it.predicate(), it.object()))
            .flatMapToInt(Expression::slots)
            .distinct()
            .boxed()
            .toList();
    List<Integer> others = bound.stream().filter(slot -> !group.keys().contains(slot)).toList();
    boolean onlyCounts =
        group.aggregates().stream()
            .map(it -> it.onRowsThatBind(bound::contains))
            .allMatch(it -> it.kind() == Aggregate.Kind.COUNT && it.star() && !it.distinct());
    if (others.size() != 1 || !onlyCounts) {
      return null;
    }
    List<Expression> counted = List.of(new Operand.Variable(others.getFirst()));
    return group.aggregates().stream()
        .map(it -> new Aggregate(it.slot(), it.kind(), true, false, counted, it.separator()))
        .toList();
  }

  private static List<Algebra> inputsOf(Algebra pattern) {
    return pattern instanceof Algebra.Join(var inputs) ? inputs : List.of(pattern);
  }

  /** It takes out of the conditions those that it has tested. */
  private Algebra join(List<Algebra> inputs, List<Expression> conditions, Context context) {
    List<Algebra> rewritten = new ArrayList<>();
    for (Algebra input : inputs) {
      rewritten.add(
          switch (input) {
            case Algebra.Triple(var subject, var predicate, var object) ->
                aboutGraphs(
                    subject,
                    object,
                    conditions,
                    (from, to, tests) ->
                        triple(new Algebra.Triple(from, predicate, to), tests, context));
            case Algebra.Closure it ->
                aboutGraphs(
                    it.subject(),
                    it.object(),
                    conditions,
                    (from, to, _) ->
                        path(
                            new Algebra.Closure(
                                from,
                                to,
                                it.step(),
                                it.from(),
                                it.to(),
                                it.reflexive(),
                                it.transitive()),
                            inputs,
                            context));
            default -> rewrite(input, context);
          });
    }
    return Algebras.join(rewritten);
  }

  /** Rewrites a triple, a path or a search, with some ends in place of its own. */
  private interface Between {
    Algebra ends(Operand from, Operand to, List<Expression> conditions);
  }

  /**
   * What the data says of a graph is said of the least of its group. So an end that the query gives
   * another name of that group matches there too, as it would if the name were written in.
   */
  private Algebra aboutGraphs(
      Operand from, Operand to, List<Expression> conditions, Between pattern) {
    if (!isChosenGraph(from) && !isChosenGraph(to)) {
      return pattern.ends(from, to, conditions);
    }
    return orLeast(
        from,
        start ->
            to.equals(from)
                ? pattern.ends(start, start, new ArrayList<>())
                : orLeast(to, end -> pattern.ends(start, end, new ArrayList<>())));
  }

  private Algebra orLeast(Operand end, Function<Operand, Algebra> pattern) {
    if (!isChosenGraph(end)) {
      return pattern.apply(end);
    }
    Operand.Variable least = symbols.variable();
    Algebra pairs = symbols.table(identity.aliases(), (Operand.Variable) end, least);
    return Algebras.union(
        List.of(
            Algebras.filter(pattern.apply(end), List.of(stored.isNoAlias((Operand.Variable) end))),
            Algebras.join(List.of(pairs, pattern.apply(least)))));
  }

  private boolean isChosenGraph(Expression value) {
    return value instanceof Operand.Variable(int slot) && chosenGraphs.contains(slot);
  }

  /** A condition on its variables alone moves into each branch, where an index may serve it. */
  private Algebra triple(Algebra.Triple triple, List<Expression> conditions, Context context) {
    Operand subject = constants.least(triple.subject());
    Operand predicate = constants.least(triple.predicate());
    Operand object = constants.least(triple.object());
    List<Algebra> branches = branchesOf(subject, predicate, object, context);
    if (branches.equals(List.of(new Algebra.Triple(subject, predicate, object)))) {
      return branches.getFirst();
    }
    List<Expression> own =
        conditions.stream()
            .filter(
                it ->
                    it.isDeterministic()
                        && !it.hasExists()
                        && !constants.computesAlias(it, Use.OTHER))
            .filter(it -> it.slots().findAny().isPresent())
            .filter(it -> it.slots().noneMatch(chosenGraphs::contains))
            .filter(it -> it.slots().allMatch(slot -> mentions(triple, slot)))
            .toList();
    conditions.removeAll(own);
    List<Expression> tests = new Solutions(triple, context).values(own);
    List<Algebra> tested = branches.stream().map(it -> Algebras.filter(it, tests)).toList();
    return context.ignoresRepeats
        ? Algebras.union(tested)
        : Algebras.distinct(tested, subject, predicate, object);
  }

  private static boolean mentions(Algebra.Triple triple, int slot) {
    Operand variable = new Operand.Variable(slot);
    return hasEnd(triple, variable) || triple.predicate().equals(variable);
  }

  private EntailedTriples entailed(Context context) {
    return new EntailedTriples(schema, stored, symbols, context.holdsSchema);
  }

  /** Where nothing can match, the pattern itself says so. */
  private List<Algebra> branchesOf(
      Operand subject, Operand predicate, Operand object, Context context) {
    List<Algebra> branches = entailed(context).of(subject, predicate, object);
    return branches.isEmpty() ? List.of(new Algebra.Triple(subject, predicate, object)) : branches;
  }

  /** The engine takes a walk of no steps between two variables from the stored nodes only. */
  private Algebra path(Algebra.Closure path, List<Algebra> neighbours, Context context) {
    Operand subject = constants.least(path.subject());
    Operand object = constants.least(path.object());
    Algebra step = rewrite(path.step(), new Context(context.holdsSchema, false, true));
    boolean hasStoredNodes =
        identity.isEmpty() && (context.holdsSchema || !schema.entailsClasses());
    if (!path.reflexive()
        || hasStoredNodes
        || !(subject instanceof Operand.Variable from && object instanceof Operand.Variable to)) {
      return new Algebra.Closure(
          subject, object, step, path.from(), path.to(), path.reflexive(), path.transitive());
    }
    List<Algebra> branches = new ArrayList<>();
    branches.add(
        new Algebra.Closure(from, to, step, path.from(), path.to(), false, path.transitive()));
    branches.add(noSteps(from, to, neighbours, context));
    if (context.substituted) {
      // From a value that is given, a walk of no steps needs no node.
      branches.add(alsoAs(given(from), from, to));
      branches.add(alsoAs(given(to), to, from));
    }
    return Algebras.distinct(branches, from, to);
  }

  /**
   * Where a joined pattern binds an end, only its nodes can matter, and they are quicker to find.
   */
  private Algebra noSteps(
      Operand.Variable from, Operand.Variable to, List<Algebra> neighbours, Context context) {
    Algebra.Triple binder =
        neighbours.stream()
            .flatMap(it -> it instanceof Algebra.Triple triple ? Stream.of(triple) : Stream.empty())
            .filter(triple -> hasEnd(triple, from) || hasEnd(triple, to))
            .min(Comparator.comparingLong(ShapeRewriter::variablesIn))
            .orElse(null);
    if (binder == null) {
      return alsoAs(Algebras.union(entailed(context).nodes(from)), from, to);
    }
    Operand.Variable end = hasEnd(binder, from) ? from : to;
    UnaryOperator<Operand> own =
        place ->
            place instanceof Operand.Variable && !place.equals(end)
                ? symbols.variable()
                : constants.least(place);
    List<Algebra> nodes =
        branchesOf(
            own.apply(binder.subject()),
            own.apply(binder.predicate()),
            own.apply(binder.object()),
            context);
    return alsoAs(Algebras.union(nodes), end, end.equals(from) ? to : from);
  }

  private static boolean hasEnd(Algebra.Triple triple, Operand end) {
    return triple.subject().equals(end) || triple.object().equals(end);
  }

  private static long variablesIn(Algebra.Triple triple) {
    return Stream.of(triple.subject(), triple.predicate(), triple.object())
        .filter(Operand.Variable.class::isInstance)
        .count();
  }

  private static Algebra given(Operand.Variable variable) {
    return new Algebra.Filter(
        new Algebra.Join(List.of()), List.of(new Expression.Call("bound", List.of(variable))));
  }

  private static Algebra alsoAs(Algebra pattern, Operand.Variable bound, Operand.Variable other) {
    return bound.equals(other) ? pattern : new Algebra.Extend(pattern, other.slot(), bound);
  }

  private Algebra optional(Algebra.LeftJoin join, Context context) {
    Algebra left = rewrite(join.left(), context);
    Algebra right = rewrite(join.right(), context);
    return new Algebra.LeftJoin(
        left, right, join.conditions().stream().map(it -> onBothSides(it, context)).toList());
  }

  /** Neither side of an OPTIONAL can bind what its condition needs, so an EXISTS does. */
  private Expression onBothSides(Expression condition, Context context) {
    Solutions row = new Solutions(new Algebra.Join(List.of()), context);
    Expression test = row.value(condition, Use.OTHER);
    if (row.isExtended && QueryConstants.callsIri(condition)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "with sameAs, the FILTER of an OPTIONAL cannot call IRI(); BIND its value first");
    }
    return row.isExtended
        ? new Expression.Exists(new Algebra.Filter(row.pattern, List.of(test)))
        : test;
  }

  /** A rewritten pattern, which grows by what the expressions on its solutions need bound. */
  private final class Solutions {
    private final Context context;
    Algebra pattern;
    boolean isExtended;

    Solutions(Algebra pattern, Context context) {
      this.pattern = pattern;
      this.context = context;
    }

    List<Expression> values(List<Expression> expressions) {
      return expressions.stream().map(it -> value(it, Use.OTHER)).toList();
    }

    Expression value(Expression expression, Use use) {
      return switch (expression) {
        case Operand graph when use == Use.ID && isChosenGraph(graph) -> least(graph);
        case Operand operand -> constants.least(operand, use);
        case Expression.Exists(Algebra inner) ->
            new Expression.Exists(rewrite(inner, new Context(context.holdsSchema, true, true)));
        case Expression.Call written -> {
          List<Use> uses = names.usesIn(written, use);
          List<Expression> arguments = new ArrayList<>();
          for (int at = 0; at < uses.size(); at++) {
            arguments.add(value(written.arguments().get(at), uses.get(at)));
          }
          Expression.Call call = new Expression.Call(written.function(), List.copyOf(arguments));
          yield constants.mayComputeAlias(call, use) ? least(call) : call;
        }
      };
    }

    private Expression least(Expression value) {
      Operand.Variable least = symbols.variable();
      pattern = constants.bindLeast(pattern, least, value);
      isExtended = true;
      return least;
    }
  }
}
