package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.algebra.Volatility;
import dev.hindsight.wire.DeepStacks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Flattens algebra into {@link Block}s, so that the optimizer can reorder as much as SPARQL allows.
 * If something outside an operand could bind one of its {@linkplain BlockDraft fragile} variables
 * earlier, the operand becomes a block of its own that hides them. An operand that {@linkplain
 * Volatility draws} becomes a subquery, unless nothing is joined before it.
 */
final class Normalizer {
  private static final Algebra NOTHING = new Algebra.Join(List.of());

  private final Variables.Analysis analysis = new Variables.Analysis();
  private final Volatility volatility = new Volatility();
  private final DrawKeys drawKeys = new DrawKeys(volatility, analysis);
  private final SearchInputs searchInputs = new SearchInputs(analysis);

  /** By their bodies, the GRAPHs that are planned more than once, as their copies share them. */
  private final IdentityHashMap<Algebra, Algebra> copiedGraphs = new IdentityHashMap<>();

  /** The numbers of the subqueries that are planned more than once. */
  private final IdentityHashMap<Algebra, Integer> originals = new IdentityHashMap<>();

  private final Set<Algebra> graphLeaves = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The OPTIONALs that are being flattened below a filter which drops every row that they extend.
   */
  private final Set<Algebra> negations = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Shape shape;
  private final ShapeNumbers numbering;
  private final ExistsCases existsCases;
  private int chainLength;

  private Normalizer(Shape shape) {
    this.shape = shape;
    numbering = new ShapeNumbers(shape);
    existsCases = new ExistsCases(numbering, analysis, this::block);
  }

  static QueryBlocks outline(Shape shape) {
    Normalizer normalizer = new Normalizer(shape);
    return normalizer.numbering.outline(normalizer.block(shape.root(), Context.TOP));
  }

  private Block block(Algebra algebra, Context context) {
    BlockDraft draft = new BlockDraft(numbering);
    flatten(draft, algebra, Slots.NONE, context);
    return draft.finishHiding(context);
  }

  /** Adds the items of some algebra. Earlier items, or the input, may bind {@code outside}. */
  private void flatten(BlockDraft draft, Algebra algebra, Slots outside, Context around) {
    Context context = draft.isEmpty() ? around : around.following();
    Variables variables = analysis.of(algebra);
    switch (algebra) {
      case Algebra.Triple(var subject, var predicate, var object) ->
          draft.add(
              new Pattern(subject, predicate, object, context.graph()),
              variables.join(Variables.bound(Slots.of(context.graph()))));
      case Algebra.Closure closure -> walk(draft, closure, context, NodeProofs.Proof.NONE);
      case Algebra.PathSearch search -> {
        Context apart = context.apart(Slots.NONE).following();
        draft.add(
            new Operation.Search(search, block(search.edge(), apart), block(search.edge(), apart)),
            variables);
      }
      case Algebra.ForEach(int slot, var parameter, var input) ->
          draft.add(
              new Operation.ForEach(slot, parameter.index(), block(input, context.unjoined())),
              variables);
      case Algebra.Join(var inputs) -> {
        Slots earlier = outside;
        Context joined = context.knowing(variables.nodes());
        NodeProofs proofs = new NodeProofs(inputs, analysis, context.substituted());
        for (Algebra input : bindersFirst(inputs)) {
          if (input instanceof Algebra.Closure closure) {
            walk(draft, closure, joined, proofs.of(closure));
          } else {
            flatten(draft, input, earlier, joined);
          }
          earlier = earlier.plus(analysis.of(input).possible());
        }
      }
      case Algebra.Union(var inputs) ->
          draft.add(
              new Operation.Union(inputs.stream().map(input -> block(input, context)).toList()),
              variables);
      case Algebra.Values values ->
          draft.add(new Operation.Values(values, values.rows().size()), variables);
      case Algebra.Table table -> draft.add(new Operation.Values(table, table.size()), variables);
      case Algebra.Service service ->
          draft.addDependent(
              new Operation.Service(
                  service, context.substituted().and(Slots.of(service.sensitive()))),
              variables,
              variables.possible());
      case Algebra.Graph(Operand.Variable name, var input)
          when !graphLeaves.contains(algebra) && !isConjunctive(input, name) ->
          flatten(draft, inColumn(name, input, context), outside, context);
      case Algebra.Graph(var name, var input) -> graph(draft, name, input, outside, context);
      case Algebra.Project(var input, _)
          when !(input instanceof Algebra.Order)
              && !(context.keepsSubqueries() && volatility.draws(input)) ->
          flatten(draft, input, outside, context);
      // Repeats and order mean nothing to an EXISTS, and a subquery might run once for each row.
      case Algebra.Distinct(var input) when context.existence() ->
          flatten(draft, input, outside, context);
      case Algebra.Project(Algebra.Order(var input, _), _) when context.existence() ->
          flatten(draft, input, outside, context);
      case Algebra.Project _,
          Algebra.Group _,
          Algebra.Order _,
          Algebra.Distinct _,
          Algebra.Window _ ->
          draft.add(subquery(algebra, context), variables);
      case Algebra.LeftJoin(var left, _, _) -> tail(draft, algebra, left, outside, context);
      case Algebra.Minus(var left, _) -> tail(draft, algebra, left, outside, context);
      case Algebra.Lateral(var left, _) -> tail(draft, algebra, left, outside, context);
      case Algebra.Filter(var left, _) -> tail(draft, algebra, left, outside, context);
      case Algebra.Extend(var left, _, _) -> tail(draft, algebra, left, outside, context);
    }
  }

