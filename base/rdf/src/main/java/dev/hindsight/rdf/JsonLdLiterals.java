package dev.hindsight.rdf;

import static java.util.stream.Collectors.joining;

import com.apicatalog.jsonld.lang.Keywords;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonNumber;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.jena.vocabulary.RDF;

/**
 * Takes the literals of expanded JSON-LD safely through Titanium, which would round numbers, and
 * drop a string whose tag is as unusual as {@code en-GB-oed}.
 */
final class JsonLdLiterals {
  private static final JsonProvider JSON = JsonProvider.provider();
  private static final String DOUBLE = TermKind.XSD + "double";

  /** Begins a datatype that stands for a language tag. No document can have it. */
  private static final String TAGGED = "urn:uuid:" + UUID.randomUUID() + ":";

  /** From ten to this power on, numbers are written with an exponent. */
  private static final int LARGE = 21;

  private JsonLdLiterals() {}

  /**
   * @throws IllegalArgumentException for a literal that would be dropped, or cannot be written
   */
  static JsonValue spelled(JsonValue expanded) {
    return switch (expanded) {
      case JsonArray array -> {
        JsonArrayBuilder copy = JSON.createArrayBuilder();
        array.forEach(item -> copy.add(spelled(item)));
        yield copy.build();
      }
      case JsonObject value when value.containsKey(Keywords.VALUE) -> literal(value);
      case JsonObject node -> {
        JsonObjectBuilder copy = JSON.createObjectBuilder();
        node.forEach((key, value) -> copy.add(key, spelled(value)));
        yield copy.build();
      }
      default -> expanded;
    };
  }

  /** The literal that a value which was {@link #spelled} stands for. */
  static Term termOf(String text, String datatype) {
    return datatype.startsWith(TAGGED)
        ? Term.language(text, datatype.substring(TAGGED.length()))
        : Term.typed(text, datatype);
  }

  private static JsonObject literal(JsonObject object) {
    if (object.get(Keywords.LANGUAGE) instanceof JsonString tag) {
      if (!Term.isLanguageTag(tag.getString())) {
        throw new IllegalArgumentException(TermRules.badLanguage(tag.getString()));
      }
      return typed(object.getString(Keywords.VALUE), TAGGED + tag.getString());
    }
    JsonValue value = object.getOrDefault(Keywords.VALUE, JsonValue.NULL);
    String type = object.getString(Keywords.TYPE, null);
    if (Keywords.JSON.equals(type)) {
      return typed(canonical(value), RDF.uri + "JSON");
    }
    if (!(value instanceof JsonNumber given)) {
      return object;
    }
    BigDecimal number = given.bigDecimalValue().stripTrailingZeros();
    return number.scale() > 0 || exponent(number) >= LARGE || DOUBLE.equals(type)
        ? typed(xsdDouble(number), type == null ? DOUBLE : type)
        : typed(number.toPlainString(), type == null ? TermKind.XSD + "integer" : type);
  }

  private static JsonObject typed(String text, String datatype) {
    return JSON.createObjectBuilder()
        .add(Keywords.VALUE, text)
        .add(Keywords.TYPE, datatype)
        .build();
  }

  /** A number beyond the range of doubles keeps its digits. */
  private static String xsdDouble(BigDecimal exact) {
    double value = exact.doubleValue();
    BigDecimal number = value == 0 || Double.isInfinite(value) ? exact : shortest(value);
    String mantissa = mantissa(number);
    return mantissa + (mantissa.contains(".") ? "E" : ".0E") + exponent(number);
  }

  /** The form of RFC 8785, but an integer that needs no exponent keeps all its digits. */
  private static String canonical(JsonValue json) {
    return switch (json) {
      case JsonArray array ->
          array.stream().map(JsonLdLiterals::canonical).collect(joining(",", "[", "]"));
      case JsonObject object ->
          new TreeMap<>(object)
              .entrySet().stream()
                  .map(
                      member ->
                          JSON.createValue(member.getKey()) + ":" + canonical(member.getValue()))
                  .collect(joining(",", "{", "}"));
      case JsonNumber given -> {
        if (Double.isInfinite(given.doubleValue())) {
          throw new IllegalArgumentException(given + " is too large for a JSON literal");
        }
        BigDecimal exact = given.bigDecimalValue().stripTrailingZeros();
        BigDecimal number =
            exact.scale() <= 0 && exponent(exact) < LARGE ? exact : shortest(given.doubleValue());
        long exponent = exponent(number);
        yield exponent >= -6 && exponent < LARGE
            ? number.toPlainString()
            : mantissa(number) + (exponent < 0 ? "e" : "e+") + exponent;
      }
      default -> json.toString();
    };
  }

  /** The fewest digits that give this double. Java never writes fewer than two. */
  private static BigDecimal shortest(double value) {
    BigDecimal digits = BigDecimal.valueOf(value);
    BigDecimal one = digits.round(new MathContext(1));
    return (one.doubleValue() == value ? one : digits).stripTrailingZeros();
  }

  private static String mantissa(BigDecimal number) {
    return new BigDecimal(number.unscaledValue(), number.precision() - 1).toPlainString();
  }

  private static long exponent(BigDecimal number) {
    return number.precision() - 1L - number.scale();
  }
}
