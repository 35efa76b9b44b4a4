package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Volatility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A block in the making. It works out which earlier items each new one must follow.
 *
 * <p>A filter, OPTIONAL, MINUS or BIND may move among its neighbours as long as each variable that
 * it mentions is in the same state as when its left operand has just been evaluated. For those that
 * the operand certainly binds, it is enough to wait until they are bound. The others are
 * <em>fragile</em>: the item keeps its place relative to everything that may bind them. So does an
 * item with a SERVICE in it, for the variable that names the endpoint.
 */
final class BlockDraft {
  private final ShapeNumbers numbering;
  private final List<Item> items = new ArrayList<>();

  /** By variable, the positions of the items that may bind it. */
  private final Map<Integer, Slots> binders = new HashMap<>();

  /** By variable, those of the items that must run before any later one binds it. */
  private final Map<Integer, Slots> guards = new HashMap<>();

  private Slots fragile = Slots.NONE;
  private Slots all = Slots.NONE;
  private Slots drawing = Slots.NONE;

  BlockDraft(ShapeNumbers numbering) {
    this.numbering = numbering;
  }

  /** The block, which sees all bindings around it. */
  Block finish() {
    return numbering.block(items, Slots.NONE);
  }

  /**
   * The block, with outer bindings of its fragile variables hidden, unless they are substituted.
   */
  Block finishHiding(Context context) {
    return numbering.block(items, fragile.minus(context.substituted()));
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** Adds an operand of a join. */
  void add(Operation operation, Variables variables) {
    append(operation, variables, Slots.NONE, Slots.NONE, Slots.NONE);
  }

  /** Adds an operand of a join that can run only once some variables are bound. */
  void addNeeding(Operation operation, Variables variables, Slots needs) {
    append(operation, variables, needs, Slots.NONE, Slots.NONE);
  }

  /** Whether an item so far binds the variable in every row, and does not itself wait for it. */
  boolean binds(Operand variable) {
    return items.stream()
        .anyMatch(item -> item.variables().certain().minus(item.needs()).has(variable));
  }

  /** Adds what works on a left operand: a filter, OPTIONAL, MINUS or BIND. */
  void addTail(Operation operation, Variables variables, Variables left) {
    Slots unsure = variables.mentioned().minus(left.certain());
    append(operation, variables, variables.mentioned().and(left.certain()), unsure, unsure);
  }

  /** Adds an operand of a join that runs after whatever has so far been able to bind its inputs. */
  void addDependent(Operation operation, Variables variables, Slots inputs) {
    append(operation, variables, Slots.NONE, inputs, Slots.NONE);
  }

  private void append(
      Operation operation, Variables variables, Slots needs, Slots follows, Slots ownFragile) {
    boolean draws = draws(operation);
    int position = items.size();
    Slots after =
        draws
            ? all
            : drawing
                .plus(positionsIn(binders, follows.plus(variables.endpoints())))
                .plus(positionsIn(guards, variables.possible()));
    Variables used = variables.join(Variables.reading(variables.endpoints()));
    items.add(
        numbering.item(
            position,
            id -> new Item(id, operation, used, needs, after, isRepeatable(operation), draws)));
    Slots own = Slots.NONE.with(position);
    note(binders, used.possible(), own);
    note(guards, ownFragile.plus(variables.endpoints()), own);
    all = all.plus(own);
    drawing = draws ? drawing.plus(own) : drawing;
    fragile = fragile.plus(ownFragile);
  }

  private static Slots positionsIn(Map<Integer, Slots> index, Slots variables) {
    Slots positions = Slots.NONE;
    for (int slot : variables.toArray()) {
      positions = positions.plus(index.getOrDefault(slot, Slots.NONE));
    }
    return positions;
  }

  private static void note(Map<Integer, Slots> index, Slots variables, Slots position) {
    for (int slot : variables.toArray()) {
      index.merge(slot, position, Slots::plus);
    }
  }

  /** Whether it draws for each row that it is given. What runs apart does not. */
  private static boolean draws(Operation operation) {
    return switch (operation) {
      case Operation.Test(var condition) -> !condition.isDeterministic();
      case Operation.Assign(_, var value) -> !value.isDeterministic();
      case Pattern _,
          Operation.Values _,
          Operation.Service _,
          Operation.Subquery _,
          Operation.Minus _ ->
          false;
      case Operation.Walk _,
          Operation.Search _,
          Operation.Extension _,
          Operation.Exists _,
          Operation.Union _,
          Operation.GraphNames _,
          Operation.ForEach _ ->
          operation.blocks().stream().anyMatch(Block::draws);
    };
  }

  /** Carries the verdicts of {@link Volatility} from an operation's parts to the whole. */
  private static boolean isRepeatable(Operation operation) {
    return switch (operation) {
      case Pattern _, Operation.Values _ -> true;
      case Operation.Test _, Operation.Assign _ -> !draws(operation);
      case Operation.Service(var service, _) -> !Volatility.chooses(service);
      case Operation.Subquery subquery ->
          subquery.modifiers().stream().noneMatch(Volatility::chooses)
              && subquery.body().repeatable();
      case Operation.Walk _,
          Operation.Search _,
          Operation.Extension _,
          Operation.Exists _,
          Operation.Minus _,
          Operation.Union _,
          Operation.GraphNames _,
          Operation.ForEach _ ->
          operation.blocks().stream().allMatch(Block::repeatable);
    };
  }
}
