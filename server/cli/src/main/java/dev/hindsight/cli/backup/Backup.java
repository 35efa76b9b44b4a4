package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.SharedKeys;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * The base of a {@link Chain}: the data, this manifest, and the SHA-256 of both as {@code
 * sha256sum} writes them. The sums are written last, so a folder without them is no backup.
 *
 * @param time when its version was the newest. Formats before 7 have none
 * @param store the only one that is saved, if not all are. Formats before 7 do not say
 * @param eras see {@link Head}. Formats before 7 have none
 * @param graphs for each store, in order, the listed graphs whose home it is
 * @param prefixes for the stores that have any, those of their other graphs. Format 1 has none
 * @param keys the idempotency keys of its writes. Formats 1 and 2 have none
 * @param keysOf for the stores that have any, a set of bits that says which keys are of their
 *     writes. Formats before 4 have none
 * @param othersUnder for the stores that are not saved, their graphs whose names are under these
 *     prefixes. Formats before 5 have none
 * @param salts what releases before 0.3.0 hashed keys with. Formats before 6 have none
 * @param expired what is left of older keys, in parts. Formats before 7 have none
 */
record Backup(
    int format,
    long version,
    @Nullable String time,
    long bytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String store,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, Long> eras,
    Map<String, List<String>> graphs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<String>> prefixes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) byte[] keys,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, byte[]> keysOf,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<String>> othersUnder,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> salts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<byte[]> expired) {

  private static final int FORMAT = 7;
  static final String DATA = "data.nq.gz";
  static final String MANIFEST = "backup.json";
  static final String SUMS = "SHA256SUMS";

  /** Reads the manifest, and refuses one that is unfinished or damaged. */
  static Backup read(Path folder) throws IOException {
    Path file = checked(folder, MANIFEST);
    try {
      JsonNode tree = ConfigJson.MAPPER.readTree(TextFiles.read(file));
      int format = tree.path("format").asInt();
      Release.requireKnownFormat(file, format, FORMAT);
      Usage.require(format >= 1, file + " is not of format 1 to " + FORMAT);
      return ConfigJson.MAPPER.treeToValue(tree, Backup.class);
    } catch (JsonProcessingException failure) {
      throw Usage.error(file + " is malformed: " + failure.getOriginalMessage());
    }
  }

  /** Reads all the data, and refuses it likewise. */
  static Path checkedData(Path folder) throws IOException {
    return checked(folder, DATA);
  }

  /** The text of its checksums, however damaged. */
  static String sums(Path folder) throws IOException {
    return new String(Files.readAllBytes(present(folder, SUMS)), UTF_8);
  }

  private static Path present(Path folder, String name) {
    if (!Files.exists(folder.resolve(name))) {
      throw new Damaged(folder + " is not a finished backup: it has no " + name, -1);
    }
    return folder.resolve(name);
  }

  private static Path checked(Path folder, String name) throws IOException {
    if (!sums(folder).lines().toList().contains(sumLine(folder, name))) {
      throw new Damaged(
          folder.resolve(name) + " is cut short or damaged: it does not match " + SUMS, -1);
    }
    return folder.resolve(name);
  }

  private static String sumLine(Path folder, String name) throws IOException {
    try (InputStream file = Files.newInputStream(present(folder, name))) {
      return DigestUtils.sha256Hex(file) + "  " + name;
    }
  }

  /** Finishes a backup whose data has been written. */
  void write(Path folder) throws IOException {
    Folders.sync(folder.resolve(DATA));
    TextFiles.writePrivate(folder.resolve(MANIFEST), ConfigJson.pretty(this) + "\n");
    TextFiles.writePrivate(
        folder.resolve(SUMS), sumLine(folder, MANIFEST) + "\n" + sumLine(folder, DATA) + "\n");
  }

  /**
   * It has the names of graphs as the catalog and the change stream do, some of them as digests.
   */
  static JsonNode listing(GatewayClient client) throws IOException {
    return client.json(client.request("/stores", "digests", true));
  }

  /** What {@code /stores} says of one store, or for null of all, by name. */
  static Map<String, JsonNode> stores(GatewayClient client, @Nullable String only)
      throws IOException {
    return stores(listing(client), only);
  }

  /** What an answer of {@code /stores} says of one store, or for null of all, by name. */
  static Map<String, JsonNode> stores(JsonNode listing, @Nullable String only) {
    Usage.require(
        only != null || listing.path("all").asBoolean(),
        "the token must be able to read every store");
    Map<String, JsonNode> stores = readable(listing);
    if (only != null) {
      Usage.require(
          stores.containsKey(only), "there is no store " + only + " that the token may read");
      stores.keySet().retainAll(Set.of(only));
    }
    return stores;
  }

  /** Those that the token may read. */
  static Map<String, JsonNode> readable(JsonNode listing) {
    Map<String, JsonNode> stores = new LinkedHashMap<>();
    listing.path("stores").forEach(store -> stores.put(store.path("name").asText(), store));
    return stores;
  }

  static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  static Map<Long, Long> eras(JsonNode listing) {
    Usage.require(
        listing.has("eras"),
        "the gateway is of a release before 0.4.0; back it up with its own command");
    return listing
        .get("eras")
        .propertyStream()
        .collect(
            Collectors.toMap(era -> Long.parseLong(era.getKey()), era -> era.getValue().asLong()));
  }

  /** An era's number is partly random. */
  static boolean areOfOneCluster(Map<Long, Long> eras, Map<Long, Long> others) {
    return !Collections.disjoint(eras.keySet(), others.keySet());
  }

  /** One that has only the homes of some stores of a listing. */
  static Backup ofHomes(Map<String, JsonNode> stores) {
    Map<String, List<String>> graphs = new LinkedHashMap<>();
    Map<String, List<String>> prefixes = new LinkedHashMap<>();
    stores.forEach(
        (name, store) -> {
          graphs.put(name, texts(store.required("graphs")));
          prefixes.put(name, texts(store.path("prefixes")));
        });
    prefixes.values().removeIf(List::isEmpty);
    return new Backup(
        FORMAT,
        0,
        null,
        0,
        null,
        Map.of(),
        graphs,
        prefixes,
        new byte[0],
        Map.of(),
        Map.of(),
        List.of(),
        List.of());
  }

  /** From the answers of {@code /stores} and {@code /keys}. */
  static Backup of(
      long version, long millis, @Nullable String only, JsonNode listing, JsonNode keyList)
      throws IOException {
    Backup own = ofHomes(stores(listing, only));
    byte[] keys = keyList.required("keys").binaryValue();
    Map<String, byte[]> keysOf = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> store : keyList.path("stores").properties()) {
      keysOf.put(store.getKey(), store.getValue().binaryValue());
    }
    keysOf.values().removeIf(places -> places.length == 0);
    keysOf.keySet().retainAll(own.graphs.keySet());
    List<byte[]> expired = new ArrayList<>();
    for (JsonNode part : keyList.path("expired")) {
      expired.add(part.binaryValue());
    }
    return new Backup(
        FORMAT,
        version,
        Instant.ofEpochMilli(millis).toString(),
        0,
        only,
        eras(listing),
        own.graphs,
        own.prefixes,
        keys,
        keysOf,
        own.othersIn(listing),
        keys.length == 0 ? List.of() : texts(keyList.path("salts")),
        expired);
  }

  /** The names that its prefixes must leave to the other stores of a listing. */
  private Map<String, List<String>> othersIn(JsonNode listing) {
    Homes homes = homes();
    Map<String, List<String>> others = new LinkedHashMap<>();
    readable(listing)
        .forEach(
            (name, other) ->
                others.put(
                    name,
                    texts(other.required("graphs")).stream()
                        .filter(graph -> !graphs.containsKey(name) && homes.storeOf(graph) != null)
                        .toList()));
    others.values().removeIf(List::isEmpty);
    return others;
  }

  /** This, as the manifest of a file of data with this length. */
  Backup asBase(long millis, Map<Long, Long> presentEras, long length) {
    return new Backup(
        format,
        version,
        Instant.ofEpochMilli(millis).toString(),
        length,
        store,
        presentEras,
        graphs,
        prefixes,
        keys,
        keysOf,
        othersUnder,
        salts,
        expired);
  }

  /** This manifest for a later version. */
  Backup at(
      long later,
      Homes homes,
      byte[] laterKeys,
      Map<String, byte[]> laterKeysOf,
      List<byte[]> laterExpired) {
    return new Backup(
        format,
        later,
        time,
        bytes,
        store,
        eras,
        homes.graphs(),
        homes.prefixes(),
        laterKeys,
        laterKeysOf,
        othersUnder,
        salts,
        laterExpired);
  }

  /** Its time of day, or 0. */
  long millis() {
    return time == null ? 0 : Instant.parse(time).toEpochMilli();
  }

  /** The keys of one store's writes. */
  byte[] keys(String store) {
    return KeyTable.select(
        keys,
        KeyTable.BARE_KEY_BYTES,
        BitSet.valueOf(keysOf.getOrDefault(store, new byte[0])).stream());
  }

  /** The keys that name no store, as if each were of a write to all. */
  byte[] unplacedKeys() {
    BitSet unplaced = new BitSet();
    unplaced.set(0, keys.length / KeyTable.BARE_KEY_BYTES);
    keysOf.values().forEach(places -> unplaced.andNot(BitSet.valueOf(places)));
    long all = -1L >>> (Long.SIZE - graphs.size());
    byte[] counted = SharedKeys.counted(KeyTable.ofBare(keys, all), all);
    return KeyTable.select(counted, KeyTable.KEY_BYTES, unplaced.stream());
  }

  Homes homes() {
    return Homes.of(graphs, prefixes);
  }

  /** The keys of writes to several stores, by those stores. */
  Map<List<String>, byte[]> sharedKeys() {
    Map<Integer, List<String>> storesOf = new TreeMap<>();
    keysOf.forEach(
        (name, places) ->
            BitSet.valueOf(places).stream()
                .forEach(key -> storesOf.computeIfAbsent(key, _ -> new ArrayList<>()).add(name)));
    storesOf.values().removeIf(stores -> stores.size() == 1);
    return storesOf.keySet().stream()
        .collect(
            Collectors.groupingBy(
                key -> requireNonNull(storesOf.get(key)),
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    places ->
                        KeyTable.select(
                            keys,
                            KeyTable.BARE_KEY_BYTES,
                            places.stream().mapToInt(Integer::intValue)))));
  }
}
