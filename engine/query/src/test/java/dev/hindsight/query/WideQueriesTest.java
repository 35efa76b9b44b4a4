package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries of thousands of patterns, within the stated limits. */
class WideQueriesTest {
  private static String repeated(int count, String form, String separator) {
    return IntStream.range(0, count)
        .mapToObj(i -> form.replace("#", "" + i))
        .collect(Collectors.joining(separator));
  }

  private static Shape shapeOf(String text) {
    return Queries.parse(text, null).shape();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void othersRunWhileOneIsPrepared() {
    Shape wide =
        shapeOf("ASK {" + repeated(2000, "?s <urn:p> ?o# FILTER(?o# != ?none)", " ") + "}");
    var loops = Loops.create("wide", 1);
    try {
      assertTrue(
          Fiber.start(
                  loops.next(),
                  () -> {
                    var other =
                        Fiber.start(
                            loops.next(),
                            () -> {
                              Fiber.pass();
                              return true;
                            });
                    var _ = Outline.of(wide);
                    return other.isDone();
                  })
              .join());
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void thirtyGroupsOfTwoThousandPatternsAreAccepted() {
    String group = "{" + repeated(2000, "?s <urn:p> <urn:o#>", " . ") + "}";
    assertDoesNotThrow(() -> Outline.of(shapeOf("ASK {" + repeated(30, group, " UNION ") + "}")));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void twoThousandAggregatesAreAccepted() {
    assertDoesNotThrow(
        () -> shapeOf("SELECT " + repeated(2000, "(SUM(?o + #) AS ?n#)", " ") + " { ?s ?p ?o }"));
  }
}
