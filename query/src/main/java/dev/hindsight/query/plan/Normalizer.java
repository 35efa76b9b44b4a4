package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.functions.Evaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Flattens algebra into {@link Block}s, so that a planner can reorder as much as SPARQL allows.
 *
 * <p>A filter, OPTIONAL, MINUS or BIND may move among its neighbours as long as each variable that
 * it mentions is in the same state as when its left operand has just been evaluated. For those that
 * the operand certainly binds, it is enough to wait until they are bound. The others are
 * <em>fragile</em>: the item keeps its place relative to everything that may bind them, and if
 * something outside its operand could bind one earlier, the operand becomes a block of its own that
 * hides them.
 */
final class Normalizer {
  /**
   * What holds where a piece of algebra stands.
   *
   * @param substituted variables of an enclosing EXISTS, which are visible everywhere
   * @param nodes variables known to hold terms of the active graph
   */
  private record Context(@Nullable Operand graph, Slots substituted, Slots nodes) {
    Context knowing(Slots more) {
      return new Context(graph, substituted, nodes.plus(more));
    }

    Context apart() {
      return new Context(graph, Slots.NONE, Slots.NONE);
    }

    /** A substituted value stands like a constant, so a path need not find it in the graph. */
    Context substituting(Slots more) {
      return new Context(graph, substituted.plus(more), substituted.plus(more));
    }
  }

  /** Past this many items, an EXISTS is no longer split into cases. */
  private static final int MAX_ITEMS_TO_SPLIT = 256;

  private final Variables.Analysis analysis = new Variables.Analysis();
  private final List<Item> allItems = new ArrayList<>();
  private int blocks;
  private int slots;
  private int parameters;

  private Normalizer(Shape shape) {
    slots = shape.slots();
    parameters = shape.parameters();
  }

  static Outline outline(Shape shape) {
    Normalizer normalizer = new Normalizer(shape);
    Block root = normalizer.block(shape.root(), new Context(null, Slots.NONE, Slots.NONE));
    return new Outline(
        shape, root, List.copyOf(normalizer.allItems), normalizer.blocks, normalizer.slots);
  }

  private Block block(Algebra algebra, Context context) {
    Draft draft = new Draft();
    draft.flatten(algebra, Slots.NONE, context);
    return draft.finish(draft.allFragile().minus(context.substituted));
  }

  /**
   * The pattern of an EXISTS. An outer variable is substituted only in the rows that bind it, so
   * where that makes a difference, the pattern is planned both with it and without.
   */
  private Block existsBlock(Algebra pattern, Variables left, Context context) {
    Slots unsure =
        isPlain(pattern)
            ? Slots.NONE
            : left.possible()
                .minus(left.certain())
                .minus(context.substituted)
                .and(analysis.of(pattern).mentioned());
    return cases(pattern, unsure, context.substituting(left.possible().minus(unsure)));
  }

  private Block cases(Algebra pattern, Slots unsure, Context context) {
    if (unsure.isEmpty() || allItems.size() > MAX_ITEMS_TO_SPLIT) {
      return block(pattern, context.substituting(unsure));
    }
    Operand.Variable variable = new Operand.Variable(unsure.toArray()[0]);
    Slots slot = Slots.of(variable);
    Expression isBound = new Expression.Call("bound", List.of(variable));
    List<Block> branches = new ArrayList<>();
    for (boolean bound : new boolean[] {true, false}) {
      Draft branch = new Draft();
      branch.append(
          new Operation.Test(bound ? isBound : new Expression.Call("!", List.of(isBound))),
          bound ? Variables.bound(slot) : Variables.reading(slot),
          Slots.NONE,
          Slots.NONE,
          slot);
      Block rest = cases(pattern, unsure.minus(slot), bound ? context.substituting(slot) : context);
      branch.addDependent(new Operation.Union(List.of(rest)), analysis.of(pattern), slot);
      branches.add(branch.finish(Slots.NONE));
    }
    Draft either = new Draft();
    either.add(new Operation.Union(branches), analysis.of(pattern));
    return either.finish(Slots.NONE);
  }

  /**
   * Whether it is triples under at most one filter, so that substituting is the same as joining.
   */
  private static boolean isPlain(Algebra algebra) {
    Algebra body =
        algebra instanceof Algebra.Filter(var input, var conditions)
                && conditions.stream().noneMatch(Normalizer::hasExists)
            ? input
            : algebra;
    return body instanceof Algebra.Triple
        || (body instanceof Algebra.Join(var inputs)
            && inputs.stream().allMatch(Algebra.Triple.class::isInstance));
  }

