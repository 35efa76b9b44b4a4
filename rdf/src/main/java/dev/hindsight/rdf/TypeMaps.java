package dev.hindsight.rdf;

import com.apicatalog.jsonld.json.JsonUtils;
import com.apicatalog.jsonld.lang.Keywords;
import jakarta.json.JsonArray;
import jakarta.json.JsonObject;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps the context of a type out of the nodes inside its own, where the type is the key of a type
 * map. Titanium does so only where it is the value of {@code @type}.
 */
final class TypeMaps {
  /** The address of {@link #STOP}, since a context that is no object cannot say so itself. */
  static final URI STOP_ADDRESS = URI.create("urn:hindsight:no-propagation");

  private static final JsonProvider JSON = JsonProvider.provider();

  static final JsonObject STOP =
      JSON.createObjectBuilder()
          .add(Keywords.CONTEXT, JSON.createObjectBuilder().add(Keywords.PROPAGATE, false))
          .build();

  private final Set<String> maps = new HashSet<>();
  private final Set<String> scoped = new HashSet<>();

  /** Notes the terms that a document or a remote context defines. */
  void learn(JsonValue document) {
    JsonLdContexts.withTerms(
        document,
        (term, value) -> {
          if (value instanceof JsonObject definition) {
            if (JsonUtils.contains(Keywords.TYPE, definition.get(Keywords.CONTAINER))) {
              maps.add(term);
            }
            if (definition.containsKey(Keywords.CONTEXT)) {
              scoped.add(term);
            }
          }
          return value;
        });
  }

  /** The terms with a context that a document has as keys of type maps, and not as properties. */
  Set<String> typesIn(JsonValue document) {
    Set<String> types = new HashSet<>();
    Set<String> properties = new HashSet<>();
    if (!maps.isEmpty() && !scoped.isEmpty()) {
      collect(document, false, types, properties);
      types.removeAll(properties);
    }
    return types;
  }

  private void collect(JsonValue json, boolean isMap, Set<String> types, Set<String> properties) {
    if (json instanceof JsonArray array) {
      array.forEach(item -> collect(item, false, types, properties));
    } else if (json instanceof JsonObject object) {
      object.forEach(
          (key, value) -> {
            if (scoped.contains(key)) {
              (isMap ? types : properties).add(key);
            }
            if (!key.equals(Keywords.CONTEXT)) {
              collect(value, !isMap && maps.contains(key), types, properties);
            }
          });
    }
  }

  /** Makes the contexts of some terms say that they do not propagate, unless they say otherwise. */
  static JsonValue confined(JsonValue document, Set<String> types) {
    return JsonLdContexts.withTerms(
        document,
        (term, value) ->
            types.contains(term) && value instanceof JsonObject definition
                ? JsonTrees.withMembers(
                    definition, (key, part) -> key.equals(Keywords.CONTEXT) ? stopped(part) : part)
                : value);
  }

  private static JsonValue stopped(JsonValue context) {
    if (context instanceof JsonObject object) {
      return object.containsKey(Keywords.PROPAGATE)
          ? object
          : JSON.createObjectBuilder(object).add(Keywords.PROPAGATE, false).build();
    }
    return JSON.createArrayBuilder(JsonUtils.toJsonArray(context))
        .add(0, STOP_ADDRESS.toString())
        .build();
  }
}
