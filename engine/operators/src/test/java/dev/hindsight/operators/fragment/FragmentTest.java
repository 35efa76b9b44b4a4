package dev.hindsight.operators.fragment;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Decoder;
import dev.hindsight.operators.Plan;
import org.junit.jupiter.api.Test;

class FragmentTest {
  private static final int WIDTH = 730_537;
  private static final Plan MATCH =
      new Plan.Match(
          new Operand.Variable(0), new Operand.Variable(5), new Operand.Variable(2), null, false);

  @Test
  void aReplicaMakesNoRoomForSlotsThatNothingUses() {
    assertEquals(7, received(MATCH).slots());
  }

  @Test
  void aPlanThatNamesTheSlotOfItsKeysKeepsItsWidth() {
    assertEquals(WIDTH, received(new Plan.Distinct(MATCH, new int[] {WIDTH - 1})).slots());
  }

  private static Fragment received(Plan plan) {
    int[] none = {};
    Decoder in =
        new Decoder(
            new Fragment(plan, WIDTH, none, none, new int[] {0}, new int[] {2}, false).toBytes());
    in.fixed();
    in.fixed();
    return Fragment.read(new Decoder(in.bytes()));
  }
}
