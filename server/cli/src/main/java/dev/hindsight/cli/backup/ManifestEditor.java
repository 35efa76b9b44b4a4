package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Store;
import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.SharedKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the headers of the change stream's writes: which stores, homes and idempotency keys there
 * are.
 */
final class ManifestEditor {
  /** No more than a restore can keep. */
  private static final int MOST_KEYS = 250_000;

  private final Backup start;
  private Homes homes;

  /** Oldest first, by the hash that names them. */
  private final SequencedMap<ByteBuffer, Key> keys = new LinkedHashMap<>();

  private final Encoder expired = new Encoder();
  private boolean rewound;

  /** A bare key, and a mask of places in the list of stores. */
  private record Key(byte[] bare, long stores) {
    /** A key that comes again with a later write replaces what was known of it. */
    Key then(Key next) {
      return Arrays.equals(bare, next.bare) ? new Key(bare, stores | next.stores) : next;
    }

    Key rewound(long store, long version) {
      return (stores & store) == 0 || KeyTable.versionOf(bare) <= version
          ? this
          : new Key(SharedKeys.afterLoss(bare, stores, store), stores & ~store);
    }
  }

  /** Those that the present write has named. Its next headers are about the last. */
  private final List<String> written = new ArrayList<>();

  /** The prefixes that it has given up, with their stores. */
  private final Map<String, String> released = new HashMap<>();

  private Homes beforeWrite;
  private @Nullable Homes beforeFreeing;
  private final Set<String> homeless = new HashSet<>();
  private String lastGraph = "";

  ManifestEditor(Backup start) {
    this(start, start.homes());
  }

  /** One that begins with no keys. */
  ManifestEditor(Homes homes) {
    this(Backup.ofHomes(Map.of()), homes);
  }

  private ManifestEditor(Backup start, Homes homes) {
    this.start = start;
    this.homes = homes;
    beforeWrite = homes;
    start.expired().forEach(this::addExpired);
    addKeys(start.keys(), null);
    start.keysOf().keySet().forEach(name -> addKeys(start.keys(name), name));
  }

  /** Takes the next line of a write. */
  void take(ChangeLine line) {
    switch (line.kind()) {
      case STORE -> {
        written.add(line.value());
        homes = homes.withStore(written.getLast());
      }
      case KEY ->
          addKeys(
              Base64.getDecoder().decode(line.value()),
              written.isEmpty() ? null : written.getLast());
      case GRAPH -> list(line.value(), written.getLast());
      case PREFIX -> {
        noteFreeingIf(!homes.allows(line.value(), written.getLast()));
        homes = homes.claiming(line.value(), written.getLast());
      }
      case RELEASED -> {
        released.put(line.value(), written.getLast());
        homes = homes.releasing(line.value(), written.getLast());
      }
      case REWOUND -> {
        long store = 1L << homes.stores().indexOf(written.getLast());
        long version = line.version();
        keys.replaceAll((_, key) -> key.rewound(store, version));
        rewound = true;
      }
      case ADD -> requireHome(line.graph());
      case COMMIT -> endWrite();
      case VERSION,
          TIME,
          CONCEALED,
          REVERTED,
          REPLAYED,
          AMENDED,
          ADAPTED,
          UNDELETED,
          CLEARED,
          EMPTIED,
          UNRECORDED,
          BEGIN,
          DELETE -> {}
      case UNKNOWN ->
          throw new HindsightException(
              ErrorCode.TOO_NEW,
              "the backup has a line '%.40s': use a newer Hindsight".formatted(line.text()));
    }
  }

  private void list(String graph, String store) {
    noteFreeingIf(!store.equals(requireNonNullElse(homes.storeOf(graph), store)));
    homes = homes.listing(graph, store);
  }

  /**
   * Below level 2, the stream does not say which names a dropped store has when it is added again.
   * But a write to one store can only have added to that one's graphs.
   */
  private void requireHome(String graph) {
    if (!graph.equals(lastGraph) && homes.storeOf(graph) == null) {
      if (written.size() == 1) {
        homes = homes.listing(graph, written.getFirst());
      } else {
        homeless.add(graph);
      }
    }
    lastGraph = graph;
  }

  private void endWrite() {
    released.forEach((prefix, store) -> noteFreeingIf(!homes.hasClaimed(prefix, store)));
    released.clear();
    written.clear();
    lastGraph = "";
    beforeWrite = homes;
  }

  private void noteFreeingIf(boolean freed) {
    if (freed && beforeFreeing == null) {
      beforeFreeing = beforeWrite;
    }
  }

  private void addKeys(byte[] bare, @Nullable String of) {
    long mask = of == null ? 0 : 1L << homes.stores().indexOf(of);
    for (int at = 0; at < bare.length; at += KeyTable.BARE_KEY_BYTES) {
      byte[] key = Arrays.copyOfRange(bare, at, at + KeyTable.BARE_KEY_BYTES);
      keys.merge(ByteBuffer.wrap(key, 0, 2 * Long.BYTES), new Key(key, mask), Key::then);
      if (keys.size() > MOST_KEYS) {
        addExpired(Arrays.copyOf(keys.pollFirstEntry().getValue().bare, Long.BYTES));
      }
    }
  }

  private void addExpired(byte[] hashes) {
    if (expired.raw(hashes, 0, hashes.length).size() > 2 * Long.BYTES * KeyTable.MOST_EXPIRED) {
      List<byte[]> newest = KeyTable.expiredInParts(expired.toBytes());
      expired.clear();
      newest.forEach(this::addExpired);
    }
  }

  Homes homes() {
    return homes;
  }

  /** The homes just before the first write that took a name from its store, if any has. */
  @Nullable Homes beforeFreeing() {
    return beforeFreeing;
  }

  /** A graph that has got quads, and whose store the writes do not tell. */
  Optional<String> homeless() {
    return homeless.stream().filter(graph -> homes.storeOf(graph) == null).findAny();
  }

  /** The manifest as it now stands. */
  Backup at(long version) {
    return manifest(version, homes);
  }

  /** Whether writes have been undone, whose keys may be from before those that it has seen. */
  boolean hasRewound() {
    return rewound;
  }

  boolean hasKeys() {
    return !keys.isEmpty();
  }

  /** The manifest without the homes, which may be many. */
  Backup keysAt(long version) {
    return manifest(version, Homes.of(Map.of(), Map.of()));
  }

  private Backup manifest(long version, Homes listed) {
    ByteBuffer bare = ByteBuffer.allocate(keys.size() * KeyTable.BARE_KEY_BYTES);
    Map<String, BitSet> places = new LinkedHashMap<>();
    keys.forEach(
        (_, key) -> {
          Store.idsIn(key.stores)
              .forEach(
                  id ->
                      places
                          .computeIfAbsent(homes.stores().get(id), _ -> new BitSet())
                          .set(bare.position() / KeyTable.BARE_KEY_BYTES));
          bare.put(key.bare);
        });
    Map<String, byte[]> keysOf = new LinkedHashMap<>();
    places.forEach((name, own) -> keysOf.put(name, own.toByteArray()));
    return start.at(
        version, listed, bare.array(), keysOf, KeyTable.expiredInParts(expired.toBytes()));
  }
}
