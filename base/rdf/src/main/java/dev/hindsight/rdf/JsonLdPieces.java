package dev.hindsight.rdf;

import com.apicatalog.jsonld.lang.Keywords;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.MemoryAccount;
import jakarta.json.JsonArray;
import jakarta.json.JsonArrayBuilder;
import jakarta.json.JsonObject;
import jakarta.json.JsonObjectBuilder;
import jakarta.json.JsonString;
import jakarta.json.JsonStructure;
import jakarta.json.JsonValue;
import jakarta.json.spi.JsonProvider;
import jakarta.json.stream.JsonParser;
import jakarta.json.stream.JsonParser.Event;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a JSON-LD document into smaller ones that hold the same statements, since the library needs
 * some fifty times a document's size in memory. That works on a list of nodes, alone or as the
 * {@code @graph} beside a context and an id. Any other document is one piece.
 */
final class JsonLdPieces {
  private static final JsonProvider JSON = JsonProvider.provider();
  private static final int BYTES_PER_TOKEN = 600;
  private static final int BYTES_PER_CHARACTER = 8;
  private static final long PIECE_BYTES = 16 << 20;
  private static final int MOST_KIB = (int) ((Runtime.getRuntime().maxMemory() / 4) >> 10);

  /** The memory of all pieces in this process. */
  private static final Semaphore KIB = new Semaphore(MOST_KIB, true);

  private record Piece(int nodes, long tokens, long characters) {}

  private final byte[] text;
  private final Document document;
  private final List<Piece> pieces = new ArrayList<>();
  private boolean splits = true;
  private long tokens;
  private long characters;

  /** Any key or value may expand by so much. */
  private int longestInContext;

  /** The text must be valid JSON. */
  JsonLdPieces(byte[] text, Document document) {
    this.text = text;
    this.document = document;
    try (JsonParser json = open()) {
      Event first = json.next();
      if (first == Event.START_ARRAY) {
        measureNodes(json);
      } else if (first == Event.START_OBJECT) {
        measureMembers(json);
      }
    }
    splits &= pieces.size() > 1;
  }

  private JsonParser open() {
    return JSON.createParser(new ByteArrayInputStream(text));
  }

  private void measureMembers(JsonParser json) {
    while (json.next() == Event.KEY_NAME) {
      String key = json.getString();
      Event value = json.next();
      if (key.equals(Keywords.GRAPH) && value == Event.START_ARRAY) {
        measureNodes(json);
      } else {
        splits &=
            key.equals(Keywords.CONTEXT)
                || (key.equals(Keywords.ID) && value == Event.VALUE_STRING);
        measure(json, value, key.equals(Keywords.CONTEXT));
      }
    }
  }

  private void measureNodes(JsonParser json) {
    Piece before = new Piece(0, tokens, characters);
    int nodes = 0;
    for (Event next = json.next(); next != Event.END_ARRAY; ) {
      measure(json, next, false);
      next = json.next();
      Piece piece = new Piece(++nodes, tokens - before.tokens, characters - before.characters);
      if (next == Event.END_ARRAY || bytes(piece) >= PIECE_BYTES) {
        pieces.add(piece);
        before = new Piece(0, tokens, characters);
        nodes = 0;
      }
    }
  }

  /** Passes over the value that begins with this event. */
  private void measure(JsonParser json, Event first, boolean inContext) {
    tokens++;
    if (first == Event.VALUE_STRING || first == Event.KEY_NAME) {
      String string = json.getString();
      characters += string.length();
      longestInContext = Math.max(longestInContext, inContext ? string.length() : 0);
      if (first == Event.KEY_NAME) {
        measure(json, json.next(), inContext || string.equals(Keywords.CONTEXT));
      }
    } else if (first == Event.START_ARRAY || first == Event.START_OBJECT) {
      for (Event next = json.next();
          next != Event.END_ARRAY && next != Event.END_OBJECT;
          next = json.next()) {
        measure(json, next, inContext);
      }
    }
  }

