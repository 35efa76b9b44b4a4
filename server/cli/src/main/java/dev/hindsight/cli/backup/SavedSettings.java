package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.StoredQuery;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a cluster that travel with its data.
 *
 * @param graphBases those under which it has named the graphs of paths
 * @param noCopy the stores whose data must stay on their own nodes
 * @param queries in the order of their names. Null if its gateway could not list them
 * @param sources by store, the JSON that sets its source. It names a credential file, and holds no
 *     secret
 * @param schema the graphs that it reasons by, or none if it names none
 * @param refreshes by store, the last one from its source that is known
 */
record SavedSettings(
    List<String> graphBases,
    List<String> noCopy,
    @Nullable List<StoredQuery> queries,
    Map<String, String> sources,
    List<String> schema,
    Map<String, Refresh> refreshes) {
  static final SavedSettings NONE =
      new SavedSettings(List.of(), List.of(), List.of(), Map.of(), List.of(), Map.of());

  /**
   * A refresh that has succeeded.
   *
   * @param millis the store had all that its source had at this time of day
   */
  record Refresh(long millis, long triples, long deleted, long added) {
    /** From a source's description, which was asked for at a time of day. */
    static Refresh of(JsonNode source, long askedMillis) {
      return new Refresh(
          askedMillis - Math.round(1000 * source.path("ageSeconds").asDouble()),
          source.path("triples").asLong(),
          source.path("deleted").asLong(),
          source.path("added").asLong());
    }
  }

  /** The same, with further stores that are {@code --no-copy}. */
  SavedSettings confining(Collection<String> stores) {
    List<String> all = Stream.concat(noCopy.stream(), stores.stream()).distinct().toList();
    return new SavedSettings(graphBases, all, queries, sources, schema, refreshes);
  }

  List<StoredQuery> knownQueries() {
    return requireNonNullElse(queries, List.of());
  }

  /** Reads the parts that follow the first two. Earlier releases wrote fewer. */
  static SavedSettings decodeRest(List<String> graphBases, List<String> noCopy, Decoder in) {
    List<StoredQuery> queries =
        in.hasMore()
            ? in.list(_ -> new StoredQuery(in.string(), in.string(), in.string()))
            : List.of();
    Map<String, String> sources = decodeMap(in, Decoder::string);
    List<String> schema = in.hasMore() ? in.list(Decoder::string) : List.of();
    Map<String, Refresh> refreshes =
        decodeMap(in, _ -> new Refresh(in.signed(), in.number(), in.number(), in.number()));
    boolean lacksQueries = in.hasMore() && in.bool();
    return new SavedSettings(
        graphBases, noCopy, lacksQueries ? null : queries, sources, schema, refreshes);
  }

  void encodeRest(Encoder out) {
    out.list(
        knownQueries(),
        (_, query) -> out.string(query.name()).string(query.text()).string(query.owner()));
    encodeMap(out, sources, Encoder::string);
    out.list(schema, Encoder::string);
    encodeMap(
        out,
        refreshes,
        (_, last) ->
            out.signed(last.millis).number(last.triples).number(last.deleted).number(last.added));
    out.bool(queries == null);
  }

  static <T> Map<String, T> decodeMap(Decoder in, Function<Decoder, T> value) {
    Map<String, T> map = new TreeMap<>();
    for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
      map.put(in.string(), value.apply(in));
    }
    return map;
  }

  static <T> void encodeMap(Encoder out, Map<String, T> map, BiConsumer<Encoder, T> value) {
    out.list(map.entrySet(), (_, each) -> value.accept(out.string(each.getKey()), each.getValue()));
  }
}
