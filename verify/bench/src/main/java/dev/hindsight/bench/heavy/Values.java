package dev.hindsight.bench.heavy;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.graph.Text;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/**
 * What terms mean within one query. Beside the graph's terms there are truth values, and decimals
 * that the query computed. An error is 0, like an unbound variable.
 */
final class Values {
  static final long TRUE = -1;
  static final long FALSE = -2;
  private static final long FIRST_COMPUTED = -3;

  private final Graph graph;
  private final List<BigDecimal> computed = new ArrayList<>();
  private final Text buffer = new Text();

  Values(Graph graph) {
    this.graph = graph;
  }

  static long of(boolean truth) {
    return truth ? TRUE : FALSE;
  }

  /** Throws {@link ArithmeticException} if the number does not fit in a term. */
  long integer(long value) {
    if (Terms.value(value) != value) {
      throw new ArithmeticException("too large for a term: " + value);
    }
    return Terms.of(graph.schema().integers, value);
  }

  long decimal(BigDecimal value) {
    computed.add(value);
    return FIRST_COMPUTED - (computed.size() - 1);
  }

  long quotient(BigDecimal dividend, BigDecimal divisor) {
    return decimal(dividend.divide(divisor, MathContext.DECIMAL128));
  }

  boolean isInteger(long term) {
    return Terms.domainId(term) == graph.schema().integers.id();
  }

  /** An integer or a decimal of the graph, in thousandths. */
  long thousandths(long term) {
    return isInteger(term)
        ? Math.multiplyExact(Terms.value(term), 1000)
        : Terms.value(term) * 10 + 5;
  }

  BigDecimal number(long term) {
    return term <= FIRST_COMPUTED
        ? computed.get((int) (FIRST_COMPUTED - term))
        : BigDecimal.valueOf(thousandths(term), 3);
  }

  String text(long term) {
    return graph.spell(term, buffer.clear()).toString();
  }

  /** The order of SPARQL, for two numbers, dates, strings or IRIs. Unbound comes first. */
  int compare(long left, long right) {
    if (left == right || left == 0 || right == 0) {
      return Boolean.compare(left != 0, right != 0);
    }
    if (left > 0 && !graph.schema().domainOf(left).form().isQuantity()) {
      return text(left).compareTo(text(right));
    }
    return left > 0 && Terms.domainId(left) == Terms.domainId(right)
        ? Long.compare(left, right)
        : number(left).compareTo(number(right));
  }

  void addCell(Fingerprint fingerprint, long variable, long term) {
    Form form = term < 0 ? Form.DECIMAL : graph.schema().domainOf(term).form();
    if (form == Form.INTEGER || form == Form.DECIMAL) {
      fingerprint.number(variable, number(term), form == Form.INTEGER);
    } else {
      long qualifier =
          form == Form.IRI ? Fingerprint.IRI : Fingerprint.literal(form.language, form.datatype);
      fingerprint.cell(variable, Fingerprint.hash(text(term)), qualifier);
    }
  }
}
