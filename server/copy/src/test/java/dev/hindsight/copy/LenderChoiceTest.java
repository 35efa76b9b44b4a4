package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.copy.CopyLender.Answer;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LenderChoiceTest implements LenderChoice.Peers {
  private static final List<String> HOLDERS =
      IntStream.range(0, 8).mapToObj(at -> "g" + at).toList();

  private final List<String> asked = new ArrayList<>();
  private Function<String, Answer> answers = _ -> Answer.LATER;
  private long nanos;
  private boolean down;

  @Override
  public Answer takeFrom(String node) {
    asked.add(node);
    return answers.apply(node);
  }

  @Override
  public boolean isDown(String node) {
    return down;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public void sleep(long pause) {
    nanos += pause;
  }

  private boolean borrowAs(String self) throws IOException {
    nanos = 0;
    return new LenderChoice(self, HOLDERS, 100_000_000, this, () -> {}).borrow();
  }

  private long seconds() {
    return TimeUnit.NANOSECONDS.toSeconds(nanos);
  }

  @Test
  void holdersGiveUpOnABuilderThatNeverFinishesOneAtATime() throws IOException {
    for (int place = 0; place < HOLDERS.size(); place++) {
      assertFalse(borrowAs(HOLDERS.get(place)));
      assertEquals(place * LenderChoice.PATIENCE_NANOS / 1e9, (double) seconds(), 1);
    }
  }

  @Test
  void aLongBuildIsAskedAboutOnceASecondAndItsEndIsSoonSeen() throws IOException {
    answers = node -> node.equals("g0") && seconds() >= 200 ? Answer.YES : Answer.LATER;

    assertTrue(borrowAs("g7"));
    assertEquals(200, (double) seconds(), 1);
    assertTrue(asked.size() < 450, asked.size() + " requests");
  }

  @Test
  void aLargeCopysBuilderIsWaitedForLonger() {
    answers = node -> node.equals("g0") && seconds() >= 1_200 ? Answer.YES : Answer.LATER;

    assertTrue(new LenderChoice("g1", HOLDERS, 17L << 30, this, () -> {}).borrow());
  }

  @Test
  void theEndOfAChainIsFoundAndNobodyBuildsBesideIt() throws IOException {
    answers = node -> node.equals("g5") && seconds() >= 3 ? Answer.YES : Answer.BUSY;

    for (String self : List.of("g0", "g1", "g7")) {
      assertTrue(borrowAs(self));
    }
  }

  @Test
  void aBuilderThatDiesIsGivenUpWithinSeconds() throws IOException {
    answers =
        node -> {
          if (node.equals("g0") && seconds() >= 30) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "refused");
          }
          return Answer.LATER;
        };
    down = true;
    assertFalse(borrowAs("g1"));
    assertEquals(32, (double) seconds(), 1);
  }

  @Test
  void aSilentBuilderIsWaitedForAboutAsLongAsItsBuild() throws IOException {
    answers =
        node -> {
          if (node.equals("g0")) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "silent");
          }
          return Answer.LATER;
        };

    assertFalse(borrowAs("g1"));
    assertEquals(40, (double) seconds(), 1);
  }
}
