package dev.hindsight.learning.log;

import java.util.List;
import java.util.stream.IntStream;

/** Which planners hold which shapes. Partition p is on planner p and the next two. */
record Partitions(List<String> planners) {
  private static final int HOLDERS = 3;

  Partitions {
    planners = planners.stream().sorted().toList();
  }

  int count() {
    return planners.size() <= HOLDERS ? 1 : planners.size();
  }

  int of(String shape) {
    return Math.floorMod(shape.hashCode(), count());
  }

  List<String> holders(int partition) {
    return IntStream.range(0, Math.min(HOLDERS, planners.size()))
        .mapToObj(place -> planners.get((partition + place) % planners.size()))
        .toList();
  }
}
