package dev.hindsight.rdf;

import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Carries the strings of JSON-LD unharmed through Titanium's resolver, which decodes percent signs
 * and gives the base itself for any reference that {@link java.net.URI} refuses. Only expansion
 * knows which strings are references, so all are masked before it and unmasked after. A mask is a
 * tilde and the four hexadecimal digits of a character.
 */
final class IriMasks {
  private static final char MASK = '~';
  private static final Pattern MASKS = Pattern.compile(MASK + "(\\p{XDigit}{4})");
  private static final String ALWAYS_MASKED = MASK + "%<>\"{}|^`\\";
  private static final JsonProvider JSON = JsonProvider.provider();

  private IriMasks() {}

  static JsonValue mask(JsonValue json) {
    return map(json, IriMasks::mask, IriMasks::maskValue);
  }

  static JsonValue unmask(JsonValue json) {
    return map(json, IriMasks::unmask, IriMasks::unmask);
  }

  /** An id such as {@code @alice} looks like a future keyword, and would be dropped. */
  private static String maskValue(String text) {
    return Keywords.matchForm(text) && !Keywords.contains(text)
        ? maskOf('@') + text.substring(1)
        : mask(text);
  }

  static String mask(String text) {
    boolean relative = !TermRules.isAbsolute(text);
    int fragment = text.indexOf('#');
    StringBuilder masked = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); at++) {
      char unit = text.charAt(at);
      boolean misplaced =
          unit == '[' || unit == ']' || (unit == '#' && at > fragment) || (unit == ':' && at == 0);
      if (ALWAYS_MASKED.indexOf(unit) >= 0
          || Character.isSpaceChar(unit)
          || Character.isISOControl(unit)
          || (relative && misplaced)) {
        masked.append(maskOf(unit));
      } else {
        masked.append(unit);
      }
    }
    return masked.length() == text.length() ? text : masked.toString();
  }

  private static String maskOf(char unit) {
    return MASK + HexFormat.of().toHexDigits(unit);
  }

  static String unmask(String text) {
    return text.indexOf(MASK) < 0
        ? text
        : MASKS
            .matcher(text)
            .replaceAll(
                mask ->
                    Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(mask.group(1)))));
  }

  /** What does not change is shared, since a document may take much of the heap. */
  @SuppressWarnings("ReferenceEquality")
  private static JsonValue map(
      JsonValue json, UnaryOperator<String> ofKey, UnaryOperator<String> ofValue) {
    boolean changed = false;
    return switch (json) {
      case JsonString string -> {
        String mapped = ofValue.apply(string.getString());
        yield mapped.equals(string.getString()) ? json : JSON.createValue(mapped);
      }
      case JsonArray array -> {
        JsonArrayBuilder copy = JSON.createArrayBuilder();
        for (JsonValue item : array) {
          JsonValue mapped = map(item, ofKey, ofValue);
          changed |= mapped != item;
          copy.add(mapped);
        }
        yield changed ? copy.build() : json;
      }
      case JsonObject object -> {
        JsonObjectBuilder copy = JSON.createObjectBuilder();
        for (Map.Entry<String, JsonValue> member : object.entrySet()) {
          String key = ofKey.apply(member.getKey());
          JsonValue mapped = map(member.getValue(), ofKey, ofValue);
          changed |= mapped != member.getValue() || !key.equals(member.getKey());
          copy.add(key, mapped);
        }
        yield changed ? copy.build() : json;
      }
      default -> json;
    };
  }
}
