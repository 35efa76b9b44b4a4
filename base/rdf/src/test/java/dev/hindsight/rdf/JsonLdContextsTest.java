package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which predicate a key of JSON-LD stands for. */
class JsonLdContextsTest {
  private static final String TYPE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#type";
  private static final String MAP = "'@vocab': 'urn:', 'map': {'@container': '@type'}";
  private static final String SCOPED = "{'name': 'urn:brand'}";
  private static final String DRUG = "{'name': 'a', 'maker': {'name': 'b'}}";

  private static final Map<String, String> REMOTE =
      Map.of(
          "http://c/scoped",
          "{'@context': %s}".formatted(SCOPED),
          "http://c/all",
          "{'@context': {%s, 'Drug': {'@context': 'scoped'}}}".formatted(MAP),
          "http://c/clear",
          "{'@context': [null, {'@vocab': 'urn:other:'}]}",
          "http://c/odd",
          "{'@context': {'@vocab': 'urn:', 'dose': '@unknown'}}");

  private static Reading read(String json) {
    return Reading.of(
        json.replace('\'', '"').getBytes(UTF_8),
        new Document("drugs", Syntax.JSON_LD, Reading.BASE, null),
        address -> REMOTE.getOrDefault(address.toString(), "").replace('\'', '"'));
  }

  private static List<String> predicates(String json) {
    return read(json).quads().stream().map(quad -> quad.get(1).text()).sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'@vocab': 'urn:', 'dose': '@unknown'}",
        "{'@vocab': 'urn:', 'dose': {'@id': '@unknown'}}",
        "[{'@vocab': 'urn:'}, {'dose': {'@reverse': '@unknown'}}]",
        "{'@vocab': 'urn:', 'Drug': {'@context': {'dose': '@unknown'}}}",
        "'http://c/odd'"
      })
  void aTermThatIsMappedToNoRealKeywordFallsToTheVocabulary(String context) {
    assertEquals(
        List.of(TYPE, "urn:dose"),
        predicates("{'@context': %s, '@type': 'Drug', 'dose': 1}".formatted(context)));
  }

  @Test
  void withNoVocabularyItIsNamedAsDropped() {
    Reading reading = read("{'@context': {'dose': '@unknown'}, 'dose': 1, 'urn:p': '@unknown'}");
    assertEquals(List.of("dose"), reading.ignored());
    assertEquals("@unknown", reading.object().text());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{'@vocab': 'http://v#'}, {'@vocab': ''}], 'p': 1",
        "{'@vocab': 'http://v#', 'p': {'@type': ''}}, 'p': 'x'",
        "{'x': {'@id': 'http://v', '@prefix': true}, 'x:/p': {'@id': 'http://v/p'}}, 'http://v#p': 1",
        "{'@base': 'http://v#old', '@vocab': ''}, '#p': 1"
      })
  void anEmptyPathOrReferenceInAContextIsNoError(String rest) {
    assertEquals(List.of("http://v#p"), predicates("{'@context': " + rest + "}"));
  }

  @Test
  void aBaseInAJsonLiteralKeepsItsText() {
    String literal = "{'@base':'http://v#old'}";
    assertEquals(
        literal.replace('\'', '"'),
        read("{'urn:p': {'@type': '@json', '@value': " + literal + "}}").object().text());
  }

  @Test
  void aKeyIsAppendedToTheVocabularyWhateverEitherHolds() {
    assertEquals(
        List.of("http://e/v/a##b", "http://e/v/a#./c", "http://e/v/a#?d"),
        predicates(
            "{'@context': [{'@base': 'http://e/v/'}, {'@vocab': './a#'}], '#b': 1, './c': 1, '?d': 1}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{" + MAP + ", 'Drug': {'@context': " + SCOPED + "}}",
        "{" + MAP + ", 'Drug': {'@context': [" + SCOPED + "]}}",
        "{" + MAP + ", 'Drug': {'@context': 'http://c/scoped'}}",
        "['http://c/all', {'map': {'@container': ['@set', '@type']}}]",
        "'http://c/all'"
      })
  void theContextOfAKeyOfATypeMapStaysInItsNode(String context) {
    assertEquals(
        List.of(TYPE, "urn:brand", "urn:maker", "urn:map", "urn:name"),
        predicates("{'@context': %s, 'map': {'Drug': %s}}".formatted(context, DRUG)));
  }

  @Test
  void evenIfTheTermIsAlsoAProperty() {
    assertEquals(
        List.of(TYPE, "urn:Drug", "urn:brand", "urn:brand", "urn:maker", "urn:map", "urn:name"),
        predicates(
            "{'@context': 'http://c/all', 'map': {'Drug': %s}, 'Drug': {'name': 'c'}}"
                .formatted(DRUG)));
    assertEquals(
        List.of(TYPE, "urn:Drug", "urn:brand", "urn:brand", "urn:brand", "urn:maker", "urn:map"),
        predicates(
            "{'@context': 'http://c/all', 'map': {'Drug': {'name': 'c'}}, 'Drug': %s}"
                .formatted(DRUG)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'http://c/all', 'Drug': " + DRUG,
        "{" + MAP + ", 'Drug': {'@context': null}}",
        "{" + MAP + ", 'Drug': {'@context': [null, {'@vocab': 'urn:other:'}]}}",
        "{" + MAP + ", 'Drug': {'@context': 'http://c/clear'}}"
      })
  void aContextThatCannotBeKeptInItsNodeIsRefusedByName(String start) {
    HindsightException refusal =
        assertThrows(
            HindsightException.class,
            () -> read("{'@context': %s, 'map': {'Drug': %s}}".formatted(start, DRUG)));
    assertEquals(ErrorCode.BAD_DATA, refusal.code());
    assertTrue(refusal.getMessage().contains("\"Drug\""), refusal.getMessage());
  }

  @Test
  void aNullContextIsReadWhereNoNodeLiesInsideItsOwn() {
    assertEquals(
        List.of(TYPE, "urn:map", "urn:p", "urn:q"),
        predicates(
            "{'@context': {%s, 'Drug': {'@context': null}}, 'map': {'Drug': {'name': 1, 'urn:p': {'@id': 'urn:a'}, 'urn:q': {'@value': 1}}}}"
                .formatted(MAP)));
  }

  @Test
  void unlessItAsksToPropagate() {
    assertEquals(
        List.of(TYPE, "urn:brand", "urn:brand", "urn:maker", "urn:map"),
        predicates(
            "{'@context': {%s, 'Drug': {'@context': {'@propagate': true, 'name': 'urn:brand'}}}, 'map': {'Drug': %s}}"
                .formatted(MAP, DRUG)));
  }

  @Test
  void theContextOfAPropertyReachesNestedNodes() {
    assertEquals(
        List.of(TYPE, "urn:brand", "urn:brand", "urn:drug", "urn:maker", "urn:map"),
        predicates(
            "{'@context': {%s, 'drug': {'@context': %s}}, 'map': {'Box': {'drug': %s}}}"
                .formatted(MAP, SCOPED, DRUG)));
  }

  @Test
  void aKeyThatOnlyAPropagatedContextWouldDefineIsNamedOnce() {
    assertEquals(
        List.of("name"),
        read("{'@context': ['http://c/all', {'@vocab': null, 'maker': 'urn:maker'}], 'map': {'Drug': %s}}"
                .formatted(DRUG))
            .ignored());
  }
}
