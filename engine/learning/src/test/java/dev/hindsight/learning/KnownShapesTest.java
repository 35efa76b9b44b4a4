package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.sparql.Queries;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownShapesTest {
  private final Decisions decisions = new Decisions();
  private long nanos = -5;
  private final KnownShapes shapes = new KnownShapes(decisions, () -> nanos);

  @BeforeEach
  void useUpTheRation() {
    assertTrue(
        IntStream.range(0, KnownShapes.BURST).noneMatch(it -> run(shape(-1 - it)).isPassing()));
  }

  @Test
  void inAFloodAShapeIsRememberedWhenItComesAgain() {
    assertTrue(run(shape(1)).isPassing());
    assertNull(shapes.find(shape(1).id()));

    assertSame(run(shape(1)), shapes.find(shape(1).id()));
  }

  @Test
  void admissionAndTheRunAreOneSighting() {
    KnownShape admitted = shapes.of(shape(1));

    assertSame(admitted, run(shape(1)));
    assertNull(shapes.find(shape(1).id()));
  }

  @Test
  void aShapeThatAnotherGatewayHasDecidedOnIsRememberedAtOnce() {
    decisions.add(decisions.next(shape(1).id(), 0, null, 0, "a test"));

    assertFalse(run(shape(1)).isPassing());
  }

  @Test
  void theRationComesBackWithTime() {
    nanos += KnownShapes.NANOS_PER_NEW_SHAPE;

    assertFalse(run(shape(1)).isPassing());
    assertTrue(run(shape(2)).isPassing());
  }

  @Test
  void shapesThatAllComeAgainAreNotAllRemembered() {
    IntStream.range(0, 12_000)
        .mapToObj(KnownShapesTest::shape)
        .forEach(
            shape -> {
              run(shape);
              run(shape);
            });

    assertTrue(shapes.size() < 9_000);
  }

  private KnownShape run(Shape shape) {
    KnownShape known = shapes.of(shape);
    shapes.done(known);
    return known;
  }

  private static Shape shape(int number) {
    return Queries.parse("SELECT * { ?s <urn:x:p" + number + "> ?o }", null).shape();
  }
}
