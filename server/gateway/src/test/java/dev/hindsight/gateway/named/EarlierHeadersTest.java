package dev.hindsight.gateway.named;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Headers that pass between this release and 0.6.0. */
class EarlierHeadersTest {
  @Test
  void yamlsOtherTruthValuesAndNumbersAreRead() {
    String text =
        "#+ parameters: {a: {list: yes}, b: {type: integer, list: 0, minimum: 0x10, maximum: 10_000}}\n"
            + "ASK { VALUES ?s { $a } ?s ?p $b }";
    var declared = Header.of(text).parameters();

    assertTrue(declared.get("a").list());
    assertFalse(declared.get("b").list());
    assertEquals(BigDecimal.valueOf(16), declared.get("b").minimum());
    assertEquals(BigDecimal.valueOf(10_000), declared.get("b").maximum());
    NamedQuery.requireReadable(text, Release.THIRD_LEVEL);
    NamedQuery.requireReadable("ASK {}", Release.THIRD_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#+ parameters: {a: &it {type: iri}, b: *it}\nASK { $a ?p $b }",
        "#+ parameters: {a: {type: integer, maximum: 010}}\nASK { ?s ?p $a }",
        "PREFIX : <urn:>\n#+ summary: Late.\nASK {}"
      })
  void aHeaderThatTheLastReleaseMisreadsWaitsForLevelFour(String text) {
    assertThrows(
        HindsightException.class, () -> NamedQuery.requireReadable(text, Release.THIRD_LEVEL));
    NamedQuery.requireReadable(text, Release.FOURTH_LEVEL);
  }
}
