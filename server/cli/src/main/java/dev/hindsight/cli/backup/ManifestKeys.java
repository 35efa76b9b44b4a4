package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.SharedKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The idempotency keys of a growing backup, which expire as they do in the ledger. */
final class ManifestKeys {
  /** No more than a restore can keep. */
  private static final int MOST_KEYS = 250_000;

  /** Oldest first, by the hash that names them. */
  private final SequencedMap<ByteBuffer, Key> keys = new LinkedHashMap<>();

  private final Encoder expired = new Encoder();

  /** Keys that would have expired, but whose dates have yet to come. The earliest is first. */
  private final NavigableMap<ByteBuffer, Key> early =
      new TreeMap<>(
          Comparator.comparingLong((ByteBuffer hash) -> KeyDates.at(hash.array(), 0))
              .thenComparing(Comparator.naturalOrder()));

  private long horizon = KeyDates.NONE;

  /** The cluster's time at the last write. */
  private long clock;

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

  void setClock(long millis) {
    clock = millis;
  }

  /** Adds some bare keys, of the stores in a mask. */
  void add(byte[] bare, long stores) {
    for (int at = 0; at < bare.length; at += KeyTable.BARE_KEY_BYTES) {
      byte[] key = Arrays.copyOfRange(bare, at, at + KeyTable.BARE_KEY_BYTES);
      ByteBuffer hash = ByteBuffer.wrap(key, 0, 2 * Long.BYTES);
      long given = KeyDates.horizonOf(key);
      horizon = Math.max(horizon, given);
      if (given == KeyDates.NONE) {
        (early.containsKey(hash) ? early : keys).merge(hash, new Key(key, stores), Key::then);
      }
      if (keys.size() > MOST_KEYS) {
        expireOldest();
      }
    }
  }

  private void expireOldest() {
    Map.Entry<ByteBuffer, Key> oldest = keys.pollFirstEntry();
    early.put(oldest.getKey(), oldest.getValue());
    while (!early.isEmpty() && KeyDates.at(early.firstKey().array(), 0) <= clock) {
      byte[] key = early.pollFirstEntry().getValue().bare;
      horizon = Math.max(horizon, KeyDates.at(key, 0));
      addExpired(Arrays.copyOf(key, Long.BYTES));
    }
  }

  void addExpired(byte[] hashes) {
    if (expired.raw(hashes, 0, hashes.length).size() > 2 * Long.BYTES * KeyTable.MOST_EXPIRED) {
      List<byte[]> newest = KeyTable.expiredInParts(expired.toBytes());
      expired.clear();
      newest.forEach(this::addExpired);
    }
  }

  /** Notes that a store has been taken back to a version. */
  void rewind(long store, long version) {
    for (Map<ByteBuffer, Key> table : List.of(early, keys)) {
      table.replaceAll((_, key) -> key.rewound(store, version));
    }
  }

  boolean isEmpty() {
    return keys.isEmpty() && horizon == KeyDates.NONE;
  }

  /** A later manifest with these keys, whose masks are of places in the list of stores. */
  Backup manifest(Backup start, long version, Homes listed, List<String> stores) {
    List<Key> all = new ArrayList<>(early.values());
    all.addAll(keys.values());
    all.add(new Key(KeyDates.horizon(horizon, 0), 0));
    Encoder bare = new Encoder();
    Map<String, BitSet> places = new LinkedHashMap<>();
    for (Key key : all) {
      int place = bare.size() / KeyTable.BARE_KEY_BYTES;
      Store.idsIn(key.stores)
          .forEach(id -> places.computeIfAbsent(stores.get(id), _ -> new BitSet()).set(place));
      bare.raw(key.bare, 0, key.bare.length);
    }
    Map<String, byte[]> keysOf = new LinkedHashMap<>();
    places.forEach((name, own) -> keysOf.put(name, own.toByteArray()));
    return start.at(
        version, listed, bare.toBytes(), keysOf, KeyTable.expiredInParts(expired.toBytes()));
  }
}
