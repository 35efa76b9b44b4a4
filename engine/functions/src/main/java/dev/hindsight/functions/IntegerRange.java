package dev.hindsight.functions;

import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values of a datatype derived from xsd:integer. A null end is open. */
record IntegerRange(@Nullable BigDecimal lowest, @Nullable BigDecimal highest) {
  private static final Map<String, IntegerRange> BY_DATATYPE =
      Map.ofEntries(
          signed("long", 64),
          signed("int", 32),
          signed("short", 16),
          signed("byte", 8),
          unsigned("unsignedLong", 64),
          unsigned("unsignedInt", 32),
          unsigned("unsignedShort", 16),
          unsigned("unsignedByte", 8),
          range("nonNegativeInteger", BigDecimal.ZERO, null),
          range("positiveInteger", BigDecimal.ONE, null),
          range("nonPositiveInteger", null, BigDecimal.ZERO),
          range("negativeInteger", null, BigDecimal.ONE.negate()));

  static @Nullable IntegerRange of(String datatype) {
    return BY_DATATYPE.get(datatype);
  }

  boolean contains(BigDecimal value) {
    return (lowest == null || lowest.compareTo(value) <= 0)
        && (highest == null || value.compareTo(highest) <= 0);
  }

  private static Map.Entry<String, IntegerRange> signed(String name, int bits) {
    BigDecimal half = BigDecimal.TWO.pow(bits - 1);
    return range(name, half.negate(), half.subtract(BigDecimal.ONE));
  }

  private static Map.Entry<String, IntegerRange> unsigned(String name, int bits) {
    return range(name, BigDecimal.ZERO, BigDecimal.TWO.pow(bits).subtract(BigDecimal.ONE));
  }

  private static Map.Entry<String, IntegerRange> range(
      String name, @Nullable BigDecimal lowest, @Nullable BigDecimal highest) {
    return Map.entry(TermKind.XSD + name, new IntegerRange(lowest, highest));
  }
}
