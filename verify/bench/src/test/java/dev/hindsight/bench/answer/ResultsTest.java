package dev.hindsight.bench.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultsTest {
  private static final String JSON =
      """
      { "head": {"link": [], "vars": ["a", "b"]},
        "results": { "distinct": false, "bindings": [
          {"a": {"type": "uri", "value": "urn:x"},
           "b": {"value": "\\u00b5 \\"q\\"\\n\\ud83d\\ude00", "xml:lang": "EN-gb", "type": "literal"}},
          {"b": {"type": "typed-literal", "datatype": "urn:t", "value": "1"}},
          {"a": {"type": "literal", "datatype": "http://www.w3.org/2001/XMLSchema#string", "value": ""}}
        ]}}
      """;
  private static final String FIRST = "<urn:x>\t\"µ \\\"q\\\"\\n\\U0001F600\"@en-GB";
  private static final String SECOND = "\t\"1\"^^<urn:t>";
  private static final String THIRD = "\"\"\t";

  @Test
  void jsonAndTsvOfOneAnswerAgree() {
    assertEquals(tsv(FIRST, SECOND, THIRD), json(JSON));
  }

  @Test
  void orderMattersOnlyWhereItIsAskedFor() {
    Answer reordered = tsv(SECOND, FIRST, THIRD);

    assertTrue(reordered.matches(json(JSON), false));
    assertFalse(reordered.matches(json(JSON), true));
  }

  @Test
  void everyPartOfATermCounts() {
    for (String other : List.of("\t\"1\"", "\t\"1\"^^<urn:u>", "\t<1>", "\"1\"^^<urn:t>\t", "\t")) {
      assertFalse(tsv(FIRST, other, THIRD).matches(json(JSON), false), other);
    }
  }

  @Test
  void cellsCannotTradeRows() {
    assertFalse(tsv("<a>\t<b>", "<c>\t<d>").matches(tsv("<a>\t<d>", "<c>\t<b>"), false));
  }

  @Test
  void noPrefixOfAResultIsAResult() {
    String whole = JSON.strip();
    for (int length = 0; length < whole.length(); length++) {
      assertNull(JsonResults.read(whole.getBytes(UTF_8), length), whole.substring(0, length));
    }
  }

  private static Answer json(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return JsonResults.read(bytes, bytes.length);
  }

  private static Answer tsv(String... rows) {
    return TsvResults.read(Stream.concat(Stream.of("?a\t?b"), Stream.of(rows)).toList());
  }
}
