package dev.hindsight.ledger.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackingTest {
  private static byte[] pack(byte[] body) {
    return Packing.pack(new Encoder().number(20).bytes(body));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 5_000, (1 << 20) - 4, 1 << 20})
  void commandsComeBackAsTheyWere(int length) {
    byte[] noise = new byte[length];
    new Random(length).nextBytes(noise);
    for (byte[] body : new byte[][] {noise, new byte[length]}) {
      Decoder in = Packing.unpack(pack(body));
      in.number();
      assertArrayEquals(body, in.bytes());
      assertFalse(in.hasMore());
    }
  }

  @Test
  void repeatsShrinkAndAPartOfThemIsRefused() {
    byte[] packed = pack(new byte[100_000]);
    assertTrue(packed.length < 1_000);
    assertThrows(
        HindsightException.class, () -> Packing.unpack(Arrays.copyOf(packed, packed.length / 2)));
  }
}
