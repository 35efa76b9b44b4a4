package dev.hindsight.gateway.outbound;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** SPARQL 1.1 Query Results JSON Format. */
final class JsonResultReader extends ResultReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** Endpoints add members of their own. These say that something went wrong. */
  private static final Set<String> ERRORS = Set.of("error", "errors", "exception");

  private final JsonParser json;

  JsonResultReader(Reader text) throws IOException {
    json = JSON.createParser(text);
    require(
        json.nextToken() == JsonToken.START_OBJECT
            && skipTo("results") == JsonToken.START_OBJECT
            && skipTo("bindings") == JsonToken.START_ARRAY,
        "it has no list of bindings");
  }

  @Override
  @Nullable Map<String, Term> next() throws IOException {
    if (json.nextToken() == JsonToken.END_ARRAY) {
      skipTo(null);
      skipTo(null);
      require(json.nextToken() == null, "more follows its end");
      return null;
    }
    require(json.hasToken(JsonToken.START_OBJECT), "a solution is no object");
    Map<String, Term> solution = new HashMap<>();
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      solution.put(json.currentName(), term());
    }
    return solution;
  }

  private Term term() throws IOException {
    require(json.nextToken() == JsonToken.START_OBJECT, "a term is no object");
    Map<String, String> members = new HashMap<>();
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      require(json.nextToken().isScalarValue(), "a term is not one of RDF 1.1");
      members.put(json.currentName(), json.getValueAsString());
    }
    require(!members.containsKey("its:dir"), "a term is not one of RDF 1.1");
    return term(
        members.get("type"),
        members.get("value"),
        members.get("xml:lang"),
        members.get("datatype"));
  }

  /** Moves to the value of a member, or else to the end of the object. */
  private JsonToken skipTo(@Nullable String wanted) throws IOException {
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String name = json.currentName();
      JsonToken value = json.nextToken();
      if (name.equals(wanted)) {
        return value;
      }
      if (ERRORS.contains(name.toLowerCase(Locale.ROOT))) {
        require(
            value == JsonToken.VALUE_NULL
                || value == JsonToken.VALUE_FALSE
                || (value == JsonToken.START_ARRAY && json.nextToken() == JsonToken.END_ARRAY),
            "it reports an error");
      }
      json.skipChildren();
    }
    return JsonToken.END_OBJECT;
  }
}