  /**
   * The inputs of a join, each after those that may bind its endpoints. Those with a SERVICE come
   * last, as they were written, so that all that is known can go along as keys.
   */
  private List<Algebra> bindersFirst(List<Algebra> inputs) {
    if (inputs.stream().allMatch(Algebra.Triple.class::isInstance)) {
      return inputs;
    }
    List<Algebra> waiting = new ArrayList<>(inputs);
    waiting.sort(Comparator.comparing(Normalizer::lastRemoteQuery));
    List<Algebra> ordered = new ArrayList<>();
    while (!waiting.isEmpty()) {
      int ready =
          IntStream.range(0, waiting.size())
              .filter(at -> isReady(waiting, at))
              .findFirst()
              .orElse(0);
      ordered.add(waiting.remove(ready));
    }
    return ordered;
  }

  /** Empty if it has no SERVICE. */
  private static String lastRemoteQuery(Algebra algebra) {
    return algebra instanceof Algebra.Service service
        ? service.template()
        : algebra.operands().stream()
            .map(Normalizer::lastRemoteQuery)
            .max(Comparator.naturalOrder())
            .orElse("");
  }

  private boolean isReady(List<Algebra> waiting, int at) {
    Slots endpoints = analysis.of(waiting.get(at)).endpoints();
    return endpoints.isEmpty()
        || IntStream.range(0, waiting.size())
            .noneMatch(other -> other != at && offers(waiting.get(other)).meets(endpoints));
  }

  /** A search gives no values to a variable that it is itself given. */
  private Slots offers(Algebra input) {
    return analysis.of(input).possible().minus(searchInputs.of(input));
  }

  /** A chain of left operands can be thousands long. */
  private void flattenChained(BlockDraft draft, Algebra operand, Slots outside, Context context) {
    if (++chainLength % DeepStacks.STEPS_PER_PIECE == 0) {
      DeepStacks.inNewPiece(() -> flatten(draft, operand, outside, context));
    } else {
      flatten(draft, operand, outside, context);
    }
    chainLength--;
  }

