package dev.hindsight.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.ledger.SharedKeys;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which write ids and idempotency keys have been used, in bounded memory.
 *
 * <p>An id is forgotten only once it is below the floor, so it never commits twice or after an
 * abort.
 */
final class SettledWrites {
  /** The floor is the version of this many ticks ago, */
  static final int FLOOR_TICKS = 7;

  /** or this many versions back, if that is higher. */
  static final int FLOOR_VERSIONS = 250_000;

  /**
   * At least {@link #FLOOR_VERSIONS}, so a late copy of a duplicate finds its key or has expired.
   */
  static final int REMEMBERED_KEYS = FLOOR_VERSIONS;

  /** 128 bits of a cryptographic hash, since clients choose their keys. */
  private record KeyHash(long high, long low) {
    static KeyHash of(String key) {
      try {
        Decoder digest =
            new Decoder(
                MessageDigest.getInstance("SHA-256").digest(key.split(" ", 2)[0].getBytes(UTF_8)));
        return new KeyHash(digest.fixed(), digest.fixed());
      } catch (NoSuchAlgorithmException impossible) {
        throw new AssertionError(impossible);
      }
    }
  }

  /**
   * @param marked the version, or its complement for one of the {@link RestoredKeys}
   */
  private record KeyUse(long marked, long fingerprint, long stores) {
    long version() {
      return Math.max(marked, ~marked);
    }

    KeyUse with(long otherFingerprint) {
      return new KeyUse(marked, otherFingerprint, stores);
    }

    KeyUse and(long more) {
      return new KeyUse(marked, fingerprint, stores | more);
    }
  }

  /** Oldest first: the version of a commit, or the complement of the version at an abort. */
  private final SequencedMap<WriteId, Long> ids = new LinkedHashMap<>();

  /** The keys of this cluster's writes, oldest first. */
  private final SequencedMap<KeyHash, KeyUse> own = new LinkedHashMap<>();

  /** Those from backups. They have a limit of their own, so they push out none of the others. */
  private final SequencedMap<KeyHash, KeyUse> restored = new LinkedHashMap<>();

  private final ArrayDeque<Long> versionsAtTicks = new ArrayDeque<>();
  private long floor;

  long floor() {
    return floor;
  }

  /** What to answer for an id that can no longer commit, or null if it still can. */
  @Nullable Outcome outcome(WriteId id) {
    Long version = ids.get(id);
    if (version != null) {
      return version >= 0
          ? new Outcome.Committed(version, List.of())
          : new Outcome.Refused(Outcome.Reason.ABORTED, "the write was given up");
    }
    return id.begin() < floor
        ? new Outcome.Refused(Outcome.Reason.EXPIRED, "the write began too long ago")
        : null;
  }

