package dev.hindsight.bench.answer;

import static dev.hindsight.bench.answer.Fingerprint.Numbers.BY_TYPE_AND_VALUE;
import static dev.hindsight.bench.answer.Fingerprint.Numbers.BY_VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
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

  @Test
  void cellsThatRepeatTheirFramesAreReadLikeTheFirst() {
    List<List<String>> cells =
        List.of(
            List.of("{'type':'uri','value':'urn:x'}", "<urn:x>"),
            List.of("{'type':'uri','value':'urn:longer-than-a-word'}", "<urn:longer-than-a-word>"),
            List.of("{'type':'bnode','value':'b'}", "_:c"),
            List.of("{'type':'literal','value':''}", "''"),
            List.of("{'type':'literal','value':'\\'}'}", "'\\'}'"),
            List.of("{'type':'literal','value':'x','xml:lang':'en'}", "'x'@en"),
            List.of("{'type':'literal','value':'x','xml:lang':'EN'}", "'x'@en"),
            List.of("{'type':'literal','value':'x','xml:lang':'de'}", "'x'@de"),
            List.of("{'type':'literal','value':'x','datatype':'u:\\/'}", "'x'^^<u:/>"),
            List.of("{'type':'literal','value':'x','datatype':'u://'}", "'x'^^<u://>"),
            List.of("{ 'value': 'urn:x', 'type': 'uri' }", "<urn:x>"));
    SplittableRandom random = new SplittableRandom(1);
    for (int answer = 0; answer < 200; answer++) {
      StringJoiner text = new StringJoiner(",", "{'results':{'bindings':[", "]}}");
      String[] rows = new String[20];
      for (int row = 0; row < rows.length; row++) {
        List<String> a = cells.get(random.nextInt(cells.size()));
        List<String> b = cells.get(random.nextInt(cells.size()));
        text.add("{'a':" + a.getFirst() + ",'b':" + b.getFirst() + "}");
        rows[row] = (a.getLast() + "\t" + b.getLast()).replace('\'', '"');
      }
      String whole = text.toString().replace('\'', '"');

      assertEquals(tsv(rows), json(whole), whole);
      assertNull(JsonResults.read(whole.getBytes(UTF_8), random.nextInt(whole.length())));
    }
  }

  @Test
  void numbersCanBeComparedByValue() {
    assertEquals(
        number("2.5", "decimal", BY_TYPE_AND_VALUE), number("2.50", "decimal", BY_TYPE_AND_VALUE));
    assertNotEquals(number("2.5", "decimal", BY_VALUE), number("2.500000001", "decimal", BY_VALUE));
    assertNotEquals(
        number("2", "decimal", BY_TYPE_AND_VALUE), number("2", "integer", BY_TYPE_AND_VALUE));
    assertEquals(number("2e0", "double", BY_VALUE), number("2", "integer", BY_VALUE));
    assertNull(number("two", "integer", BY_VALUE));
  }

  private static Answer number(String text, String type, Fingerprint.Numbers numbers) {
    byte[] bytes =
        "{'results':{'bindings':[{'a':{'type':'literal','value':'%s','datatype':'%s#%s'}}]}}"
            .formatted(text, "http://www.w3.org/2001/XMLSchema", type)
            .replace('\'', '"')
            .getBytes(UTF_8);
    return JsonResults.read(bytes, bytes.length, numbers);
  }

  private static Answer json(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return JsonResults.read(bytes, bytes.length);
  }

  private static Answer tsv(String... rows) {
    return TsvResults.read(Stream.concat(Stream.of("?a\t?b"), Stream.of(rows)).toList());
  }
}
