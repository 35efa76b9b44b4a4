package dev.hindsight.rdf;

import com.apicatalog.jsonld.JsonLd;
import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import com.apicatalog.jsonld.processor.ToRdfProcessor;
import com.apicatalog.jsonld.uri.UriValidationPolicy;
import com.apicatalog.rdf.api.RdfQuadConsumer;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import jakarta.json.Json;
import jakarta.json.JsonArray;
import jakarta.json.JsonStructure;
import jakarta.json.JsonValue;
import jakarta.json.stream.JsonParser;
import jakarta.json.stream.JsonParsingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses JSON-LD with Titanium, and refuses the statements that it would drop without a word. */
final class JsonLdParser implements RdfQuadConsumer {
  private static final Set<JsonParser.Event> STRUCTURE =
      Set.of(
          JsonParser.Event.START_OBJECT, JsonParser.Event.START_ARRAY, JsonParser.Event.END_ARRAY);

  private final Document document;
  private final Statements statements;
  private final Consumer<String> undefinedKeys;
  private final Function<URI, InputStream> contexts;
  private final JsonLdOptions options;
  private final TypeMaps typeMaps = new TypeMaps();
  private final String blankPrefix = BlankLabels.freshPrefix();

  /** Begins the name of a blank node that the document has given a label. */
  private final String labelled = "urn:uuid:" + UUID.randomUUID() + ":";

  private int pieces;
  private boolean hasStatements;
  private boolean hasKeywords;
  private boolean hasUndefinedKeys;

  JsonLdParser(
      Document document,
      Function<URI, InputStream> contexts,
      Statements statements,
      Consumer<String> undefinedKeys) {
    this.undefinedKeys = undefinedKeys;
    this.document = document;
    this.statements = statements;
    this.contexts = contexts;
    options = options(Set.of());
  }

  /** {@code confined} are the terms whose contexts must not propagate. */
  private JsonLdOptions options(Set<String> confined) {
    JsonLdOptions made =
        new JsonLdOptions(
            (address, _) -> {
              JsonDocument json =
                  JsonDocument.of((JsonStructure) TypeMaps.confined(fetch(address), confined));
              json.setDocumentUrl(address);
              return json;
            });
    // Otherwise a statement with a bad IRI would be dropped.
    made.setUriValidation(UriValidationPolicy.None);
    if (document.base() != null) {
      made.setBase(URI.create(IriMasks.maskBase(document.base())));
    }
    return made;
  }

  private JsonValue fetch(URI address) throws JsonLdError {
    if (address.equals(TypeMaps.STOP_ADDRESS)) {
      return TypeMaps.STOP;
    }
    try (InputStream text = contexts.apply(URI.create(IriMasks.unmask(address.toString())))) {
      JsonValue context = IriMasks.mask(JsonDocument.of(text).getJsonContent().orElseThrow());
      typeMaps.learnRemote(context);
      return context;
    } catch (IOException unreadable) {
      throw new JsonLdError(JsonLdErrorCode.LOADING_DOCUMENT_FAILED, unreadable);
    }
  }

  void parse(byte[] text) {
    checkJson(text);
    new JsonLdPieces(text, document).forEach(this::parse);
    if (!hasStatements && hasUndefinedKeys) {
      // A PUT of plain JSON would empty its graph.
      throw bad(0, "it holds no statement, since no @context defines its keys");
    }
  }

  private void parse(JsonStructure piece) {
    try {
      JsonValue expanded = JsonLdLiterals.spelled(IriMasks.unmask(expand(piece)));
      new WideNodes(labelled, this::emit)
          .cut(JsonLdPieces.renameBlanks(expanded, labelled).asJsonArray());
    } catch (JsonLdError problem) {
      throw bad(problem);
    }
  }

  private void emit(JsonArray expanded) {
    pieces++;
    try {
      ToRdfProcessor.toRdf(this, expanded, options);
    } catch (JsonLdError problem) {
      throw bad(problem);
    }
  }

