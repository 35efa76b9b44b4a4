package dev.hindsight.faults.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PatchedTest {
  private final Patched state = new Patched(Set.of("_:x <p> <o> <g> ."), 3);

  private Patched.Answer read(String... lines) {
    Patched.Answer answer = state.nextAnswer();
    List.of(lines).forEach(answer::accept);
    return answer;
  }

  @Test
  void onlyWholeWritesCount() {
    read(
        "H version 4 .",
        "TX .",
        "D <_:x> <p> <o> <g> .",
        "A <s> <p> <_:y> <g> .",
        "TC .",
        "H version 5 .",
        "TX .",
        "A <cut> <p> <o> <g> .",
        "T");
    state.compare(Set.of("<s> <p> _:y <g> ."));
    assertEquals(4, state.version());
    assertEquals(List.of(), state.flaws());
  }

  @Test
  void anotherLabelARepeatedVersionAndAnUnfinishedWriteAreFlaws() {
    read("H version 3 .", "TX .", "TC .", "H version 5 .", "TX .").end(5);
    state.compare(Set.of("_:y <p> <o> <g> ."));
    assertEquals(4, state.flaws().size());
  }
}
