package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;

/** What a plan asks the index: an item's pattern, with these of its ends given. */
public record Lookup(int item, boolean bySubject, boolean byObject) {
  static Lookup of(Item item, Pattern pattern, Slots keys) {
    return new Lookup(item.id(), isKey(pattern.subject(), keys), isKey(pattern.object(), keys));
  }

  private static boolean isKey(Operand place, Slots keys) {
    return !(place instanceof Operand.Variable) || keys.has(place);
  }
}
