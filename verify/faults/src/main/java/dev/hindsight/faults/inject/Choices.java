package dev.hindsight.faults.inject;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded draws from a list. */
final class Choices {
  private Choices() {}

  static <T> T any(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  static <T> List<T> shuffled(List<T> choices, SplittableRandom random) {
    List<T> copy = new ArrayList<>(choices);
    Collections.shuffle(copy, random);
    return copy;
  }
}
