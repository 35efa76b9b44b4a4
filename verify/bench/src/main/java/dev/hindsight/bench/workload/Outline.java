package dev.hindsight.bench.workload;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** What a stand-in shape must have. It is drawn first, so that retries do not favour easy ones. */
record Outline(Form form, int patterns, Set<Feature> features) {
  /** The percentage of shapes with 2, 3, ... 12 patterns. */
  private static final int[] PATTERN_PERCENT = {9, 14, 17, 18, 13, 10, 7, 5, 3, 2, 2};

  enum Form {
    STAR(2),
    CHAIN(2),
    SNOWFLAKE(4),
    CYCLE(3);

    final int leastPatterns;

    Form(int leastPatterns) {
      this.leastPatterns = leastPatterns;
    }
  }

  enum Feature {
    FILTER(0.35, 1),
    OPTIONAL(0.25, 1),
    UNION(0.14, 2),
    NOT_EXISTS(0.13, 1),
    PATH(0.11, 1),
    CATEGORY(0.35, 1),
    SECOND_CONSTANT(0.18, 1),
    NAMED(0.1, 1),
    VALUES(0.08, 0),
    GROUP_BY(0.14, 0),
    TOP(0.2, 0),
    DISTINCT(0.4, 0);

    final double chance;
    final int patterns;

    Feature(double chance, int patterns) {
      this.chance = chance;
      this.patterns = patterns;
    }
  }

  static Outline draw(SplittableRandom random) {
    int patterns = 1;
    for (int left = random.nextInt(100); left >= 0; patterns++) {
      left -= PATTERN_PERCENT[patterns - 1];
    }
    Form form;
    do {
      form = Form.values()[random.nextInt(Form.values().length)];
    } while (form.leastPatterns > patterns);
    List<Feature> offered = Arrays.asList(Feature.values());
    Collections.shuffle(offered, random);
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    int spare = patterns - form.leastPatterns;
    for (Feature feature : offered) {
      if (random.nextDouble() < feature.chance && feature.patterns <= spare) {
        features.add(feature);
        spare -= feature.patterns;
      }
    }
    if (features.contains(Feature.NAMED)) {
      features.remove(Feature.VALUES);
    }
    return new Outline(form, patterns, features);
  }

  boolean has(Feature feature) {
    return features.contains(feature);
  }

  /** The patterns left for the form itself and for attributes. */
  int unreserved() {
    return patterns - features.stream().mapToInt(feature -> feature.patterns).sum();
  }
}
