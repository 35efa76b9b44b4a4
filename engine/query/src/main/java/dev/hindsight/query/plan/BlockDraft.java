package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import java.util.ArrayList;
import java.util.List;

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

  /** For each item, the variables that no later one may bind before it has run. */
  private final List<Slots> guarded = new ArrayList<>();

  private Slots fragile = Slots.NONE;
  private Slots anyGuarded = Slots.NONE;
  private boolean anyDraws;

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

  /** Whether an item so far binds the variable in every row. */
  boolean binds(Operand variable) {
    return items.stream().anyMatch(item -> item.variables().certain().has(variable));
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
    Slots after = Slots.NONE;
    anyDraws |= draws;
    // Most items follow none, and comparing thousands in pairs would hold the loop for seconds.
    boolean mayFollow =
        anyDraws
            || !follows.isEmpty()
            || !variables.endpoints().isEmpty()
            || anyGuarded.meets(variables.possible());
    for (int position = 0; mayFollow && position < items.size(); position++) {
      Item earlier = items.get(position);
      if (draws
          || earlier.draws()
          || earlier.variables().possible().meets(follows)
          || earlier.variables().possible().meets(variables.endpoints())
          || guarded.get(position).meets(variables.possible())) {
        after = after.with(position);
      }
    }

    Slots predecessors = after;
    Variables all = variables.join(Variables.reading(variables.endpoints()));
    items.add(
        numbering.item(
            items.size(),
            id ->
                new Item(id, operation, all, needs, predecessors, isRepeatable(operation), draws)));
    guarded.add(ownFragile.plus(variables.endpoints()));
    anyGuarded = anyGuarded.plus(guarded.getLast());
    fragile = fragile.plus(ownFragile);
  }

  private static boolean draws(Operation operation) {
    return switch (operation) {
      case Operation.Test(var condition) -> !condition.isDeterministic();
      case Operation.Assign(_, var value) -> !value.isDeterministic();
      case Operation.Subquery _, Operation.Minus _ -> false;
      default -> operation.blocks().stream().anyMatch(Block::draws);
    };
  }

  private static boolean isRepeatable(Operation operation) {
    return switch (operation) {
      case Operation.Service _ -> false;
      case Operation.Subquery subquery
          when subquery.modifiers().stream().anyMatch(Chance::chooses) ->
          false;
      default -> !draws(operation) && operation.blocks().stream().allMatch(Block::repeatable);
    };
  }
}