  private JsonArray expand(JsonStructure piece) throws JsonLdError {
    JsonValue masked = IriMasks.mask(piece);
    typeMaps.learn(masked);
    Set<String> dropped = new LinkedHashSet<>();
    JsonArray expanded = expand(masked, options, dropped);
    // Only now are the remote contexts known.
    TypeMaps.Uses uses = typeMaps.usesIn(masked);
    if (!uses.types().isEmpty()) {
      dropped.clear();
      expanded = expandConfined(masked, uses, dropped);
    }
    if (!hasKeywords && dropped.contains("value")) {
      throw bad(0, "it has no @context and a key \"value\", as in RDF/JSON, which is not read");
    }
    hasUndefinedKeys |= !dropped.isEmpty();
    dropped.forEach(key -> undefinedKeys.accept(IriMasks.unmask(key)));
    return expanded;
  }

  private JsonArray expandConfined(JsonValue json, TypeMaps.Uses uses, Set<String> dropped)
      throws JsonLdError {
    Set<String> types = uses.types();
    for (String type : types) {
      if (typeMaps.clears(type)) {
        throw unconfined(type, "holds null");
      }
    }
    JsonArray expanded = expand(TypeMaps.confined(json, types), options(types), dropped);
    // The context of a property must propagate, and the library has one context for both uses.
    Set<String> onlyTypes = new HashSet<>(types);
    if (onlyTypes.removeAll(uses.properties())
        && !expanded.equals(
            expand(TypeMaps.confined(json, onlyTypes), options(onlyTypes), new HashSet<>()))) {
      throw unconfined(
          types.stream().filter(uses.properties()::contains).collect(Collectors.joining("\", \"")),
          "is also that of a property");
    }
    return expanded;
  }

  private HindsightException unconfined(String type, String reason) {
    return bad(
        0,
        "the context of \"%s\", a key of a type map, %s, and so cannot be kept out of inner nodes; state the type with \"@type\""
            .formatted(IriMasks.unmask(type), reason));
  }

  private static JsonArray expand(JsonValue json, JsonLdOptions options, Set<String> dropped)
      throws JsonLdError {
    return UndefinedKeys.expand(
        JsonLd.expand(JsonDocument.of((JsonStructure) json)).options(options), dropped::add);
  }

  /** The library reads only the first value, and of two members with one name, only the last. */
  private void checkJson(byte[] text) {
    if (text.length == 0) {
      throw bad(1, "the document is empty");
    }
    Deque<Set<String>> names = new ArrayDeque<>();
    try (JsonParser json = Json.createParser(new ByteArrayInputStream(text))) {
      while (json.hasNext()) {
        JsonParser.Event event = json.next();
        if (names.isEmpty() && !STRUCTURE.contains(event)) {
          throw bad(0, "JSON-LD is an object or a list of objects");
        }
        switch (event) {
          case START_OBJECT -> names.push(new HashSet<>());
          case END_OBJECT -> names.pop();
          case VALUE_STRING -> string(json);
          case KEY_NAME -> {
            hasKeywords |= json.getString().startsWith("@");
            if (!names.element().add(string(json))) {
              throw bad(
                  json.getLocation().getLineNumber(),
                  "the key \"" + json.getString() + "\" is given twice; put its values in a list");
            }
          }
          default -> {}
        }
      }
    } catch (JsonParsingException problem) {
      throw bad(problem.getLocation().getLineNumber(), String.valueOf(problem.getMessage()));
    }
  }

  private String string(JsonParser json) {
    String text = json.getString();
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw bad(json.getLocation().getLineNumber(), "an escape names no Unicode character");
    }
    return text;
  }

  @Override
  public RdfQuadConsumer quad(
      String subject,
      String predicate,
      String object,
      @Nullable String datatype,
      @Nullable String language,
      @Nullable String direction,
      @Nullable String graph) {
    hasStatements = true;
    statements.accept(
        resource(subject),
        resource(predicate),
        datatype != null ? JsonLdLiterals.termOf(object, datatype) : resource(object),
        graph == null ? null : resource(graph),
        0);
    return this;
  }

  /** In each piece, the library labels the other blank nodes with a letter and a number. */
  private Term resource(String name) {
    if (name.startsWith(labelled)) {
      return BlankLabels.labelled(blankPrefix, name.substring(labelled.length()));
    }
    return RdfQuadConsumer.isBlank(name)
        ? Term.blank(blankPrefix + pieces + name.substring("_:".length()))
        : Term.iri(name);
  }

  private HindsightException bad(JsonLdError problem) {
    return bad(0, IriMasks.unmask(String.valueOf(problem.getMessage())));
  }

  private HindsightException bad(long line, String problem) {
    return document.failure(ErrorCode.BAD_DATA, line, 0, problem);
  }
}
