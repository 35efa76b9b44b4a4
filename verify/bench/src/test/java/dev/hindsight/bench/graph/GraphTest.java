package dev.hindsight.bench.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GraphTest {
  @Test
  void atTheLargestSizeEveryEdgeIsFoundFromBothEnds() {
    Graph graph = Workload.of(Workload.Name.STANDIN, Workload.MOST_EDGES, 5).graph();
    assertEquals(6e9, (double) graph.edges(), 1e8);
    SplittableRandom random = new SplittableRandom(5);
    Map<String, Long> spelled = new HashMap<>();
    for (Link link : graph.schema().links()) {
      for (int i = 0; i < 200; i++) {
        long object =
            Terms.entity(
                link.to(), random.nextInt(graph.units()), random.nextInt(graph.size(link.to())));
        for (int edge = 0; edge < graph.degree(link.backward(), object); edge++) {
          long subject = graph.neighbour(link, false, object, edge);
          assertTrue(graph.joins(link, subject, object));
          assertEquals(
              subject,
              spelled.computeIfAbsent(graph.write(subject, new Text()).toString(), _ -> subject));
        }
      }
    }
  }
}
