package dev.hindsight.query.plan;

import java.util.List;

/**
 * Items that may run in any order that their constraints allow.
 *
 * @param hidden variables whose outer bindings its items must not see. They are put aside while it
 *     runs, and compared afterwards.
 */
record Block(int id, List<Item> items, Slots hidden) {
  boolean repeatable() {
    return items.stream().allMatch(Item::repeatable);
  }

  boolean draws() {
    return items.stream().anyMatch(Item::draws);
  }

  Item item(Choices.Move move) {
    return items.get(move.position());
  }
}