  /** What to answer for an idempotency key that has been used, or null. */
  @Nullable Outcome outcome(String key) {
    return Command.Commit.formsOf(key).stream()
        .map(this::outcomeOfForm)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Outcome outcomeOfForm(String key) {
    KeyUse use = key.isEmpty() ? null : find(KeyHash.of(key));
    if (use == null) {
      return null;
    }
    long fingerprint = fingerprint(key);
    if (use.fingerprint == fingerprint) {
      return new Outcome.Duplicate(use.version());
    }
    int stores = SharedKeys.storesOf(use.fingerprint, fingerprint);
    if (stores == 0) {
      return Outcome.Refused.invalid("this Idempotency-Key was used for another request");
    }
    if (stores == SharedKeys.DOUBTFUL) {
      return Outcome.Refused.invalid(
          "the write with this Idempotency-Key was applied, but its store has since lost data;"
              + " look at what is left of it, and send the rest with a new key");
    }
    // Only the restore of a whole cluster gives a key no stores.
    return use.stores == 0 || Long.bitCount(use.stores) >= stores
        ? new Outcome.Duplicate(use.version())
        : Outcome.Refused.invalid(
            ("the write with this Idempotency-Key may have changed %d stores, and was restored in only %d;"
                    + " restore or salvage the others with it, or send their part with a"
                    + " new key")
                .formatted(stores, Long.bitCount(use.stores)));
  }

  private static long fingerprint(String key) {
    return Term.string(key).hash();
  }

  void committed(WriteId id, String key, long version, long stores) {
    ids.put(id, version);
    if (!key.isEmpty()) {
      used(key, version, stores);
    }
    raiseFloor(version - FLOOR_VERSIONS);
  }

  void used(String forms, long version, long stores) {
    String key = Command.Commit.formsOf(forms).getFirst();
    KeyHash hash = KeyHash.of(key);
    KeyUse known = find(hash);
    used(hash, new KeyUse(version, fingerprint(key), stores | (known == null ? 0 : known.stores)));
  }

  /** As many as a restore can keep, with no marks. Restored ones count as the older. */
  byte[] keysToSave(long version) {
    Encoder out = new Encoder();
    all()
        .skip(Math.max(0, restored.size() + own.size() - REMEMBERED_KEYS))
        .filter(key -> key.getValue().version() <= version)
        .forEach(
            key ->
                out.fixed(key.getKey().high)
                    .fixed(key.getKey().low)
                    .fixed(key.getValue().version())
                    .fixed(key.getValue().fingerprint)
                    .fixed(key.getValue().stores));
    return out.toBytes();
  }

  private Stream<Map.Entry<KeyHash, KeyUse>> all() {
    return Stream.concat(restored.entrySet().stream(), own.entrySet().stream());
  }

  /** Adds the keys of a {@link KeyTable} that are not known, each under a version of its own. */
  void remember(byte[] table, LongUnaryOperator version) {
    Decoder in = new Decoder(table);
    for (int left = table.length / KeyTable.KEY_BYTES; left > 0; left--) {
      KeyHash key = new KeyHash(in.fixed(), in.fixed());
      KeyUse use = new KeyUse(version.applyAsLong(in.fixed()), in.fixed(), in.fixed());
      KeyUse known = Objects.requireNonNullElse(find(key), use);
      // A backup of one store only supposes that a key with no stores is of that one.
      boolean supposed = known.stores == 0 && known.fingerprint != use.fingerprint;
      boolean doubted =
          use.fingerprint == SharedKeys.withCount(known.fingerprint, SharedKeys.DOUBTFUL);
      KeyUse merged = doubted ? known.with(use.fingerprint) : known;
      used(key, supposed ? known : merged.and(use.stores));
    }
  }

  /**
   * Has the keys follow a store that is replaced. A write that is undone may be sent again, and the
   * repeat of one that is left in part is refused.
   */
  void replaced(long store, long live, Coverage export) {
    for (Map<KeyHash, KeyUse> table : List.of(restored, own)) {
      table
          .values()
          .removeIf(use -> (use.stores & live) == store && use.version() > export.noneAfter());
      table.replaceAll(
          (_, use) -> {
            if ((use.stores & store) == 0) {
              return use;
            }
            return use.version() > export.noneAfter()
                ? new KeyUse(
                    use.marked,
                    SharedKeys.counted(use.fingerprint, use.stores & live),
                    use.stores & ~store)
                : use.with(export.judge(use.version(), use.fingerprint));
          });
    }
  }

  private void used(KeyHash key, KeyUse use) {
    (use.marked < 0 ? own : restored).remove(key);
    tableOf(use).put(key, use);
    if (restored.size() > REMEMBERED_KEYS) {
      restored.pollFirstEntry();
    }
    if (own.size() > REMEMBERED_KEYS) {
      long forgotten = own.pollFirstEntry().getValue().version();
      while (!restored.isEmpty() && restored.firstEntry().getValue().version() < forgotten) {
        restored.pollFirstEntry();
      }
    }
  }

  private SequencedMap<KeyHash, KeyUse> tableOf(KeyUse use) {
    return use.marked < 0 ? restored : own;
  }

  private @Nullable KeyUse find(KeyHash key) {
    KeyUse use = own.get(key);
    return use == null ? restored.get(key) : use;
  }

  void forgetKeys() {
    own.clear();
    restored.clear();
  }

  void aborted(WriteId id, long version) {
    ids.put(id, ~version);
  }

  void tick(long version) {
    versionsAtTicks.add(version);
    if (versionsAtTicks.size() > FLOOR_TICKS) {
      raiseFloor(versionsAtTicks.removeFirst());
    }
  }

  void raiseFloor(long version) {
    if (version <= floor) {
      return;
    }
    floor = version;
    for (Iterator<Long> oldest = ids.values().iterator(); oldest.hasNext(); oldest.remove()) {
      long settled = oldest.next();
      if (Math.max(settled, ~settled) >= floor) {
        return;
      }
    }
  }

  void encode(Encoder out) {
    out.number(floor).list(versionsAtTicks, Encoder::number).number(ids.size());
    ids.forEach((id, version) -> id.encode(out.signed(version)));
    out.number(restored.size() + own.size());
    all()
        .forEach(
            key ->
                out.fixed(key.getKey().high)
                    .fixed(key.getKey().low)
                    .number(key.getValue().marked)
                    .fixed(key.getValue().fingerprint));
  }

  /** Each format adds only to the end of a snapshot. */
  void encodeStores(Encoder out) {
    all().forEach(key -> out.fixed(key.getValue().stores));
  }

  void decodeStores(Decoder in) {
    restored.replaceAll((_, use) -> use.and(in.fixed()));
    own.replaceAll((_, use) -> use.and(in.fixed()));
  }

  static SettledWrites decode(Decoder in) {
    SettledWrites settled = new SettledWrites();
    settled.floor = in.number();
    settled.versionsAtTicks.addAll(in.list(Decoder::number));
    for (int left = in.count(); left > 0; left--) {
      long version = in.signed();
      settled.ids.put(WriteId.decode(in), version);
    }
    for (int left = in.count(); left > 0; left--) {
      KeyHash key = new KeyHash(in.fixed(), in.fixed());
      KeyUse use = new KeyUse(in.number(), in.fixed(), 0);
      settled.tableOf(use).put(key, use);
    }
    return settled;
  }
}