  private void tail(
      BlockDraft draft, Algebra algebra, Algebra operand, Slots outside, Context context) {
    boolean draws = volatility.drawsForEachRow(algebra);
    if (draws && !context.alone()) {
      // Each of its solutions draws one value, however many rows it joins.
      draft.add(subquery(algebra, algebra, List.of(), context), analysis.of(algebra));
      return;
    }
    Variables left = analysis.of(operand);
    Variables added = analysis.added(algebra);
    if (algebra instanceof Algebra.Extend(_, int slot, Operand.Variable source)
        && isRename(algebra)) {
      // Two names of one value: whichever is known first gives the other.
      flattenChained(draft, operand, outside, context);
      draft.add(new Operation.Assign(slot, source), Variables.bound(Slots.of(source).with(slot)));
      return;
    }
    Slots visible = outside.minus(context.substituted());
    if (added.mentioned().minus(left.certain()).meets(visible)
        || (algebra instanceof Algebra.Filter && !draws && computesOneOf(visible, operand))) {
      draft.add(
          new Operation.Union(List.of(block(algebra, context.unjoined()))),
          analysis.of(algebra).join(Variables.bound(Slots.of(context.graph()))));
      return;
    }
    List<Algebra> negated =
        Negations.below(algebra, analysis).stream().filter(negations::add).toList();
    flattenChained(draft, operand, outside, draws ? context.counting() : context);
    negated.forEach(negations::remove);
    switch (algebra) {
      case Algebra.LeftJoin(_, var right, var conditions) -> {
        BlockDraft inner = new BlockDraft(numbering);
        flatten(
            inner, right, left.possible(), (draws ? context.counting() : context).extending(left));
        Variables both = left.join(analysis.of(right));
        conditions.forEach(condition -> test(inner, condition, both, context));
        draft.addTail(
            negations.contains(algebra) && !draws
                ? new Operation.Exists(inner.finish(), numbering.variable().slot(), false)
                : new Operation.Extension(inner.finish()),
            added,
            left);
      }
      case Algebra.Minus(_, var right) -> {
        Variables others = analysis.of(right);
        if (left.certain().meets(others.certain().and(others.possible()))) {
          draft.addTail(
              new Operation.Exists(
                  block(right, context.unjoined()), numbering.variable().slot(), false),
              added,
              left);
        } else if (others.mentioned().plus(others.endpoints()).meets(context.substituted())) {
          subtractByRow(draft, right, left, context);
        } else if (left.possible().meets(others.possible())) {
          draft.addTail(
              new Operation.Minus(
                  block(right, context.apart(Slots.NONE)), left.possible().and(others.possible())),
              added,
              left);
        }
      }
      case Algebra.Lateral(_, var right) -> lateral(draft, right, left, context);
      case Algebra.Filter(_, var conditions) ->
          conditions.forEach(condition -> test(draft, condition, left, context));
      case Algebra.Extend(_, int slot, var value) -> {
        Expression plain = withMarks(draft, value, left, context);
        Slots target = Slots.NONE.with(slot);
        draft.addTail(
            new Operation.Assign(slot, plain),
            new Variables(
                added.certain(),
                target,
                target.plus(analysis.mentioned(List.of(plain))),
                Slots.NONE),
            left);
      }
      default -> throw new IllegalArgumentException("it has no left operand: " + algebra);
    }
  }

  private void lateral(BlockDraft draft, Algebra pattern, Variables operand, Context context) {
    Algebra right = pattern;
    Variables left = operand;
    if (volatility.drawsOutsideSubqueries(pattern)) {
      Operand.Variable row = numbering.variable();
      Variables own = Variables.bound(Slots.of(row));
      draft.addTail(
          new Operation.Assign(row.slot(), new Expression.Call("bnode", List.of())), own, left);
      right = drawKeys.afreshFor(Slots.of(row), pattern);
      left = operand.join(own);
    }
    draft.addTail(
        new Operation.Union(List.of(existsCases.lateral(right, left, context))),
        analysis.of(right),
        left);
  }

  private boolean isRename(Algebra algebra) {
    return algebra instanceof Algebra.Extend(var input, int slot, Operand.Variable source)
        && analysis.of(input).certain().has(source)
        && !analysis.of(input).mentioned().has(slot);
  }

