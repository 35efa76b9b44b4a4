package dev.hindsight.gateway.named;

import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.named.Definitions.Definition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The OpenAPI 3.0 document of the named queries. Extensions give each one's text and owner. */
public final class OpenApi {
  private static final List<String> ANSWER_TYPES =
      List.of(
          "application/sparql-results+json",
          "application/sparql-results+xml",
          "text/csv",
          "text/tab-separated-values",
          "text/turtle",
          "application/n-triples",
          "application/ld+json");

  private static final Map<String, String> HEADERS =
      new TreeMap<>(
          Map.of(
              "If-None-Match",
                  "The ETag of an earlier answer. While the rows are the same, the status is 304.",
              "Prefer",
                  "With wait=SECONDS and If-None-Match, the request is held until the rows differ."));

  private static final Map<String, String> RESPONSES =
      new TreeMap<>(Map.of("200", "answer", "304", "unchanged", "default", "problem"));

  private OpenApi() {}

  /**
   * Gives the document's JSON in pieces, with one query in each. With no {@code servers}, tools
   * call the gateway that the document came from.
   */
  public static void write(Iterator<Definition> definitions, long version, Consumer<byte[]> out) {
    byte[] frame =
        Json.write(
            Json.object(
                "openapi", "3.0.3",
                "info", Json.object("title", "Named queries", "version", Long.toString(version)),
                "security", List.of(Map.of("token", List.of())),
                "components", components(),
                "paths", Map.of()));
    int endOfPaths = frame.length - "}}".length();
    out.accept(Arrays.copyOf(frame, endOfPaths));
    while (definitions.hasNext()) {
      out.accept(member(definitions.next()));
      if (definitions.hasNext()) {
        out.accept(new byte[] {','});
      }
    }
    out.accept(Arrays.copyOfRange(frame, endOfPaths, frame.length));
  }

  /** A query's path and its operation, with no braces around them. */
  private static byte[] member(Definition definition) {
    byte[] object =
        Json.write(Map.of("/api/" + definition.name(), Map.of("get", operation(definition))));
    return Arrays.copyOfRange(object, 1, object.length - 1);
  }

  private static Map<String, Object> operation(Definition definition) {
    Header header = definition.query().header;
    List<Object> parameters = new ArrayList<>();
    definition.query().parameters.values().forEach(each -> parameters.add(parameter(each)));
    HEADERS.keySet().forEach(name -> parameters.add(reference("parameters", name)));
    Map<String, Object> responses = new LinkedHashMap<>();
    RESPONSES.forEach((status, name) -> responses.put(status, reference("responses", name)));
    return withoutNulls(
        "operationId", definition.name(),
        "summary", header.summary(),
        "description", header.description(),
        "tags",
            header.tags() == null ? null : header.tags().stream().filter(Objects::nonNull).toList(),
        "parameters", parameters,
        "responses", responses,
        "x-query", definition.text(),
        "x-owner", definition.owner());
  }

  private static Map<String, Object> parameter(Parameter parameter) {
    Header.Declaration declared = parameter.declared;
    List<Object> defaults = values(parameter.type, declared.defaults());
    Map<String, Object> one =
        withoutNulls(
            "type",
            parameter.type.jsonType,
            "format",
            formatOf(parameter),
            "enum",
            values(parameter.type, declared.choices()),
            "minimum",
            parameter.minimum,
            "maximum",
            declared.maximum(),
            "default",
            defaults == null || declared.list() ? null : defaults.getFirst());
    String kind =
        declared.base() == null
            ? "It is " + parameter.type.expected
            : "It follows " + declared.base() + " in an IRI";
    return withoutNulls(
        "name",
        parameter.name,
        "in",
        "query",
        "description",
        Objects.requireNonNullElse(declared.description(), kind + "."),
        "required",
        defaults == null,
        "schema",
        declared.list()
            ? withoutNulls(
                "type",
                "array",
                "items",
                one,
                "maxItems",
                Parameter.MOST_VALUES,
                "default",
                defaults)
            : one);
  }

  /** Tools refuse the whole document if one default or choice lacks its format. */
  private static @Nullable String formatOf(Parameter parameter) {
    return Stream.of(parameter.declared.defaults(), parameter.declared.choices())
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .allMatch(text -> text != null && parameter.type.hasJsonFormat(text))
        ? parameter.type.jsonFormat
        : null;
  }

  private static @Nullable List<Object> values(
      ValueType type, @Nullable List<@Nullable String> texts) {
    return texts == null
        ? null
        : texts.stream()
            .map(Objects::requireNonNull)
            .<Object>map(
                text ->
                    type.isNumeric()
                        ? new BigDecimal(text)
                        : type == ValueType.BOOLEAN ? Boolean.valueOf(text) : text)
            .toList();
  }

  private static Map<String, Object> components() {
    Map<String, Object> text = Map.of("type", "string");
    Map<String, Object> headers = new LinkedHashMap<>();
    HEADERS.forEach(
        (name, use) ->
            headers.put(
                name,
                Json.object("name", name, "in", "header", "description", use, "schema", text)));
    Map<String, Object> answers = new LinkedHashMap<>();
    ANSWER_TYPES.forEach(
        type ->
            answers.put(
                type, Map.of("schema", type.endsWith("json") ? Map.of("type", "object") : text)));
    Map<String, Object> tag = Map.of("ETag", Map.of("schema", text));
    return Json.object(
        "securitySchemes", Map.of("token", Json.object("type", "http", "scheme", "bearer")),
        "parameters", headers,
        "responses",
            Json.object(
                "answer",
                    Json.object(
                        "description",
                        "The query's rows, or its graph.",
                        "headers",
                        tag,
                        "content",
                        answers),
                "unchanged", Json.object("description", "The rows are the same.", "headers", tag),
                "problem",
                    Json.object(
                        "description",
                        "Why the call failed.",
                        "content",
                        Map.of(
                            "application/problem+json",
                            Map.of("schema", Map.of("type", "object"))))));
  }

  private static Map<String, String> reference(String kind, String name) {
    return Map.of("$ref", "#/components/" + kind + "/" + name);
  }

  private static Map<String, Object> withoutNulls(@Nullable Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      Object value = namesAndValues[at + 1];
      if (value != null) {
        object.put(String.valueOf(namesAndValues[at]), value);
      }
    }
    return object;
  }
}
