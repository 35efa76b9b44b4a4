package dev.hindsight.views;

/** Hands out the slots and parameters that a shape does not use. */
final class Numbering {
  private int slots;
  private int parameters;

  Numbering(int slots, int parameters) {
    this.slots = slots;
    this.parameters = parameters;
  }

  int newSlot() {
    return slots++;
  }

  int newParameter() {
    return parameters++;
  }

  int slots() {
    return slots;
  }

  int parameters() {
    return parameters;
  }
}
