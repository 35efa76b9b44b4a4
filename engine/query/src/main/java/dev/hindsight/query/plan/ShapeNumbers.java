package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Hands out the numbers of one shape's items, blocks, hidden variables and hidden parameters. */
final class ShapeNumbers {
  private final Shape shape;
  private final List<Item> items = new ArrayList<>();

  private int blocks;
  private int slots;
  private int parameters;

  ShapeNumbers(Shape shape) {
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

  /** Adds an item at a position in its block. */
  Item item(int position, IntFunction<Item> numbered) {
    if (shape.isWide()) {
      Fiber.maybeYield();
    }
    SizeLimit.JOINED.check(position + 1);
    SizeLimit.STEPS.check(items.size() + 1);
    items.add(numbered.apply(items.size()));
    return items.getLast();
  }

  int items() {
    return items.size();
  }

  Block block(List<Item> own, Slots hidden) {
    return new Block(blocks++, List.copyOf(own), hidden);
  }

  QueryBlocks outline(Block root) {
    return new QueryBlocks(shape, root, List.copyOf(items), blocks, slots);
  }
}
