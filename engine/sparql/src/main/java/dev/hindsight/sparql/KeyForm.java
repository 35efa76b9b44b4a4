package dev.hindsight.sparql;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.Nodes;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.sys.JenaSystem;

/**
 * How much of a SERVICE's key any endpoint can be trusted with. An endpoint may refuse a query for
 * one literal whose value it cannot read, or lose the matches of the keys beside it.
 */
public enum KeyForm {
  /** The term itself: an IRI, a string, or a well-formed, ordinary value of a common type. */
  TERM,
  /** Only its text, to be compared with STR. */
  TEXT,
  /** Nothing, since an endpoint's STR may differ from the text that it prints. */
  NOTHING;

  private static final Pattern FRACTION = Pattern.compile("[+-]?\\d*+[.eE][\\deE+-]++");

  static {
    JenaSystem.init();
  }

  public static KeyForm of(Term term) {
    return switch (term.kind()) {
      case BLANK -> NOTHING;
      case IRI, STRING, LANGUAGE -> TERM;
      default -> ofLiteral(term.text(), requireNonNull(term.datatype()));
    };
  }

  private static KeyForm ofLiteral(String text, String datatype) {
    boolean isXsd = datatype.startsWith(TermKind.XSD);
    if (isXsd && isOrdinary(text, datatype)) {
      return TERM;
    }
    boolean mayBeRounded = isXsd && FRACTION.matcher(text).matches();
    return !mayBeRounded && US_ASCII.newEncoder().canEncode(text) ? TEXT : NOTHING;
  }

  private static boolean isOrdinary(String text, String datatype) {
    return switch (datatype.substring(TermKind.XSD.length())) {
      case "double", "float" ->
          isValid(text, datatype)
              && !text.endsWith("INF")
              && Double.isFinite(2 * Double.parseDouble(text));
      case "decimal",
          "integer",
          "long",
          "int",
          "short",
          "byte",
          "unsignedLong",
          "unsignedInt",
          "unsignedShort",
          "unsignedByte",
          "positiveInteger",
          "negativeInteger",
          "nonNegativeInteger",
          "nonPositiveInteger" ->
          isValid(text, datatype) && Math.abs(Double.parseDouble(text)) < 0x1p63;
      case "boolean",
          "date",
          "dateTime",
          "gYear",
          "gYearMonth",
          "gMonth",
          "gMonthDay",
          "gDay",
          "anyURI",
          "token",
          "language",
          "normalizedString",
          "hexBinary",
          "base64Binary" ->
          isValid(text, datatype);
      default -> false;
    };
  }

  private static boolean isValid(String text, String datatype) {
    try {
      return text.length() <= Nodes.LONGEST_VALUE
          && text.equals(text.trim())
          && TypeMapper.getInstance().getTypeByName(datatype).isValid(text);
    } catch (NumberFormatException _) {
      // Jena cannot read a very fine fraction of a second.
      return false;
    }
  }
}
