package dev.hindsight.gateway.named;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.YAMLException;

/** The YAML in a query's {@code #+} lines. What it leaves out is null. */
record Header(
    @Nullable String summary,
    @Nullable String description,
    @Nullable List<@Nullable String> tags,
    @Nullable Map<String, @Nullable Declaration> parameters) {

  /** What the header says of one parameter. Its values are texts, as they are in an address. */
  record Declaration(
      @Nullable ValueType type,
      @Nullable String description,
      @Nullable String base,
      @Nullable String language,
      boolean list,
      @JsonProperty("default") @Nullable List<@Nullable String> defaults,
      @JsonProperty("enum") @Nullable List<@Nullable String> choices,
      @Nullable BigDecimal minimum,
      @Nullable BigDecimal maximum) {
    static final Declaration NONE =
        new Declaration(null, null, null, null, false, null, null, null, null);
  }

  private static final String MARK = "#+";

  static final Header NONE = new Header(null, null, null, null);

  /** The comments and blank lines before the query's first token. */
  private static final Pattern COMMENTS = Pattern.compile("(?:\\s++|#[^\\r\\n]*+)*+");

  /** A later line of the header, as its group, or else a token in which a # begins no such line. */
  private static final Pattern LATER =
      Pattern.compile(
          String.join(
              "|",
              "(?m)^[ \\t]*+(#\\+(?!\\S)[^\\r\\n]*+)",
              "#[^\\r\\n]*+",
              "<[^<>\\s\"]*+>",
              "\\\\.",
              "(?<quote>\"\"\"|'{3}|\"|')(?:\\\\.|(?!\\k<quote>)[^\\\\])*+\\k<quote>"));

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private static int endOfComments(String text) {
    Matcher comments = COMMENTS.matcher(text);
    return comments.lookingAt() ? comments.end() : 0;
  }

  /** The query with empty lines in place of its leading comments, so that errors name its lines. */
  static String without(String text) {
    int end = endOfComments(text);
    return text.substring(0, end).replaceAll("#[^\\r\\n]*+", "") + text.substring(end);
  }

  /** From all lines that begin with the mark, wherever they stand. */
  static Header of(String text) {
    return read(leading(text) + later(text));
  }

  /** Whether release 0.6.0 reads a valid header as this one does. */
  static boolean isOfThirdLevel(String text) {
    String yaml = leading(text);
    return later(text).isBlank()
        && !YamlTexts.hasAlias(yaml)
        && Stream.of("minimum", "maximum")
            .flatMap(bound -> YamlTexts.read(yaml).findValuesAsText(bound).stream())
            .noneMatch(bound -> bound.matches("[+-]?0[0-9_]+"));
  }

  private static String later(String text) {
    StringBuilder yaml = new StringBuilder();
    Matcher later = LATER.matcher(text).region(endOfComments(text), text.length());
    while (later.find()) {
      if (later.group(1) != null) {
        yaml.append('\n').append(later.group(1).substring(MARK.length()));
      }
    }
    return yaml.toString();
  }

  /** From the lines before the query's first token alone, as release 0.6.0 read it. */
  static Header ofLeadingLines(String text) {
    return read(leading(text));
  }

  private static String leading(String text) {
    return text.substring(0, endOfComments(text))
        .lines()
        .map(String::stripLeading)
        .map(line -> line.startsWith(MARK) ? line.substring(MARK.length()) : "")
        .collect(Collectors.joining("\n"));
  }

  private static Header read(String yaml) {
    try {
      Header header =
          yaml.isBlank() ? null : MAPPER.treeToValue(typed(YamlTexts.read(yaml)), Header.class);
      return header == null ? NONE : header;
    } catch (JsonProcessingException wrong) {
      throw refusal(explain(wrong));
    } catch (YAMLException wrong) {
      throw refusal(": " + String.valueOf(wrong.getMessage()).replaceAll("\\s+", " "));
    }
  }

  /** Respells the values that are no texts, since YAML has more ways to write them than JSON. */
  private static JsonNode typed(JsonNode header) {
    for (JsonNode each : header.path("parameters")) {
      if (each instanceof ObjectNode declaration) {
        respell(declaration, "list", Header::truth);
        respell(declaration, "minimum", Header::number);
        respell(declaration, "maximum", Header::number);
      }
    }
    return header;
  }

  private static void respell(ObjectNode object, String key, UnaryOperator<String> spelling) {
    if (object.path(key).isTextual()) {
      object.put(key, spelling.apply(object.path(key).asText()));
    }
  }

  private static String truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on", "1" -> "true";
      case "false", "no", "off", "0" -> "false";
      default -> text;
    };
  }

  private static String number(String text) {
    String digits = text.replace("_", "");
    boolean isHex = digits.matches("[+-]?0x\\p{XDigit}+");
    return isHex || digits.matches("[+-]?0b[01]+")
        ? new BigInteger(digits.replaceFirst("0[xb]", ""), isHex ? 16 : 2).toString()
        : digits;
  }

  private static HindsightException refusal(String problem) {
    return new HindsightException(ErrorCode.BAD_REQUEST, "the #+ lines are wrong" + problem);
  }

  private static String explain(JsonProcessingException wrong) {
    String place =
        wrong instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
            ? mapping.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getFieldName(), "" + step.getIndex()))
                .collect(Collectors.joining(".", " at '", "': "))
            : ": ";
    return place
        + switch (wrong) {
          case UnrecognizedPropertyException unknown ->
              "the keys there are "
                  + unknown.getKnownPropertyIds().stream()
                      .map(String::valueOf)
                      .sorted()
                      .collect(Collectors.joining(", "));
          case InvalidFormatException format when format.getTargetType() == ValueType.class ->
              "the types are "
                  + Stream.of(ValueType.values())
                      .map(type -> MAPPER.convertValue(type, String.class))
                      .collect(Collectors.joining(", "));
          case MismatchedInputException _ -> "that is not the kind of value that belongs there";
          default -> wrong.getOriginalMessage().replaceAll("\\s+", " ");
        };
  }
}
