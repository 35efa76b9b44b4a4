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
import java.util.TreeSet;
import java.util.stream.Stream;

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

  /** The terms whose contexts hold {@code null}, and those whose contexts name a remote one. */
  private final Set<String> clearing = new HashSet<>();

  private final Set<String> remote = new HashSet<>();
  private boolean remoteClears;

  /**
   * How a document uses the terms that have a context, on nodes that have others inside them.
   *
   * @param types as keys of type maps
   */
  record Uses(Set<String> types, Set<String> properties) {}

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
            if (contextHas(definition, JsonValue.ValueType.NULL)) {
              clearing.add(term);
            }
            if (contextHas(definition, JsonValue.ValueType.STRING)) {
              remote.add(term);
            }
          }
          return value;
        });
  }

  void learnRemote(JsonValue document) {
    learn(document);
    remoteClears |= document instanceof JsonObject it && contextHas(it, JsonValue.ValueType.NULL);
  }

  private static boolean contextHas(JsonObject owner, JsonValue.ValueType type) {
    JsonValue context = owner.get(Keywords.CONTEXT);
    return context != null && items(context).anyMatch(item -> item.getValueType() == type);
  }

  private static Stream<JsonValue> items(JsonValue json) {
    return json instanceof JsonArray array
        ? array.stream().flatMap(TypeMaps::items)
        : Stream.of(json);
  }

  /** Whether a term's context may hold {@code null}, which also clears the one to go back to. */
  boolean clears(String term) {
    return clearing.contains(term) || (remoteClears && remote.contains(term));
  }

  Uses usesIn(JsonValue document) {
    Uses uses = new Uses(new TreeSet<>(), new TreeSet<>());
    if (!maps.isEmpty() && !scoped.isEmpty()) {
      collect(document, false, uses);
    }
    return uses;
  }

  private void collect(JsonValue json, boolean isMap, Uses uses) {
    if (json instanceof JsonArray array) {
      array.forEach(item -> collect(item, false, uses));
    } else if (json instanceof JsonObject object) {
      object.forEach(
          (key, value) -> {
            if (scoped.contains(key) && items(value).anyMatch(TypeMaps::hasInnerNode)) {
              (isMap ? uses.types : uses.properties).add(key);
            }
            if (!key.equals(Keywords.CONTEXT)) {
              collect(value, !isMap && maps.contains(key), uses);
            }
          });
    }
  }

  /** A value or a bare reference is read in the context of the node that has it. */
  private static boolean hasInnerNode(JsonValue json) {
    return json instanceof JsonObject node
        && node.entrySet().stream()
            .filter(member -> !member.getKey().equals(Keywords.CONTEXT))
            .flatMap(member -> items(member.getValue()))
            .anyMatch(
                item ->
                    item instanceof JsonObject inner
                        && !inner.containsKey(Keywords.VALUE)
                        && !inner.keySet().equals(Set.of(Keywords.ID)));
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
