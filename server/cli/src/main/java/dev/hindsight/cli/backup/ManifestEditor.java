package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the headers of the change stream's writes: which stores, homes and idempotency keys there
 * are.
 */
final class ManifestEditor {
  private final Backup start;
  private Homes homes;

  private final ManifestKeys keys = new ManifestKeys();
  private boolean rewound;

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
    keys.setClock(start.millis());
    start.expired().forEach(keys::addExpired);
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
        keys.rewind(1L << homes.stores().indexOf(written.getLast()), line.version());
        rewound = true;
      }
      case ADD -> requireHome(line.graph());
      case COMMIT -> endWrite();
      case TIME -> keys.setClock(line.time().toEpochMilli());
      case VERSION,
          CONCEALED,
          REVERTED,
          REPLAYED,
          AMENDED,
          ADAPTED,
          UNDELETED,
          CLEARED,
          EMPTIED,
          REPLACED,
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
    keys.add(bare, of == null ? 0 : 1L << homes.stores().indexOf(of));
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
    return keys.manifest(start, version, homes, homes.stores());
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
    return keys.manifest(start, version, Homes.of(Map.of(), Map.of()), homes.stores());
  }
}
