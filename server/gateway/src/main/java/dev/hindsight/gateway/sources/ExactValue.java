package dev.hindsight.gateway.sources;

import dev.hindsight.core.Term;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recovers the literal that an endpoint holds. Virtuoso writes a boolean as 1 or 0, and six digits
 * of a floating-point number. Its {@code STR} has sixteen, where a double may need seventeen, so
 * the query also asks what is missing from those. Other servers' literals stay as they are.
 */
final class ExactValue {
  /** The columns to ask for beside {@code ?o}. They use the prefix {@code xsd}. */
  static final String COLUMNS =
      """
      (IF(isLiteral(?o) && DATATYPE(?o) IN (xsd:boolean, xsd:double, xsd:float), STR(?o), "") AS ?text)
      (IF(isNumeric(?o) && DATATYPE(?o) = xsd:double, STR(?o - xsd:double(STR(?o))), "") AS ?rest)
      """;

  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");

  private ExactValue() {}

  static Term of(Term object, Map<String, Term> solution) {
    Term column = solution.get("text");
    String datatype = object.datatype();
    if (column == null || datatype == null || column.text().isEmpty()) {
      return object;
    }
    String own = object.text();
    String text = column.text();
    if (NUMBER.matcher(own).matches() && NUMBER.matcher(text).matches()) {
      if (datatype.equals(XSD + "double")) {
        text = ofDouble(own, text, solution.get("rest"));
      } else if (datatype.equals(XSD + "float")) {
        float value = Float.parseFloat(text);
        text = value == Float.parseFloat(own) ? own : Float.toString(value);
      }
    }
    return Term.typed(text, datatype);
  }

  private static String ofDouble(String own, String text, @Nullable Term rest) {
    if (Double.isInfinite(Double.parseDouble(own))) {
      return own;
    }
    // Sixteen digits round the greatest double up to infinity.
    double value = Math.clamp(Double.parseDouble(text), -Double.MAX_VALUE, Double.MAX_VALUE);
    if (rest != null && NUMBER.matcher(rest.text()).matches()) {
      value += Double.parseDouble(rest.text());
    }
    String shortest = Double.toString(value);
    return value == Double.parseDouble(own)
        ? own
        : value == Double.parseDouble(text) && text.length() <= shortest.length() ? text : shortest;
  }
}
