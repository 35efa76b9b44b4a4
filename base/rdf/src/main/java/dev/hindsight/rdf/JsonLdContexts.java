package dev.hindsight.rdf;

import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonValue;
import java.util.function.BiFunction;

/** Finds the definitions of terms in a JSON-LD document. */
final class JsonLdContexts {
  private JsonLdContexts() {}

  /** Changes the definition of each term, in every context however deep. */
  static JsonValue withTerms(JsonValue json, BiFunction<String, JsonValue, JsonValue> change) {
    return within(json, false, change);
  }

  private static JsonValue within(
      JsonValue json, boolean isContext, BiFunction<String, JsonValue, JsonValue> change) {
    return switch (json) {
      case JsonArray array -> JsonTrees.withItems(array, item -> within(item, isContext, change));
      case JsonObject object ->
          JsonTrees.withMembers(
              object,
              (key, value) -> {
                JsonValue inner = within(value, key.equals(Keywords.CONTEXT), change);
                return isContext && !Keywords.contains(key) ? change.apply(key, inner) : inner;
              });
      default -> json;
    };
  }
}