  private long bytes(Piece piece) {
    return piece.tokens * (BYTES_PER_TOKEN + longestInContext)
        + piece.characters * BYTES_PER_CHARACTER;
  }

  /**
   * Hands over each piece once there is memory for it. One that can never have it is refused first.
   */
  void forEach(Consumer<JsonStructure> reader) {
    long whole = bytes(new Piece(0, tokens, characters));
    long shared = splits ? whole - pieces.stream().mapToLong(this::bytes).sum() : whole;
    long largest = splits ? pieces.stream().mapToLong(this::bytes).max().orElseThrow() : 0;
    if ((shared + largest) >> 10 > MOST_KIB) {
      throw document.failure(
          ErrorCode.MEMORY_LIMIT,
          0,
          0,
          "reading this JSON-LD would take about %,d MiB of memory, over this gateway's limit of %,d; give it as a list of small nodes, or in another syntax"
              .formatted((shared + largest) >> 20, MOST_KIB >> 10));
    }
    try (JsonParser json = open()) {
      Event first = json.next();
      if (!splits) {
        holding(whole, () -> reader.accept(structure(json.getValue())));
        return;
      }

      while (first == Event.START_OBJECT && !(json.next() == Event.KEY_NAME && isGraph(json))) {
        json.getValue();
      }
      Map<String, JsonValue> others = first == Event.START_OBJECT ? otherMembers() : null;
      for (Piece piece : pieces) {
        holding(shared + bytes(piece), () -> reader.accept(read(json, piece.nodes, others)));
      }
    }
  }

  private JsonStructure structure(JsonValue value) {
    if (value instanceof JsonStructure structure) {
      return structure;
    }
    throw document.failure(ErrorCode.BAD_DATA, 0, 0, "JSON-LD is an object or a list");
  }

  /** Moves from a key to the start of its value. */
  private static boolean isGraph(JsonParser json) {
    boolean graph = json.getString().equals(Keywords.GRAPH);
    json.next();
    return graph;
  }

  private Map<String, JsonValue> otherMembers() {
    Map<String, JsonValue> members = new HashMap<>();
    try (JsonParser json = open()) {
      json.next();
      while (json.next() == Event.KEY_NAME) {
        String key = json.getString();
        if (isGraph(json)) {
          json.skipArray();
        } else {
          members.put(key, json.getValue());
        }
      }
    }
    return members;
  }

  private static JsonStructure read(
      JsonParser json, int count, @Nullable Map<String, JsonValue> others) {
    JsonArrayBuilder nodes = JSON.createArrayBuilder();
    for (int i = 0; i < count; i++) {
      json.next();
      nodes.add(json.getValue());
    }
    if (others == null) {
      return nodes.build();
    }
    JsonObjectBuilder piece = JSON.createObjectBuilder();
    others.forEach(piece::add);
    return piece.add(Keywords.GRAPH, nodes).build();
  }

  private static void holding(long bytes, Runnable work) {
    int kib = (int) (bytes >> 10);
    KIB.acquireUninterruptibly(kib);
    try (MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
      memory.resizePatiently(bytes);
      work.run();
    } finally {
      KIB.release(kib);
    }
  }

  /**
   * Gives expanded JSON-LD's blank nodes other names, since the library forgets labels between
   * pieces.
   */
  static JsonValue renameBlanks(JsonValue expanded, String prefix) {
    return switch (expanded) {
      case JsonString id when id.getString().startsWith("_:") ->
          JSON.createValue(prefix + id.getString());
      case JsonArray array -> {
        JsonArrayBuilder copy = JSON.createArrayBuilder();
        array.forEach(item -> copy.add(renameBlanks(item, prefix)));
        yield copy.build();
      }
      case JsonObject node when !node.containsKey(Keywords.VALUE) -> {
        JsonObjectBuilder copy = JSON.createObjectBuilder();
        node.forEach((key, value) -> copy.add(key, renameBlanks(value, prefix)));
        yield copy.build();
      }
      default -> expanded;
    };
  }
}
