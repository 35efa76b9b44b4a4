package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLdValuesTest {
  private static Term value(String json) {
    return Reading.of("{\"@id\": \"urn:a\", \"urn:p\": " + json + "}", Syntax.JSON_LD).object();
  }

  private static String jsonLiteral(String json) {
    return value("{\"@type\": \"@json\", \"@value\": " + json + "}").text();
  }

  @ParameterizedTest
  @CsvSource({
    "-122.4194, -1.224194E2, double, -122.4194",
    "-12, -12, integer, -12",
    "5.0, 5, integer, 5",
    "-0.0, 0, integer, 0",
    "0.30000000000000004, 3.0000000000000004E-1, double, 0.30000000000000004",
    "0.99999999999999999999, 1.0E0, double, 1",
    "0.000001, 1.0E-6, double, 0.000001",
    "0.00000001, 1.0E-8, double, 1e-8",
    "6.02214076e23, 6.02214076E23, double, 6.02214076e+23",
    "-1e21, -1.0E21, double, -1e+21",
    "1e20, 100000000000000000000, integer, 100000000000000000000",
    "9007199254740993, 9007199254740993, integer, 9007199254740993",
    "5e-324, 5.0E-324, double, 5e-324",
    "1e-400, 1.0E-400, double, 0"
  })
  void aNumberKeepsItsValue(String number, String text, String type, String inJsonLiteral) {
    assertEquals(Term.typed(text, TermKind.XSD + type), value(number));
    assertEquals(inJsonLiteral, jsonLiteral(number));
  }

  @Test
  void anyDoubleComesBack() {
    new Random(1)
        .longs(2000)
        .mapToDouble(Double::longBitsToDouble)
        .filter(Double::isFinite)
        .forEach(
            number -> {
              assertEquals(number, Double.parseDouble(value("" + number).text()));
              assertEquals(number, Double.parseDouble(jsonLiteral("" + number)));
            });
  }

  @Test
  void aJsonLiteralIsCanonical() {
    assertEquals(
        "{\"\":[null,true,{}],\"@value\":-1.5,\"😀\":\"\\u001f\\n/é\",\"\uFB33\":\"_:a\"}",
        jsonLiteral(
            "{\"\\uFB33\": \"_:a\", \"😀\": \"\\u001F\\n\\/é\", \"@value\": -1.50, \"\": [null, true, {}]}"));
    assertEquals("null", jsonLiteral("null"));
    assertThrows(HindsightException.class, () -> jsonLiteral("1e400"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'@id': 'urn:g', '@graph': [{'@id': 'urn:s', 'name': 'Aspirin'}]}",
        "{'@id': 'urn:s', 'name': 'Aspirin', 'urn:alias': []}",
        "[{'@id': 'urn:s', 'urn:alias': []}, {'name': 'Aspirin'}]"
      })
  void aForgottenContextIsRefused(String json) {
    String message =
        assertThrows(
                HindsightException.class, () -> Reading.of(json.replace('\'', '"'), Syntax.JSON_LD))
            .getMessage();
    assertTrue(message.contains("no @context"), message);
  }

  @Test
  void aRemoteContextMayNameAnotherRelatively() {
    Map<String, String> contexts =
        Map.of(
            "http://c/a/1",
            "{\"@context\": \"2\"}",
            "http://c/a/2",
            "{\"@context\": {\"p\": \"urn:p\"}}");
    Reading reading =
        Reading.of(
            "{\"@context\": \"http://c/a/1\", \"p\": 1}".getBytes(UTF_8),
            new Document("drugs", Syntax.JSON_LD, Reading.BASE, null),
            at -> contexts.getOrDefault(at.toString(), ""));
    assertEquals(Term.integer(1), reading.object());
  }

  @Test
  void keysThatAreDroppedAreNamed() {
    String json = "{\"urn:p\": {\"urn:p\": 1, \"full name\": 2}, \"@Type\": \"urn:T\"}";
    assertEquals(
        List.of("@Type", "full name"),
        Reading.of(json, Syntax.JSON_LD).ignored().stream().sorted().toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"en-GB-oed", "i-klingon", "sgn-BE-FR", "x-own", "a", "en-toolongforbcp"})
  void anyTagThatAnExportMayHoldLoads(String tag) {
    String literal = "{\"@value\": \"a\", \"@language\": \"%s\"".formatted(tag);
    assertEquals(Term.language("a", tag), value(literal + "}"));
    assertEquals(Term.language("a", tag), value(literal + ", \"@direction\": \"rtl\"}"));
    String list = "{\"urn:p\": {\"@list\": [" + literal + "}]}}";
    assertTrue(
        Reading.of(list, Syntax.JSON_LD).quads().stream()
            .anyMatch(quad -> quad.contains(Term.language("a", tag))));
  }
}
