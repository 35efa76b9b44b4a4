package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Hands out the numbers of one shape's items, blocks, hidden variables and hidden parameters. */
final class Numbering {
  private final Shape shape;
  private final List<Item> items = new ArrayList<>();
  private int blocks;
  private int slots;
  private int parameters;

  Numbering(Shape shape) {
    this.shape = shape;
    slots = shape.slots();
    parameters = shape.parameters();
  }

  Operand.Variable variable() {
    return new Operand.Variable(slots++);
  }

  int parameter() {
    return parameters++;
  }

  Item item(IntFunction<Item> numbered) {
    items.add(numbered.apply(items.size()));
    return items.getLast();
  }

  int items() {
    return items.size();
  }

  Block block(List<Item> own, Slots hidden) {
    return new Block(blocks++, List.copyOf(own), hidden);
  }

  Outline outline(Block root) {
    return new Outline(shape, root, List.copyOf(items), blocks, slots);
  }
}
