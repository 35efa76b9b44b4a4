package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.HindsightException;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LongStringsTest {
  private final Random random = new Random(1);

  private String drawn(int count, String... parts) {
    return random
        .ints(count, 0, parts.length)
        .mapToObj(i -> parts[i])
        .collect(Collectors.joining());
  }

  @Test
  void aLongPartIsFoundWhereTheJdkFindsIt() {
    for (int round = 0; round < 300; round++) {
      String text = drawn(40, "a".repeat(150), "ab".repeat(50), "b");
      int from = random.nextInt(text.length() / 2);
      String part = text.substring(from, from + 300) + drawn(1, "", "a", "b");
      assertEquals(text.indexOf(part), LongStrings.indexOf(text, part));
    }
  }

  @Test
  void piecesChangeTheirCaseAsTheWholeDoes() {
    String words = drawn(3000, "ΟΔΟΣ ", "ΣΟΦΟΣ. ", "straße ", "İ", "𐐀");
    assertEquals(words.toLowerCase(Locale.ROOT), LongStrings.lowerCase(words));
    String unbroken = drawn(3000, "ß", "𐐨");
    assertEquals(unbroken.toUpperCase(Locale.ROOT), LongStrings.upperCase(unbroken));
  }

  @Test
  void anEndlessRunOfAccentsIsRefused() {
    assertThrows(
        HindsightException.class,
        () -> LongStrings.normalize("a" + "\u0301\u0316".repeat(200), Normalizer.Form.NFC));
  }
}
