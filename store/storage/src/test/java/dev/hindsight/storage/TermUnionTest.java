package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermUnionTest {
  private record Step(Term term, int segment, int ordinal) {}

  private final Random random = new Random(1);

  /** Many are equal or prefixes of each other, and a few too long for a block's usual offsets. */
  private Term draw() {
    String start = "x".repeat(random.nextInt(100) == 0 ? 70_000 : 300 * random.nextInt(2));
    return Term.string(
        random
            .ints(random.nextInt(6), 0, 3)
            .mapToObj(letter -> "\0aé".substring(letter, letter + 1))
            .collect(Collectors.joining("", start, "")));
  }

  @Test
  void anyNumberOfDictionariesComeOutInOrder(@TempDir Path scratch) throws IOException {
    List<Segment> all = new ArrayList<>();
    while (all.size() < 20) {
      List<Quad> quads =
          Stream.generate(() -> new Quad(Quads.GRAPH, Quads.GRAPH, draw(), Quads.GRAPH))
              .limit(1 + random.nextInt(60))
              .toList();
      Path file = Quads.build(scratch, 1 << 24, quads).files().getFirst();
      all.add(Segment.openLoaded(file, false));
    }
    for (int round = 0; round < 200; round++) {
      Collections.shuffle(all, random);
      List<Segment> segments = all.subList(0, random.nextInt(all.size()));
      List<Step> actual = new ArrayList<>();
      for (TermUnion union = new TermUnion(segments); union.advance(); ) {
        Term term = union.term.toTerm();
        assertEquals(actual.isEmpty() || !actual.getLast().term.equals(term), union.isNew);
        actual.add(new Step(term, union.segment, union.ordinal));
      }
      assertEquals(sorted(segments), actual);
    }
    all.forEach(Segment::release);
  }

  private static List<Step> sorted(List<Segment> segments) {
    List<Step> steps = new ArrayList<>();
    Slice term = new Slice();
    for (int place = 0; place < segments.size(); place++) {
      for (int ordinal = 1; ordinal <= segments.get(place).termCount(); ordinal++) {
        segments.get(place).read(ordinal, term);
        steps.add(new Step(term.toTerm(), place, ordinal));
      }
    }
    steps.sort(Comparator.comparing(step -> step.term.bytes(), Arrays::compareUnsigned));
    return steps;
  }
}
