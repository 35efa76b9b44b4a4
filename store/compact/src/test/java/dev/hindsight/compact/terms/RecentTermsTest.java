package dev.hindsight.compact.terms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RecentTermsTest {
  private final RecentTerms recent = new RecentTerms();

  @Test
  void aTermWithTheSameHashIsNotTakenForIt() {
    recent.remember("abc".getBytes(UTF_8), -1, Integer.MAX_VALUE);
    assertEquals(Integer.MAX_VALUE, recent.find("abc".getBytes(UTF_8), -1));
    for (String other : new String[] {"abd", "ab", "abc\0", "", "abc" + "\0".repeat(128)}) {
      assertEquals(0, recent.find(other.getBytes(UTF_8), -1));
    }
  }

  @Test
  void noLengthSpillsIntoTheNextPlace() {
    recent.remember("next".getBytes(UTF_8), 1, 7);
    for (int length = 1; length < 300; length++) {
      byte[] term = "x".repeat(length).getBytes(UTF_8);
      recent.remember(term, 0, length);
      assertEquals(length < 128 ? length : 0, recent.find(term, 0));
      assertEquals(7, recent.find("next".getBytes(UTF_8), 1));
    }
  }
}
