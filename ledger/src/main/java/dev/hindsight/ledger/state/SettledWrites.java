package dev.hindsight.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.SharedKeys;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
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

  private record KeyUse(long version, long fingerprint, long stores) {
    KeyUse and(long more) {
      return new KeyUse(version, fingerprint, stores | more);
    }
  }

  /** Oldest first: the version of a commit, or the complement of the version at an abort. */
  private final SequencedMap<WriteId, Long> ids = new LinkedHashMap<>();

  private final SequencedMap<KeyHash, KeyUse> keys = new LinkedHashMap<>();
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
    KeyUse use = key.isEmpty() ? null : keys.get(KeyHash.of(key));
    if (use == null) {
      return null;
    }
    long fingerprint = fingerprint(key);
    if (use.fingerprint == fingerprint) {
      return new Outcome.Duplicate(use.version);
    }
    int stores = SharedKeys.storesOf(use.fingerprint, fingerprint);
    if (stores == 0) {
      return Outcome.Refused.invalid("this Idempotency-Key was used for another request");
    }
    // Only the restore of a whole cluster gives a key no stores.
    return use.stores == 0 || Long.bitCount(use.stores) >= stores
        ? new Outcome.Duplicate(use.version)
        : Outcome.Refused.invalid(
            ("the write with this Idempotency-Key may have changed %d stores, and was restored in only %d;"
                    + " restore the others from a backup that has it, or send their part with a"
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
    KeyUse known = keys.get(hash);
    used(hash, new KeyUse(version, fingerprint(key), stores | (known == null ? 0 : known.stores)));
  }

  /** Those that were used after a version, as a {@link KeyTable} has them. */
  byte[] keysAfter(long version) {
    Encoder out = new Encoder();
    keys.reversed().entrySet().stream()
        .takeWhile(key -> key.getValue().version > version)
        .toList()
        .reversed()
        .forEach(
            key ->
                out.fixed(key.getKey().high)
                    .fixed(key.getKey().low)
                    .fixed(key.getValue().version)
                    .fixed(key.getValue().fingerprint)
                    .fixed(key.getValue().stores));
    return out.toBytes();
  }

  /** Adds the keys of a {@link KeyTable} that are not known, each under a version of its own. */
  void remember(byte[] table, LongUnaryOperator version) {
    Decoder in = new Decoder(table);
    for (int left = table.length / KeyTable.KEY_BYTES; left > 0; left--) {
      KeyHash key = new KeyHash(in.fixed(), in.fixed());
      KeyUse use = new KeyUse(version.applyAsLong(in.fixed()), in.fixed(), in.fixed());
      KeyUse known = keys.getOrDefault(key, use);
      // A backup of one store only supposes that a key with no stores is of that one.
      boolean supposed = known.stores == 0 && known.fingerprint != use.fingerprint;
      used(key, supposed ? known : known.and(use.stores));
    }
  }

  private void used(KeyHash key, KeyUse use) {
    keys.put(key, use);
    if (keys.size() > REMEMBERED_KEYS) {
      keys.pollFirstEntry();
    }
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
    out.number(keys.size());
    keys.forEach(
        (key, use) ->
            out.fixed(key.high).fixed(key.low).number(use.version).fixed(use.fingerprint));
  }

  /** Each format adds only to the end of a snapshot. */
  void encodeStores(Encoder out) {
    keys.values().forEach(use -> out.fixed(use.stores));
  }

  void decodeStores(Decoder in) {
    keys.replaceAll((_, use) -> use.and(in.fixed()));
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
      settled.keys.put(new KeyHash(in.fixed(), in.fixed()), new KeyUse(in.number(), in.fixed(), 0));
    }
    return settled;
  }
}
