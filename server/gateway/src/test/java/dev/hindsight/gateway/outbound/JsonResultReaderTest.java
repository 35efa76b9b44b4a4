package dev.hindsight.gateway.outbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.StringReader;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonResultReaderTest {
  private static ResultReader readerOf(String value) throws IOException {
    return new JsonResultReader(
        new StringReader(
            "{\"results\":{\"bindings\":[{\"o\":{\"type\":\"literal\",\"value\":\"%s\"}}]}}"
                .formatted(value)));
  }

  @Test
  void aPairOfSurrogatesIsOneCharacter() throws IOException {
    assertEquals(Map.of("o", Term.string("a😀😀")), readerOf("a\\uD83D\\uDE00😀").next());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\\uD83D", "\\uD83Da", "\\uDE00\\uD83D", "😀\\uDE00"})
  void halfOfAPairIsRefused(String value) throws IOException {
    assertThrows(IOException.class, readerOf(value)::next);
  }
}
