package dev.hindsight.rdf;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws documents from a grammar. */
abstract class RandomText {
  final Random random;

  RandomText(Random random) {
    this.random = random;
  }

  final String some(Supplier<String> part) {
    return some(0, "", part);
  }

  final String some(int least, String separator, Supplier<String> part) {
    return Stream.generate(part)
        .limit(random.nextInt(least, 4))
        .collect(Collectors.joining(separator));
  }

  final String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
