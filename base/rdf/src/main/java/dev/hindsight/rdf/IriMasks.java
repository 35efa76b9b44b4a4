package dev.hindsight.rdf;

import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonString;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.util.HexFormat;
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

  /** What follows is no scheme's or prefix's colon. */
  private static final Pattern PAST_SCHEME = Pattern.compile("[^:/?#]*+[/?#]");

  private static final Pattern WITHOUT_PATH = Pattern.compile("^([^:/?#]++:)?//[^/?#]++(?!/)");

  private static final Pattern OPAQUE_QUERY =
      Pattern.compile("^([^:/?#]++:(?!/)[^?#]*+)(\\?[^#]*+)");

  /** Titanium would take an empty authority for none, so it gets a stand-in. */
  private static final Pattern EMPTY_AUTHORITY = Pattern.compile("^//(?![^/?#])");

  /** The marks of {@link #maskBase}. */
  private static final Pattern BASE_MARKS = Pattern.compile("/~-|~[()!*]");

  /**
   * The same with the fragment, which no reference inherits, and a query that has been replaced.
   */
  private static final Pattern NOT_INHERITED =
      Pattern.compile("/~-|#~\\(.*?~\\)|~!.*?~\\*(?=\\?)|~[!*_]");

  private static final String ALWAYS_MASKED = MASK + "%<>\"{}|^`\\";
  private static final JsonProvider JSON = JsonProvider.provider();

  private IriMasks() {}

  static JsonValue mask(JsonValue json) {
    return JsonLdContexts.withTerms(
        map(json, IriMasks::mask, IriMasks::maskValue, IriMasks::maskBase),
        (_, definition) -> unmaskMapping(definition));
  }

  /** A term that is mapped to what looks like a future keyword is to be ignored. */
  private static JsonValue unmaskMapping(JsonValue definition) {
    return switch (definition) {
      case JsonString iri when Keywords.matchForm(unmask(iri.getString())) -> unmask(iri);
      case JsonObject expanded ->
          JsonTrees.withMembers(
              expanded,
              (key, value) ->
                  key.equals(Keywords.ID) || key.equals(Keywords.REVERSE)
                      ? unmaskMapping(value)
                      : value);
      default -> definition;
    };
  }

  static JsonValue unmask(JsonValue json) {
    return map(
        json,
        IriMasks::unmask,
        IriMasks::unmask,
        base -> unmask(BASE_MARKS.matcher(base).replaceAll("")));
  }

  /** An id such as {@code @alice} looks like a future keyword, and would be dropped. */
  private static String maskValue(String text) {
    return Keywords.matchForm(text) && !Keywords.contains(text)
        ? maskOf('@') + text.substring(1)
        : mask(text);
  }

  /**
   * Titanium resolves wrongly against an empty path, so that gets a stand-in. It also passes a
   * base's fragment on to an empty reference, so that is marked. So is the query of a base such as
   * a URN, which it takes for a part of the path.
   */
  static String maskBase(String base) {
    String marked =
        OPAQUE_QUERY
            .matcher(mask(base))
            .replaceFirst(
                parts ->
                    Matcher.quoteReplacement(
                        parts.group(1) + "~!" + parts.group(2).replace("/", maskOf('/')) + "~*"));
    return WITHOUT_PATH.matcher(marked).replaceFirst("$0/~-").replaceFirst("#(.*)", "#~($1~)");
  }

  private static String mask(String text) {
    boolean relative = !TermRules.isAbsolute(text);
    int fragment = text.indexOf('#');
    boolean pastScheme = relative && PAST_SCHEME.matcher(text).lookingAt();
    StringBuilder masked = new StringBuilder(text.length());
    for (int at = 0; at < text.length(); at++) {
      char unit = text.charAt(at);
      boolean misplaced =
          unit == '['
              || unit == ']'
              || (unit == '#' && at > fragment)
              || (unit == ':' && (at == 0 || pastScheme));
      if (ALWAYS_MASKED.indexOf(unit) >= 0
          || Character.isSpaceChar(unit)
          || Character.isISOControl(unit)
          || (relative && misplaced)) {
        masked.append(maskOf(unit));
      } else {
        masked.append(unit);
      }
    }
    if (text.startsWith("//")) {
      return EMPTY_AUTHORITY.matcher(masked).replaceFirst("//~_");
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
            .matcher(NOT_INHERITED.matcher(text).replaceAll(""))
            .replaceAll(
                mask ->
                    Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(mask.group(1)))));
  }

  private static JsonValue map(
      JsonValue json,
      UnaryOperator<String> ofKey,
      UnaryOperator<String> ofValue,
      UnaryOperator<String> ofBase) {
    return switch (json) {
      case JsonString string -> {
        String mapped = ofValue.apply(string.getString());
        yield mapped.equals(string.getString()) ? json : JSON.createValue(mapped);
      }
      case JsonArray array -> JsonTrees.withItems(array, item -> map(item, ofKey, ofValue, ofBase));
      case JsonObject object ->
          JsonTrees.withMembers(
              object,
              ofKey,
              (key, value) ->
                  map(value, ofKey, key.equals(Keywords.BASE) ? ofBase : ofValue, ofBase));
      default -> json;
    };
  }
}
