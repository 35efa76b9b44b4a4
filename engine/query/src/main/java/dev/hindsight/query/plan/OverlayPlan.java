package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One pattern as an update in progress sees it. Whole quads are read, to compare with its changes.
 */
final class OverlayPlan {
  /** It needs this many slots of its own: four for the quad, and one to number rows. */
  static final int SLOTS = 5;

  private OverlayPlan() {}

  static Plan of(Pattern pattern, int firstSlot, int keySlot, long stores, Leaves leaves) {
    List<Operand> places = pattern.places();
    int[] quad = IntStream.range(firstSlot, firstSlot + 4).toArray();
    int origin = firstSlot + quad.length;
    List<Operand> copies = Arrays.stream(quad).<Operand>mapToObj(Operand.Variable::new).toList();
    Pattern stored = new Pattern(copies.get(0), copies.get(1), copies.get(2), copies.get(3));
    Fragment fragment =
        new Fragment(stored.match(false), origin + 1, new int[0], new int[0], quad, quad, false);
    List<Plan.Stage> stages = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      stages.add(Plan.Stage.uncounted(new Plan.Bind(quad[i], places.get(i))));
    }
    var dispatch = new Leaves.Dispatch(fragment, stores, stored, keySlot, false);
    stages.add(
        Plan.Stage.uncounted(
            new Plan.External(leaves.overlay(dispatch, pattern.graph() != null, origin))));
    for (int i = 0; i < places.size(); i++) {
      if (places.get(i) instanceof Operand.Variable(int slot)) {
        stages.add(Plan.Stage.uncounted(new Plan.Bind(slot, copies.get(i))));
      }
    }
    stages.add(Plan.Stage.uncounted(new Plan.Sequence(List.of()), quad));
    return new Plan.Sequence(stages);
  }
}
