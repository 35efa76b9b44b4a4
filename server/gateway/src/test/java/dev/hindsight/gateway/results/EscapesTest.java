package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.HindsightException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscapesTest {
  private static int plainBytesInXml(int character) {
    byte[] text = ("a" + Character.toString(character)).getBytes(UTF_8);
    return Escapes.XML.next(text, 0, text.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0xFFFE, 0xFFFF})
  void xmlRefusesNonCharactersByName(int character) {
    assertEquals(
        "XML cannot carry the answer's character U+%X; ask for another format".formatted(character),
        assertThrows(HindsightException.class, () -> plainBytesInXml(character)).getMessage());
  }

  @Test
  void xmlCarriesTheirNeighbours() {
    assertEquals(4, plainBytesInXml(0xFFFD));
    assertEquals(5, plainBytesInXml(0x10000));
  }

  @Test
  void aTextIsPlainUnlessItsOwnBytesNeedEscapes() {
    for (int length = 0; length <= 25; length++) {
      for (int place = 0; place < length + Long.BYTES; place++) {
        for (char special : "\"\\\n\0".toCharArray()) {
          byte[] text = new byte[1 + length + Long.BYTES];
          Arrays.fill(text, 1, text.length, (byte) 0xC3);
          text[1 + place] = (byte) special;
          assertEquals(place >= length, Escapes.isPlain(text, 1, 1 + length));
        }
      }
    }
  }
}
