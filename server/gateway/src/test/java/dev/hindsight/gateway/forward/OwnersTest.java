package dev.hindsight.gateway.forward;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.placement.Group;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnersTest {
  private static final long SECOND = 1_000_000_000;

  private Groups groups = gateways(45);
  private long now;

  private static Groups gateways(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(at -> "g" + at).toList();
    return new Groups(List.of(new Group(CopyScope.whole(1), names, List.of(), 1)), "");
  }

  private List<String> inTurn(Owners owners, int drug, int bound) {
    return owners.inTurn(
        groups, new int[] {0}, new Term[] {Term.iri("urn:drug" + drug), Term.integer(bound)}, now);
  }

  /** Those that are asked first, for so many drugs and any range. */
  private Set<String> asked(Owners owners, int drugs) {
    return IntStream.range(0, 500)
        .mapToObj(at -> inTurn(owners, at % drugs, at).getFirst())
        .collect(Collectors.toSet());
  }

  private void hear(Owners owners, Owners.Verdict verdict, int seconds) {
    for (long end = now + seconds * SECOND; now < end; now += SECOND / 1000) {
      owners.heard(verdict, now);
    }
  }

  @Test
  void aShapeHasThreeOwnersAndEachConstantOne() {
    Set<String> all = new HashSet<>();
    for (int shape = 0; shape < 42; shape++) {
      Owners owners = new Owners("shape" + shape, now);
      assertEquals(1, asked(owners, 1).size());
      assertEquals(3, asked(owners, 100).size());
      all.addAll(asked(owners, 100));
    }
    assertTrue(all.size() > 35, all.toString());
  }

  @Test
  void aGatewayThatLeavesMovesOnlyItsOwnShapes() {
    for (int shape = 0; shape < 100; shape++) {
      Owners owners = new Owners("shape" + shape, now);
      groups = gateways(45);
      Set<String> before = new HashSet<>(asked(owners, 100));
      before.remove("g44");
      groups = gateways(44);
      assertTrue(asked(owners, 100).containsAll(before));
    }
  }

  @Test
  void aFewGatewaysEachKeepTheirOwn() {
    groups = gateways(3);
    assertEquals(List.of(), inTurn(new Owners("shape", now), 0, 0));
  }

  @Test
  void queriesSpreadWhileOwnersAreBusyButNotForOnePause() {
    Owners owners = new Owners("shape", now);
    Set<String> first = asked(owners, 1);
    now += SECOND;
    IntStream.range(0, 1000).forEach(_ -> owners.heard(Owners.Verdict.BUSY, now));
    assertEquals(first, asked(owners, 1));

    hear(owners, Owners.Verdict.BUSY, 2);
    assertTrue(asked(owners, 1).size() > 3);
    hear(owners, Owners.Verdict.FROM_VIEW, 20);
    assertEquals(first, asked(owners, 1));
  }

  @Test
  void aShapeThatGetsNoViewIsLeftAloneForAWhile() {
    Owners owners = new Owners("shape", now);
    Set<String> first = asked(owners, 1);
    hear(owners, Owners.Verdict.NO_VIEW, 10);
    assertEquals(List.of(), inTurn(owners, 0, 0));
    now += 600 * SECOND;
    assertEquals(first, asked(owners, 1));
  }
}
