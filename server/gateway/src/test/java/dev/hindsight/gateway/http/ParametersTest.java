package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.HindsightException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ParametersTest {
  private static final List<String> PIECES =
      List.of(
          "a",
          "2",
          "5",
          "g",
          "+",
          "&",
          "=",
          "%",
          "%2B",
          "%25",
          "%26",
          "%3d",
          "%C3%A9",
          "%00",
          "plain+words,*");
  private static final Pattern BAD_ESCAPE = Pattern.compile("%(?![0-9a-fA-F]{2})");

  private static List<String> decoded(String form) {
    Parameters parameters = new Parameters();
    parameters.add(form.getBytes(ISO_8859_1), 0);
    List<String> found = new ArrayList<>();
    parameters.forEach((name, value) -> found.addAll(List.of(name, value)));
    return found;
  }

  @Test
  void formsAreDecodedAsTheJdkDoesOrRefused() {
    Random random = new Random(Long.getLong("seed", 1));
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder(round % 2 == 0 ? "" : "q=%20%20%20%20");
      for (int left = random.nextInt(16); left > 0; left--) {
        text.append(PIECES.get(random.nextInt(PIECES.size())));
      }
      String form = text.toString();
      if (BAD_ESCAPE.matcher(form).find() || URLDecoder.decode(form, UTF_8).contains("\uFFFD")) {
        assertThrows(HindsightException.class, () -> decoded(form), form);
        continue;
      }
      List<String> expected = new ArrayList<>();
      for (String field : form.split("&", -1)) {
        String[] pair = field.split("=", 2);
        expected.add(URLDecoder.decode(pair[0], UTF_8));
        expected.add(pair.length == 1 ? "" : URLDecoder.decode(pair[1], UTF_8));
      }
      assertEquals(expected, decoded(form), form);
    }
  }
}