  /**
   * Whether the last BINDs of a group make one of some variables, so that it is joined as a whole.
   * Its filters then belong inside, since a row whose BIND fails pairs with every other.
   */
  private boolean computesOneOf(Slots variables, Algebra group) {
    for (Algebra rest = group;
        rest instanceof Algebra.Extend(var input, int slot, _);
        rest = input) {
      if (variables.has(slot) && !isRename(rest)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A MINUS that cannot run apart, because it reads what an EXISTS has substituted. For each shared
   * variable, it drops the rows that bind it and have a match that binds it too.
   */
  private void subtractByRow(BlockDraft draft, Algebra right, Variables left, Context context) {
    Variables others = analysis.of(right);
    int[] shared = left.possible().and(others.possible()).toArray();
    Context each = shared.length > 1 ? context.keeping(Context.Subqueries.SHARED_BY_ROW) : context;
    for (int slot : shared) {
      Operand.Variable mark = numbering.variable();
      Expression isBound = new Expression.Call("bound", List.of(new Operand.Variable(slot)));
      Block match = block(new Algebra.Filter(right, List.of(isBound)), each.unjoined());
      draft.addTail(
          new Operation.Exists(match, mark.slot(), null),
          Variables.bound(Slots.of(mark)).join(others.read()),
          left);
      test(
          draft,
          new Expression.Call("!", List.of(new Expression.Call("&&", List.of(isBound, mark)))),
          left,
          context);
    }
  }

  private void test(BlockDraft draft, Expression condition, Variables left, Context context) {
    boolean negated = condition instanceof Expression.Call call && call.function().equals("!");
    Expression inner = negated ? ((Expression.Call) condition).arguments().getFirst() : condition;
    if (inner instanceof Expression.Exists(Algebra pattern)) {
      draft.addTail(
          new Operation.Exists(
              existsCases.of(pattern, left, context), numbering.variable().slot(), !negated),
          analysis.of(pattern).read(),
          left);
    } else {
      Expression plain = withMarks(draft, condition, left, context);
      draft.addTail(
          new Operation.Test(plain), Variables.reading(analysis.mentioned(List.of(plain))), left);
    }
  }

  private Expression withMarks(
      BlockDraft draft, Expression expression, Variables left, Context context) {
    return new ExistsMarks(
            numbering,
            (mark, exists) ->
                draft.addTail(
                    new Operation.Exists(
                        existsCases.of(exists.pattern(), left, context), mark, null),
                    Variables.bound(Slots.NONE.with(mark))
                        .join(analysis.of(exists.pattern()).read()),
                    left))
        .lower(expression);
  }

  private Algebra inColumn(Operand.Variable graph, Algebra input, Context context) {
    if (!context.isCopy() || volatility.isRepeatable(input)) {
      return inColumn(graph, input, context.substituted());
    }
    // The one form must suit whatever each copy substitutes.
    return copiedGraphs.computeIfAbsent(
        input, _ -> inColumn(graph, input, analysis.of(input).mentioned().with(graph.slot())));
  }

  private Algebra inColumn(Operand.Variable graph, Algebra input, Slots substituted) {
    return new GraphColumn(numbering, analysis, volatility, graphLeaves, graph, substituted)
        .rewrite(input);
  }

  private void graph(
      BlockDraft draft, Operand name, Algebra input, Slots outside, Context context) {
    boolean fixed = !(name instanceof Operand.Variable);
    if ((fixed ? input.matchesTriple() : input instanceof Algebra.Closure)
        || isConjunctive(input, name)) {
      flatten(draft, input, outside, context.inGraph(name));
      return;
    }
    // Otherwise the body runs in each graph that exists, which is each that holds a triple.
    Variables named = Variables.bound(Slots.of(name));
    Block probe = block(anyTriple(), Context.TOP.inGraph(name));
    if (name instanceof Operand.Variable(int slot) && !draft.binds(name)) {
      Algebra quads = new Algebra.Graph(name, anyTriple());
      Algebra names = new Algebra.Distinct(new Algebra.Project(quads, List.of(slot)));
      draft.add(new Operation.GraphNames(slot, probe, block(names, Context.TOP)), named);
    } else {
      draft.addTail(
          new Operation.Exists(probe, numbering.variable().slot(), true),
          Variables.reading(named.certain()),
          named);
    }
    if (name instanceof Operand.Variable(int slot) && !input.equals(NOTHING)) {
      Variables variables = analysis.of(input).join(Variables.reading(named.certain()));
      draft.addDependent(perGraph(slot, input, variables, context), variables, named.certain());
    } else {
      flatten(draft, input, outside, context.inGraph(name));
    }
  }

  private Operation perGraph(int slot, Algebra input, Variables variables, Context context) {
    int parameter = numbering.parameter();
    Operand graph = new Operand.Parameter(parameter);
    if (volatility.isRepeatable(input)) {
      return new Operation.ForEach(
          slot, parameter, block(input, context.following().inGraph(graph)));
    }
    // A graph may come in many batches, and a subquery keeps its solutions from one to the next.
    Slots substituted = context.substituted().and(variables.mentioned());
    Block body = block(input, context.apart(substituted).inGraph(graph));
    BlockDraft once = new BlockDraft(numbering);
    once.add(new Operation.ForEach(slot, parameter, body), variables);
    return new Operation.Subquery(
        once.finish(),
        List.of(),
        given(substituted, input).with(slot),
        Slots.NONE,
        original(input, context));
  }

  /** Null unless the algebra is planned more than once, and may not be evaluated twice. */
  private Operation.@Nullable Original original(Algebra algebra, Context context) {
    return context.isCopy() && !volatility.isRepeatable(algebra)
        ? new Operation.Original(
            originals.computeIfAbsent(algebra, _ -> originals.size()), context.graph())
        : null;
  }

  /** What a subquery reads from outside. */
  private Slots given(Slots substituted, Algebra body) {
    Variables variables = analysis.of(body);
    return substituted
        .plus(variables.endpoints().minus(variables.possible()))
        .plus(searchInputs.of(body));
  }

  private Algebra anyTriple() {
    return new Algebra.Triple(numbering.variable(), numbering.variable(), numbering.variable());
  }

  /** Takes the modifiers off a subquery, down to the first that reads its rows' values. */
  private Operation subquery(Algebra top, Context context) {
    List<Algebra> modifiers = new ArrayList<>();
    Algebra[] rest = {top};
    ExistsMarks marks =
        new ExistsMarks(
            numbering, (slot, exists) -> rest[0] = new Algebra.Extend(rest[0], slot, exists));
    // Sorts and groups may evaluate an expression many times, so they are given its drawn value.
    UnaryOperator<Expression> lowered =
        value -> {
          if (value.isDeterministic()) {
            return marks.lower(value);
          }
          Operand.Variable drawn = numbering.variable();
          rest[0] = new Algebra.Extend(rest[0], drawn.slot(), value);
          return drawn;
        };
    while (rest[0] instanceof Algebra.Window
        || rest[0] instanceof Algebra.Distinct
        || rest[0] instanceof Algebra.Project) {
      if (context.keepsSubqueries()
          && !modifiers.isEmpty()
          && modifiers.getLast() instanceof Algebra.Project) {
        // The subquery inside may select fewer of the outer variables.
        break;
      }
      modifiers.add(rest[0]);
      rest[0] = rest[0].operands().getFirst();
    }
    if (rest[0] instanceof Algebra.Order(var input, var keys)) {
      rest[0] = input;
      List<Algebra.SortKey> all = new ArrayList<>();
      keys.forEach(
          key -> all.add(new Algebra.SortKey(lowered.apply(key.value()), key.direction())));
      List<Integer> selected = selected((Algebra.Project) modifiers.getLast());
      all.addAll(TieBreaks.of(selected, input));
      modifiers.add(new Algebra.Order(input, List.copyOf(all)));
    } else if (rest[0] instanceof Algebra.Group(var input, var keys, var aggregates)) {
      rest[0] = input;
      modifiers.add(
          new Algebra.Group(
              input,
              keys,
              aggregates.stream()
                  .map(it -> it.onRowsThatBind(analysis.of(input).certain()::has))
                  .map(it -> it.with(it.slot(), it.arguments().stream().map(lowered).toList()))
                  .toList()));
    }
    // A score that an EXISTS substitutes is tested before the sort.
    Algebra body =
        context.substituted().isEmpty() ? SearchLimit.pushedInto(rest[0], modifiers) : rest[0];
    return subquery(top, body, SubqueryModifiers.distinctFirst(modifiers), context);
  }

  /** The variables of a sorted SELECT, as they were written. */
  @SuppressWarnings("ReferenceEquality") // A subquery may look the same.
  private List<Integer> selected(Algebra.Project project) {
    Algebra outermost = shape.root();
    while (outermost instanceof Algebra.Window || outermost instanceof Algebra.Distinct) {
      outermost = outermost.operands().getFirst();
    }
    return project == outermost && Slots.of(project.slots()).equals(Slots.of(shape.outputs()))
        ? shape.outputs()
        : project.slots();
  }

  private Operation subquery(
      Algebra whole, Algebra body, List<Algebra> modifiers, Context context) {
    Slots substituted = context.substituted().and(analysis.of(whole).mentioned());
    Slots apart = context.keepsSubqueries() && !modifiers.isEmpty() ? substituted : Slots.NONE;
    Block rows = block(drawKeys.afreshFor(apart, body), context.apart(substituted));
    Slots given = given(substituted, whole);
    // A group that only draws is keyed by its left row, which takes just one case of a LATERAL.
    boolean isGroup = modifiers.isEmpty();
    Operation.Original original =
        isGroup && !context.copiesRows() ? null : original(whole, context);
    // Which rows a LIMIT keeps depends on all the others.
    boolean seedable =
        (given.isEmpty() || (isGroup && given.equals(substituted)))
            && original == null
            && modifiers.stream().noneMatch(Algebra.Window.class::isInstance);
    Slots seeds = drawKeys.boundAtEachDraw(whole, analysis.of(whole).certain().minus(given));
    return new Operation.Subquery(rows, modifiers, given, seedable ? seeds : Slots.NONE, original);
  }

  private void walk(
      BlockDraft draft, Algebra.Closure closure, Context context, NodeProofs.Proof proof) {
    Slots ends = Slots.NONE.with(closure.from()).with(closure.to());
    Operand from = new Operand.Variable(closure.from());
    Algebra nodes =
        new Algebra.Union(
            List.of(
                new Algebra.Triple(from, numbering.variable(), numbering.variable()),
                new Algebra.Triple(numbering.variable(), numbering.variable(), from)));
    Algebra step = closure.step();
    Context apart = context.apart(Slots.NONE);
    if (context.graph() instanceof Operand.Variable graph) {
      step = inColumn(graph, step, apart);
      nodes = inColumn(graph, nodes, apart);
    }
    Slots graph = Slots.of(context.graph());
    // With a substituted value at one end, a walk of no steps needs no term of the graph.
    Slots outer = Slots.of(closure.subject(), closure.object());
    Slots unchecked =
        outer.meets(context.substituted()) ? outer : context.nodes().plus(proof.nodes());
    draft.addNeeding(
        new Operation.Walk(
            closure,
            block(step, apart.knowing(ends)),
            block(closure.reflexive() ? nodes : step, apart),
            block(closure.reflexive() ? nodes : NOTHING, apart),
            unchecked,
            proof.witness(),
            graph),
        analysis.of(closure).join(Variables.bound(graph)),
        GraphColumn.findsItsGraph(closure, context.substituted()) ? Slots.NONE : graph);
  }

  /** Whether GRAPH around this is no more than a fourth place in each of its patterns. */
  private boolean isConjunctive(Algebra algebra, Operand graph) {
    return switch (algebra) {
      case Algebra.Triple _ -> true;
      case Algebra.Join(var inputs) ->
          !inputs.isEmpty() && inputs.stream().allMatch(input -> isConjunctive(input, graph));
      case Algebra.Filter(var input, var conditions) ->
          isConjunctive(input, graph)
              && !analysis.mentioned(conditions).has(graph)
              && conditions.stream().noneMatch(Expression::hasExists)
              && !volatility.drawsForEachRow(algebra);
      default -> false;
    };
  }
}
