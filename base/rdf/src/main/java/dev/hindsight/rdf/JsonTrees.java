package dev.hindsight.rdf;

import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Rewrites JSON. What does not change is shared, since a document may take much of the heap. */
@SuppressWarnings("ReferenceEquality")
final class JsonTrees {
  private static final JsonProvider JSON = JsonProvider.provider();

  private JsonTrees() {}

  static JsonArray withItems(JsonArray array, UnaryOperator<JsonValue> change) {
    boolean changed = false;
    JsonArrayBuilder copy = JSON.createArrayBuilder();
    for (JsonValue item : array) {
      JsonValue mapped = change.apply(item);
      changed |= mapped != item;
      copy.add(mapped);
    }
    return changed ? copy.build() : array;
  }

  static JsonObject withMembers(
      JsonObject object, BiFunction<String, JsonValue, JsonValue> change) {
    return withMembers(object, key -> key, change);
  }

  static JsonObject withMembers(
      JsonObject object,
      UnaryOperator<String> rename,
      BiFunction<String, JsonValue, JsonValue> change) {
    boolean changed = false;
    JsonObjectBuilder copy = JSON.createObjectBuilder();
    for (Map.Entry<String, JsonValue> member : object.entrySet()) {
      String key = rename.apply(member.getKey());
      JsonValue mapped = change.apply(member.getKey(), member.getValue());
      changed |= mapped != member.getValue() || !key.equals(member.getKey());
      copy.add(key, mapped);
    }
    return changed ? copy.build() : object;
  }
}
