package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.rdf.TermRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final List<String> stores = new ArrayList<>();

  /** With their stores. */
  private final Map<String, String> graphs = new HashMap<>();

  private final Map<String, String> prefixes = new HashMap<>();

  /** Oldest first, each with a mask of places in the list of stores. */
  private final SequencedMap<ByteBuffer, Long> keys = new LinkedHashMap<>();

  /** The one that the present write's headers are about. */
  private @Nullable String store;

  private boolean changedHomes;

  /** The prefixes that were given up, other than for a shorter one. */
  private final Set<String> freed = new HashSet<>();

  ManifestEditor(Backup start) {
    this.start = start;
    start
        .graphs()
        .forEach(
            (name, own) -> {
              stores.add(name);
              own.forEach(graph -> graphs.put(graph, name));
            });
    start.prefixes().forEach((name, own) -> own.forEach(prefix -> prefixes.put(prefix, name)));
    addKeys(start.keys(), null);
    start.keysOf().keySet().forEach(name -> addKeys(start.keys(name), name));
  }

  /** Takes a line of a write, and says whether it is other than a quad. */
  boolean takes(String line) {
    if (line.startsWith("H ")) {
      int space = line.indexOf(' ', "H ".length());
      header(
          line.substring("H ".length(), space),
          text(line.substring(space + 1, line.length() - " .".length())));
    } else if (line.startsWith("T")) {
      store = null;
    } else {
      return false;
    }
    return true;
  }

  private static String text(String term) {
    return term.startsWith("\"") ? TermRules.term("a header", term).text() : Backup.nameOf(term);
  }

  private void header(String name, String value) {
    if (name.equals("key")) {
      addKeys(Base64.getDecoder().decode(value), store);
      return;
    }
    store = name.equals("store") ? value : store;
    String home = requireNonNull(store);
    if (!stores.contains(home)) {
      stores.add(home);
      graphs.put(Store.GRAPH_PREFIX + home, home);
    }
    changedHomes |= !name.equals("store");
    switch (name) {
      case "store" -> {}
      case "graph" -> graphs.put(value, home);
      case "prefix" -> {
        // It takes the place of its store's names and longer prefixes.
        for (Map<String, String> homes : List.of(graphs, prefixes)) {
          homes
              .entrySet()
              .removeIf(
                  each ->
                      each.getValue().equals(home)
                          && Backup.covers(value, each.getKey())
                          && !each.getKey().startsWith(Store.GRAPH_PREFIX));
        }
        prefixes.put(value, home);
        freed.removeIf(prefix -> Backup.covers(value, prefix));
      }
      case "released" -> {
        prefixes.remove(value, home);
        freed.add(value);
      }
      default ->
          throw new HindsightException(
              ErrorCode.TOO_NEW,
              "the backup has a header '%.40s': use a newer Hindsight".formatted(name));
    }
  }

  private void addKeys(byte[] bare, @Nullable String of) {
    long mask = of == null ? 0 : 1L << stores.indexOf(of);
    for (int at = 0; at < bare.length; at += KeyTable.BARE_KEY_BYTES) {
      keys.merge(ByteBuffer.wrap(bare, at, KeyTable.BARE_KEY_BYTES), mask, (a, b) -> a | b);
      if (keys.size() > MOST_KEYS) {
        keys.pollFirstEntry();
      }
    }
  }

  boolean hasChangedHomes() {
    return changedHomes;
  }

  /** Whether some names of graphs have lost their home. */
  boolean hasFreedNames() {
    return !freed.isEmpty();
  }

  /** The manifest as it now stands. */
  Backup at(long version) {
    ByteBuffer bare = ByteBuffer.allocate(keys.size() * KeyTable.BARE_KEY_BYTES);
    Map<String, BitSet> places = new LinkedHashMap<>();
    keys.forEach(
        (key, mask) -> {
          Store.idsIn(mask)
              .forEach(
                  id ->
                      places
                          .computeIfAbsent(stores.get(id), _ -> new BitSet())
                          .set(bare.position() / KeyTable.BARE_KEY_BYTES));
          bare.put(key.duplicate());
        });
    Map<String, byte[]> keysOf = new LinkedHashMap<>();
    places.forEach((name, own) -> keysOf.put(name, own.toByteArray()));
    return start.at(version, byStore(graphs), byStore(prefixes), bare.array(), keysOf);
  }

  private Map<String, List<String>> byStore(Map<String, String> homes) {
    Map<String, List<String>> names = new LinkedHashMap<>();
    stores.forEach(name -> names.put(name, new ArrayList<>()));
    homes.forEach((name, home) -> requireNonNull(names.get(home)).add(name));
    return names;
  }
}
