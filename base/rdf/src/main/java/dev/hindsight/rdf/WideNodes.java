package dev.hindsight.rdf;

import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts expanded JSON-LD into documents with the same statements, in which no property has many
 * values. The library compares each value with all before it, which for 100,000 takes minutes.
 *
 * @param blankPrefix begins the name of a blank node that must be the same in several documents
 */
record WideNodes(String blankPrefix, Consumer<JsonArray> documents) {
  private static final JsonProvider JSON = JsonProvider.provider();
  private static final int MOST_VALUES = 128;

  void cut(JsonArray expanded) {
    documents.accept(narrowAll(expanded, null));
  }

  private JsonArray narrowAll(JsonValue values, @Nullable String graph) {
    JsonArrayBuilder narrowed = JSON.createArrayBuilder();
    for (JsonValue value : values.asJsonArray()) {
      narrowed.add(
          value instanceof JsonObject node && !node.containsKey(Keywords.VALUE)
              ? narrow(node, graph)
              : value);
    }
    return narrowed.build();
  }

  private JsonObject narrow(JsonObject node, @Nullable String graph) {
    boolean needsName =
        node.containsKey(Keywords.GRAPH)
            || node.keySet().stream().anyMatch(key -> isWide(key, node.get(key)));
    String id = node.getString(Keywords.ID, null);
    String name = id == null && needsName ? blankPrefix + UUID.randomUUID() : id;
    JsonObjectBuilder narrowed = JSON.createObjectBuilder(node);
    if (name != null) {
      narrowed.add(Keywords.ID, name);
    }
    node.forEach(
        (key, values) -> {
          if (name != null && isWide(key, values)) {
            narrowed.remove(key);
            passOn(graph, name, key, narrowAll(values, graph));
          } else if (values instanceof JsonArray) {
            narrowed.add(key, narrowAll(values, key.equals(Keywords.GRAPH) ? name : graph));
          }
        });
    return narrowed.build();
  }

  private static boolean isWide(String key, @Nullable JsonValue values) {
    return !key.startsWith("@") && values instanceof JsonArray all && all.size() > MOST_VALUES;
  }

  private void passOn(@Nullable String graph, String subject, String property, JsonArray values) {
    for (int from = 0; from < values.size(); from += MOST_VALUES) {
      JsonArray some =
          nodeWith(
              subject, property, values.subList(from, Math.min(values.size(), from + MOST_VALUES)));
      documents.accept(graph == null ? some : nodeWith(graph, Keywords.GRAPH, some));
    }
  }

  private static JsonArray nodeWith(String id, String key, List<JsonValue> values) {
    return JSON.createArrayBuilder()
        .add(
            JSON.createObjectBuilder()
                .add(Keywords.ID, id)
                .add(key, JSON.createArrayBuilder(values)))
        .build();
  }
}
