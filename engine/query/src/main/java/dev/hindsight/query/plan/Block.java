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

  boolean draws() {
    return items.stream().anyMatch(Item::draws);
  }

  Item item(Choices.Move move) {
    return items.get(move.position());
  }
}
