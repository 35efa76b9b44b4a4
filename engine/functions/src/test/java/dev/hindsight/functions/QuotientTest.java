package dev.hindsight.functions;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QuotientTest {
  @Test
  void itIsSpelledAsTheGeneralAverageIs() {
    Random random = new Random(Long.getLong("seed", 1));
    for (int draw = 0; draw < 200_000; draw++) {
      long sum = random.nextLong() >> random.nextInt(1, 64);
      int scale = random.nextInt(1 + random.nextInt(19));
      long count =
          draw % 8 == 0
              ? 1L << random.nextInt(31)
              : 1 + random.nextInt(Integer.MAX_VALUE >> random.nextInt(31));
      assertEquals(
          Fold.Sum.resultOf(Numeric.Type.DECIMAL, BigDecimal.valueOf(sum, scale), 0, count),
          Quotient.of(sum, scale, count));
    }
  }
}
