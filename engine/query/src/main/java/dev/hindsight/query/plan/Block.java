package dev.hindsight.query.plan;

import java.util.List;

/**
 * Items that may run in any order that their constraints allow.
 *
 * @param hidden variables whose outer bindings its items must not see. They are put aside while it
 *     runs, and compared afterwards.
 */
record Block(int id, List<Item> items, Slots hidden) {
  private static final int MOST_SEARCHED_ITEMS = 256;

  /** Whether it is too long for a search among pairs of its items, which would hold up planning. */
  boolean isHuge() {
    return items.size() > MOST_SEARCHED_ITEMS;
  }

  Slots mentioned() {
    Slots all = Slots.NONE;
    for (Item item : items) {
      all = all.plus(item.variables().mentioned());
    }
    return all;
  }

  boolean repeatable() {
    return items.stream().allMatch(Item::repeatable);
  }

  /** Whether a BIND of it makes a hidden variable that the rows before it may bind too. */
  boolean computesKey(Slots possible) {
    Slots keys = hidden.and(possible);
    return !keys.isEmpty()
        && repeatable()
        && items.stream()
            .anyMatch(
                item ->
                    item.operation() instanceof Operation.Assign(int slot, _) && keys.has(slot));
  }

  /** The variables that it reads from the rows before it. */
  Slots seen(Slots possible) {
    return mentioned().and(possible).minus(hidden);
  }

  boolean draws() {
    return items.stream().anyMatch(Item::draws);
  }

  Item item(Choices.Move move) {
    return items.get(move.position());
  }
}