  private Operand.Variable fresh() {
    return new Operand.Variable(slots++);
  }

  /** Whether every solution needs a triple, so that it proves that its graph exists. */
  private static boolean matchesTriple(Algebra algebra) {
    return switch (algebra) {
      case Algebra.Triple _ -> true;
      case Algebra.Join(var inputs) -> inputs.stream().anyMatch(Normalizer::matchesTriple);
      case Algebra.Union(var inputs) -> inputs.stream().allMatch(Normalizer::matchesTriple);
      case Algebra.Filter(var input, _) -> matchesTriple(input);
      case Algebra.Extend(var input, _, _) -> matchesTriple(input);
      case Algebra.LeftJoin(var left, _, _) -> matchesTriple(left);
      default -> false;
    };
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
              && conditions.stream().noneMatch(Normalizer::hasExists);
      default -> false;
    };
  }

  private static boolean hasExists(Expression expression) {
    return expression instanceof Expression.Exists
        || (expression instanceof Expression.Call call
            && call.arguments().stream().anyMatch(Normalizer::hasExists));
  }

  /** Replaces each EXISTS by a new variable, and tells of each. */
  private Expression lower(Expression expression, BiConsumer<Integer, Expression.Exists> marks) {
    return switch (expression) {
      case Operand operand -> operand;
      case Expression.Call(var function, var arguments) ->
          new Expression.Call(
              function, arguments.stream().map(argument -> lower(argument, marks)).toList());
      case Expression.Exists exists -> {
        Operand.Variable mark = fresh();
        marks.accept(mark.slot(), exists);
        yield mark;
      }
    };
  }

  private Operation subquery(Algebra top, Context context) {
    List<Algebra> modifiers = new ArrayList<>();
    Algebra[] rest = {top};
    BiConsumer<Integer, Expression.Exists> marks =
        (slot, exists) -> rest[0] = new Algebra.Extend(rest[0], slot, exists);
    for (boolean more = true; more; ) {
      Algebra modifier = rest[0];
      switch (modifier) {
        case Algebra.Window(var input, _, _) -> rest[0] = input;
        case Algebra.Distinct(var input) -> rest[0] = input;
        case Algebra.Project(var input, _) -> rest[0] = input;
        case Algebra.Order(var input, var keys) -> {
          rest[0] = input;
          modifier =
              new Algebra.Order(
                  input,
                  keys.stream()
                      .map(key -> new Algebra.SortKey(lower(key.value(), marks), key.descending()))
                      .toList());
          more = false;
        }
        case Algebra.Group(var input, var keys, var aggregates) -> {
          rest[0] = input;
          modifier =
              new Algebra.Group(
                  input,
                  keys,
                  aggregates.stream()
                      .map(
                          each ->
                              new Aggregate(
                                  each.slot(),
                                  each.kind(),
                                  each.distinct(),
                                  each.star(),
                                  each.arguments().stream()
                                      .map(argument -> lower(argument, marks))
                                      .toList(),
                                  each.separator()))
                      .toList());
          more = false;
        }
        default -> {
          return new Operation.Subquery(block(rest[0], context.apart()), modifiers);
        }
      }
      modifiers.add(modifier);
    }
    return new Operation.Subquery(block(rest[0], context.apart()), modifiers);
  }

  private Operation walk(Algebra.Closure closure, Context context) {
    Slots ends = Slots.NONE.with(closure.from()).with(closure.to());
    Operand from = new Operand.Variable(closure.from());
    Algebra nodes =
        new Algebra.Union(
            List.of(
                new Algebra.Triple(from, fresh(), fresh()),
                new Algebra.Triple(fresh(), fresh(), from)));
    Algebra nothing = new Algebra.Join(List.of());
    Context apart = context.apart();
    return new Operation.Walk(
        closure,
        block(closure.step(), apart.knowing(ends)),
        block(closure.reflexive() ? nodes : closure.step(), apart),
        block(closure.reflexive() ? nodes : nothing, apart),
        context.nodes);
  }

  /** A block in the making. */
  private final class Draft {
    private final List<Item> items = new ArrayList<>();
    private final List<Slots> fragile = new ArrayList<>();

    Block finish(Slots hidden) {
      return new Block(blocks++, List.copyOf(items), hidden);
    }

    Slots allFragile() {
      return fragile.stream().reduce(Slots.NONE, Slots::plus);
    }

    /** Adds the items of some algebra. Earlier items, or the input, may bind {@code outside}. */
    void flatten(Algebra algebra, Slots outside, Context context) {
      Variables variables = analysis.of(algebra);
      switch (algebra) {
        case Algebra.Triple(var subject, var predicate, var object) ->
            add(
                new Pattern(subject, predicate, object, context.graph),
                variables.join(Variables.bound(Slots.of(context.graph))));
        case Algebra.Closure closure -> add(walk(closure, context), variables);
        case Algebra.Join(var inputs) -> {
          Slots earlier = outside;
          for (Algebra input : inputs) {
            flatten(input, earlier, context.knowing(variables.nodes()));
            earlier = earlier.plus(analysis.of(input).possible());
          }
        }
        case Algebra.Union(var inputs) ->
            add(
                new Operation.Union(inputs.stream().map(input -> block(input, context)).toList()),
                variables);
        case Algebra.Values values -> add(new Operation.Values(values), variables);
        case Algebra.Service service ->
            addDependent(new Operation.Service(service), variables, Slots.of(service.endpoint()));
        case Algebra.Graph(var name, var input) -> graph(name, input, outside, context);
        case Algebra.Project(var input, _) when !(input instanceof Algebra.Order) ->
            flatten(input, outside, context);
        // Duplicates mean nothing to an EXISTS, and a subquery would not see what it substitutes.
        case Algebra.Distinct(var input) when !context.substituted.isEmpty() ->
            flatten(input, outside, context);
        case Algebra.Project _,
            Algebra.Group _,
            Algebra.Order _,
            Algebra.Distinct _,
            Algebra.Window _ ->
            add(subquery(algebra, context), variables);
        case Algebra.LeftJoin(var left, _, _) -> tail(algebra, left, outside, context);
        case Algebra.Minus(var left, _) -> tail(algebra, left, outside, context);
        case Algebra.Filter(var left, _) -> tail(algebra, left, outside, context);
        case Algebra.Extend(var left, _, _) -> tail(algebra, left, outside, context);
      }
    }

    private void tail(Algebra algebra, Algebra operand, Slots outside, Context context) {
      Variables left = analysis.of(operand);
      Variables added = analysis.added(algebra);
      Slots visible = outside.minus(context.substituted);
      if (added.mentioned().minus(left.certain()).meets(visible)) {
        add(
            new Operation.Union(List.of(block(algebra, context.substituting(Slots.NONE)))),
            analysis.of(algebra).join(Variables.bound(Slots.of(context.graph))));
        return;
      }
      if (algebra instanceof Algebra.Extend extend
          && !visible.isEmpty()
          && !hasExists(extend.value())
          && !Evaluator.isDeterministic(extend.value())) {
        // Each of its solutions draws one value, however many rows it joins.
        add(
            new Operation.Subquery(block(algebra, context.apart()), List.of()),
            analysis.of(algebra));
        return;
      }
      flatten(operand, outside, context);
      switch (algebra) {
        case Algebra.LeftJoin(_, var right, var conditions) -> {
          Draft inner = new Draft();
          inner.flatten(right, left.possible(), context.knowing(left.nodes()));
          Variables both = left.join(analysis.of(right));
          conditions.forEach(condition -> inner.test(condition, both, context));
          addTail(new Operation.Extension(inner.finish(Slots.NONE)), added, left);
        }
        case Algebra.Minus(_, var right) -> {
          Variables others = analysis.of(right);
          if (left.certain().meets(others.certain())) {
            addTail(
                new Operation.Exists(
                    block(right, context.substituting(Slots.NONE)), fresh().slot(), false),
                added,
                left);
          } else if (others.mentioned().meets(context.substituted)) {
            subtractByRow(right, left, context);
          } else if (left.possible().meets(others.possible())) {
            addTail(
                new Operation.Minus(
                    block(right, context.apart()), left.possible().and(others.possible())),
                added,
                left);
          }
        }
        case Algebra.Filter(_, var conditions) ->
            conditions.forEach(condition -> test(condition, left, context));
        case Algebra.Extend(_, int slot, var value) -> {
          Expression plain = withMarks(value, left, context);
          Slots target = Slots.NONE.with(slot);
          addTail(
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

    /**
     * A MINUS that cannot run apart, because it reads what an EXISTS has substituted. For each
     * shared variable, it drops the rows that bind it and have a match that binds it too.
     */
    private void subtractByRow(Algebra right, Variables left, Context context) {
      Variables others = analysis.of(right);
      for (int slot : left.possible().and(others.possible()).toArray()) {
        Operand.Variable mark = fresh();
        Expression isBound = new Expression.Call("bound", List.of(new Operand.Variable(slot)));
        Block match =
            block(new Algebra.Filter(right, List.of(isBound)), context.substituting(Slots.NONE));
        addTail(
            new Operation.Exists(match, mark.slot(), null),
            Variables.bound(Slots.of(mark)).join(Variables.reading(others.mentioned())),
            left);
        test(
            new Expression.Call("!", List.of(new Expression.Call("&&", List.of(isBound, mark)))),
            left,
            context);
      }
    }

    private void test(Expression condition, Variables left, Context context) {
      boolean negated = condition instanceof Expression.Call call && call.function().equals("!");
      Expression inner = negated ? ((Expression.Call) condition).arguments().getFirst() : condition;
      if (inner instanceof Expression.Exists(Algebra pattern)) {
        addTail(
            new Operation.Exists(existsBlock(pattern, left, context), fresh().slot(), !negated),
            Variables.reading(analysis.of(pattern).mentioned()),
            left);
      } else {
        Expression plain = withMarks(condition, left, context);
        addTail(
            new Operation.Test(plain), Variables.reading(analysis.mentioned(List.of(plain))), left);
      }
    }

    private Expression withMarks(Expression expression, Variables left, Context context) {
      return lower(
          expression,
          (mark, exists) ->
              addTail(
                  new Operation.Exists(existsBlock(exists.pattern(), left, context), mark, null),
                  Variables.bound(Slots.NONE.with(mark))
                      .join(Variables.reading(analysis.of(exists.pattern()).mentioned())),
                  left));
    }

    private void graph(Operand name, Algebra input, Slots outside, Context context) {
      boolean fixed = !(name instanceof Operand.Variable);
      if ((fixed && matchesTriple(input)) || isConjunctive(input, name)) {
        flatten(input, outside, new Context(name, context.substituted, context.substituted));
        return;
      }
      // Otherwise the body runs in each graph that exists, which is each that holds a triple.
      Variables named = Variables.bound(Slots.of(name));
      if (name instanceof Operand.Variable(int slot)) {
        add(new Operation.GraphNames(slot), named);
      }
      Block anyTriple =
          block(
              new Algebra.Triple(fresh(), fresh(), fresh()),
              new Context(name, Slots.NONE, Slots.NONE));
      addTail(
          new Operation.Exists(anyTriple, fresh().slot(), true),
          Variables.reading(named.certain()),
          named);
      if (name instanceof Operand.Variable(int slot)) {
        int parameter = parameters++;
        Block body =
            block(
                input,
                new Context(
                    new Operand.Parameter(parameter), context.substituted, context.substituted));
        addDependent(
            new Operation.PerGraph(slot, parameter, body),
            analysis.of(input).join(Variables.reading(named.certain())),
            named.certain());
      } else {
        flatten(input, outside, new Context(name, context.substituted, context.substituted));
      }
    }

    private void add(Operation operation, Variables variables) {
      append(operation, variables, Slots.NONE, Slots.NONE, Slots.NONE);
    }

    private void addTail(Operation operation, Variables variables, Variables left) {
      Slots unsure = variables.mentioned().minus(left.certain());
      append(operation, variables, variables.mentioned().and(left.certain()), unsure, unsure);
    }

    /**
     * Adds an operand of a join that runs after whatever has so far been able to bind its inputs.
     */
    private void addDependent(Operation operation, Variables variables, Slots inputs) {
      append(operation, variables, Slots.NONE, inputs, Slots.NONE);
    }

    private void append(
        Operation operation, Variables variables, Slots needs, Slots follows, Slots ownFragile) {
      boolean repeatable = isRepeatable(operation);
      Slots after = Slots.NONE;
      for (int position = 0; position < items.size(); position++) {
        Item earlier = items.get(position);
        if (!repeatable
            || !earlier.repeatable()
            || earlier.variables().possible().meets(follows)
            || fragile.get(position).meets(variables.possible())) {
          after = after.with(position);
        }
      }
      Item item = new Item(allItems.size(), operation, variables, needs, after, repeatable);
      allItems.add(item);
      items.add(item);
      fragile.add(ownFragile);
    }
  }

  private static boolean isRepeatable(Operation operation) {
    return switch (operation) {
      case Operation.Test(var condition) -> Evaluator.isDeterministic(condition);
      case Operation.Assign(_, var value) -> Evaluator.isDeterministic(value);
      default -> operation.blocks().stream().allMatch(Block::repeatable);
    };
  }
}
