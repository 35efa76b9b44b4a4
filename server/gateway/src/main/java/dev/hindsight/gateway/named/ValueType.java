package dev.hindsight.gateway.named;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.TermRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.jspecify.annotations.Nullable;

/** The types of parameters, and how a value in an address becomes a term of each. */
enum ValueType {
  @JsonProperty("iri")
  IRI("string", null, "an IRI", "urn:example"),
  @JsonProperty("string")
  STRING("string", null, "a text", "example"),
  @JsonProperty("integer")
  INTEGER("integer", null, "an integer, such as 10", "1"),
  @JsonProperty("decimal")
  DECIMAL("number", null, "a decimal number, such as 0.5", "1.0"),
  @JsonProperty("double")
  DOUBLE("number", "double", "a number, such as 5e-8", "1e0"),
  @JsonProperty("boolean")
  BOOLEAN("boolean", null, "true or false", "true"),
  @JsonProperty("date")
  DATE("string", "date", "a date, such as 2026-01-31", "2026-01-31"),
  @JsonProperty("dateTime")
  DATE_TIME("string", "date-time", "a time, such as 2026-01-31T09:30:00Z", "2026-01-31T09:30:00Z"),
  /** The type of a parameter which declares none. */
  @JsonProperty("term")
  TERM(
      "string",
      null,
      "an IRI, a number, or a literal of N-Triples such as \"text\"@en",
      "urn:example");

  private static final Pattern WHOLE = Pattern.compile("[+-]?\\d{1,100}");
  private static final Pattern EXACT =
      Pattern.compile("[+-]?(\\d{1,100}(\\.\\d{0,100})?|\\.\\d{1,100})");
  private static final Pattern NUMBER = Pattern.compile(EXACT.pattern() + "([eE][+-]?\\d{1,3})?");

  private static final Pattern BASIC_OFFSET = Pattern.compile("(:[\\d.]+[+-]\\d\\d)(\\d\\d)$");
  private static final Pattern RFC_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern RFC_TIME =
      Pattern.compile(
          RFC_DATE.pattern()
              + "T([01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(\\.\\d{1,9})?(Z|[+-]\\d\\d:\\d\\d)");

  final String jsonType;
  final @Nullable String jsonFormat;
  final String expected;
  final String sample;

  ValueType(String jsonType, @Nullable String jsonFormat, String expected, String sample) {
    this.jsonType = jsonType;
    this.jsonFormat = jsonFormat;
    this.expected = expected;
    this.sample = sample;
  }

  boolean isNumeric() {
    return this == INTEGER || this == DECIMAL || this == DOUBLE;
  }

  /** Respells what a client that goes by the OpenAPI document may send, and XSD does not allow. */
  String inXsd(String text) {
    if (this == DECIMAL && NUMBER.matcher(text).matches() && !EXACT.matcher(text).matches()) {
      return new BigDecimal(text).toPlainString();
    }
    return this == DATE_TIME ? BASIC_OFFSET.matcher(text).replaceFirst("$1:$2") : text;
  }

  /** Equal for all spellings of a valid value. */
  Object valueOf(Term term) {
    if (isNumeric()) {
      return new BigDecimal(term.text()).stripTrailingZeros();
    }
    return this == DATE_TIME && hasJsonFormat(term.text())
        ? OffsetDateTime.parse(term.text()).toInstant()
        : term;
  }

  /** Whether a valid value is also one by RFC 3339, which has its own rules for time zones. */
  boolean hasJsonFormat(String text) {
    return switch (this) {
      case DATE -> RFC_DATE.matcher(text).matches();
      case DATE_TIME -> RFC_TIME.matcher(text).matches();
      default -> true;
    };
  }

  /** Null if the text is not of this type. */
  @Nullable Term term(String text) {
    return switch (this) {
      case IRI -> checked(Term.iri(text));
      case STRING -> checked(Term.string(text));
      case INTEGER ->
          WHOLE.matcher(text).matches()
              ? Term.of(TermKind.INTEGER, new BigInteger(text).toString())
              : null;
      case DECIMAL -> EXACT.matcher(text).matches() ? Term.of(TermKind.DECIMAL, text) : null;
      case DOUBLE -> NUMBER.matcher(text).matches() ? Term.of(TermKind.DOUBLE, text) : null;
      case BOOLEAN -> text.equals("true") ? Term.TRUE : text.equals("false") ? Term.FALSE : null;
      case DATE -> temporal(text, XSDDatatype.XSDdate);
      case DATE_TIME -> temporal(text, XSDDatatype.XSDdateTime);
      case TERM -> anyTerm(text);
    };
  }

  private static @Nullable Term checked(Term term) {
    return TermRules.problem(new Slice().set(term)) == null ? term : null;
  }

  private static @Nullable Term temporal(String text, XSDDatatype type) {
    return text.length() < 100 && text.equals(text.strip()) && type.isValid(text)
        ? Term.typed(text, type.getURI())
        : null;
  }

  private static @Nullable Term anyTerm(String text) {
    if (text.startsWith("<") || text.startsWith("\"")) {
      try {
        return TermRules.term("", text);
      } catch (HindsightException _) {
        return null;
      }
    }
    for (ValueType plain : List.of(IRI, INTEGER, DECIMAL, DOUBLE, BOOLEAN)) {
      Term term = plain.term(text);
      if (term != null) {
        return term;
      }
    }
    return null;
  }
}
