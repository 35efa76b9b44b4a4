package dev.hindsight.query.plan;

import java.util.List;

/** What is bound at some point. If {@code unit}, the input is the one empty row, once. */
record Bound(Slots certain, Slots possible, boolean unit) {
  static final Bound NOTHING = new Bound(Slots.NONE, Slots.NONE, true);

  Bound after(Item item) {
    return new Bound(
        certain.plus(item.variables().certain()),
        possible.plus(item.variables().possible()),
        false);
  }

  Bound after(Block block, List<Choices.Move> moves) {
    Bound bound = this;
    for (Choices.Move move : moves) {
      bound = bound.after(block.item(move));
    }
    return bound;
  }

  /** These variables in any number of rows. */
  Bound repeated() {
    return new Bound(certain, possible, false);
  }

  Bound without(Slots slots) {
    return new Bound(certain.minus(slots), possible.minus(slots), false);
  }
}
