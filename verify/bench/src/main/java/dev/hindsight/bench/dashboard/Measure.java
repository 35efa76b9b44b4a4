package dev.hindsight.bench.dashboard;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.answer.Fingerprint;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An aggregate of a column, and the variable that it is given. */
record Measure(Function function, Column column, String name) {
  enum Function {
    COUNT,
    DISTINCT,
    SUM,
    AVG,
    MIN,
    MAX
  }

  /** The aggregate in one group, to which values come and from which they go. */
  final class State {
    private long count;
    private long sum;
    private final @Nullable TreeMap<Integer, Integer> values =
        switch (function) {
          case COUNT, SUM, AVG -> null;
          case DISTINCT, MIN, MAX -> new TreeMap<>();
        };

    void add(int value, int sign) {
      if (value != SafetyReport.ABSENT) {
        count += sign;
        sum += (long) sign * value;
        if (values != null) {
          values.merge(value, sign, (a, b) -> a + b == 0 ? null : a + b);
        }
      }
    }

    void addTo(Fingerprint row) {
      long variable = Fingerprint.hash(name);
      BigDecimal total = BigDecimal.valueOf(sum, column.scale());
      if (count == 0) {
        if (function != Function.MIN && function != Function.MAX) {
          row.number(variable, BigDecimal.ZERO, true);
        }
        return;
      }
      switch (function) {
        case COUNT -> row.number(variable, BigDecimal.valueOf(count), true);
        case DISTINCT ->
            row.number(variable, BigDecimal.valueOf(requireNonNull(values).size()), true);
        case SUM -> row.number(variable, total, column.scale() == 0);
        case AVG ->
            row.number(
                variable, total.divide(BigDecimal.valueOf(count), MathContext.DECIMAL128), false);
        case MIN -> column.cells().add(row, variable, requireNonNull(values).firstKey());
        case MAX -> column.cells().add(row, variable, requireNonNull(values).lastKey());
      }
    }
  }

  String text() {
    String call = function == Function.DISTINCT ? "COUNT(DISTINCT " : function + "(";
    return "(" + call + column.variable() + ") AS ?" + name + ")";
  }
}
