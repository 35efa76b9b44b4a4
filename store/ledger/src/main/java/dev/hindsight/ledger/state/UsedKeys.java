package dev.hindsight.ledger.state;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.SharedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which idempotency keys have been used, in bounded memory.
 *
 * <p>From level 3, a {@linkplain KeyDates dated} key is forgotten only once it is behind the {@link
 * KeyHorizon}, so it never applies twice. The leader's clock only decides which keys are kept for
 * longer, so that one from the future does not take the horizon there.
 */
public final class UsedKeys {
  /** So many keys are kept whatever their age. */
  static final int REMEMBERED_KEYS = 250_000;

  /** Further keys are kept while they are younger than this many ticks. */
  static final int KEY_TICKS = 30;

  /** The most keys that are kept, however young. They take about 50 MB. */
  static final int MOST_KEYS = 1_000_000;

  /** Once so many keys are kept only for their future dates, no more such keys are taken. */
  static final int MOST_EARLY_KEYS = 10_000;

  /** How far apart two clocks may be that both count as right. */
  private static final long SLACK_MILLIS = 60_000;

  /** The keys of this cluster's writes, oldest first. */
  private final PackedMap<KeyHash, KeyUse> own = new PackedMap<>(KeyHash.PACKING, KeyUse.PACKING);

  /** The keys from backups. They have a limit of their own, so they push out none of the others. */
  private final PackedMap<KeyHash, KeyUse> restored =
      new PackedMap<>(KeyHash.PACKING, KeyUse.PACKING);

  /** Keys that would have expired, but whose dates have yet to come. */
  private final PackedMap<KeyHash, KeyUse> early = new PackedMap<>(KeyHash.PACKING, KeyUse.PACKING);

  final ExpiredKeys expired = new ExpiredKeys();

  private boolean keepsExpired;

  private boolean readsDates;
  private int level;

  private boolean leavesExpired;

  /** The leader's time at the last entry. */
  private long clock;

  /** The last version whose dated key has left its table. */
  private long datedExpiredThrough;

  private final LongSupplier agedThrough;
  private final LongConsumer forgets;

  /**
   * @param agedThrough gives the last version that is {@link #KEY_TICKS} old
   * @param forgets hears the version of each of this cluster's keys that expires
   */
  UsedKeys(LongSupplier agedThrough, LongConsumer forgets) {
    this.agedThrough = agedThrough;
    this.forgets = forgets;
  }

  void followLevel(int level) {
    this.level = level;
    keepsExpired = level >= Release.SECOND_LEVEL;
    readsDates = level >= Release.THIRD_LEVEL;
    leavesExpired = level >= Release.FOURTH_LEVEL;
  }

  void setClock(long millis) {
    if (readsDates) {
      clock = millis;
    }
  }

  /** What to answer for an idempotency key that has or may have been used, or null. */
  @Nullable Outcome outcome(String key) {
    long date = dateOf(key);
    return Command.Commit.formsOf(key).stream()
        .map(form -> outcomeOfForm(form, date))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> objectionTo(date));
  }

  private @Nullable Outcome objectionTo(long date) {
    if (expired.horizon.covers(date)) {
      return Outcome.Refused.invalid(
          KeyDates.TOO_OLD
              + "whether it has been used; look at the data, and send what it lacks with a new key."
              + " If the key is new, the client's clock is behind");
    }
    return early.size() >= MOST_EARLY_KEYS && date > clock + SLACK_MILLIS
        ? Outcome.Refused.invalid(
            KeyDates.TOO_EARLY
                + "and the cluster has no room for more such keys; set the client's clock right")
        : null;
  }

  /** Whether a write up to a version is known to have used a key. */
  boolean wasUsedBy(String key, long version) {
    return Command.Commit.formsOf(key).stream()
        .map(form -> find(KeyHash.of(form), dateOf(key)))
        .anyMatch(use -> use != null && use.version() <= version);
  }

  private long dateOf(String key) {
    return readsDates ? KeyDates.ofCommitKey(key, level) : KeyDates.NONE;
  }

  private @Nullable Outcome outcomeOfForm(String key, long date) {
    if (key.isEmpty()) {
      return null;
    }
    KeyHash hash = KeyHash.of(key);
    KeyUse use = find(hash, date);
    if (use == null) {
      return expired.contains(hash.high())
          ? Outcome.Refused.invalid(
              KeyDates.TOO_OLD
                  + "for which write it has been used;"
                  + " look at the data, and send what it lacks with a new key")
          : null;
    }
    return use.answerTo(fingerprint(key));
  }

  private static long fingerprint(String key) {
    return Term.string(key).hash();
  }

  public void used(String forms, long version, long stores) {
    String key = Command.Commit.formsOf(forms).getFirst();
    KeyHash hash = readsDates ? KeyHash.of(key).dated(dateOf(forms)) : KeyHash.of(key);
    KeyUse known = find(hash);
    used(
        hash, new KeyUse(version, fingerprint(key), stores | (known == null ? 0 : known.stores())));
  }

  /**
   * As many as a restore can keep, with no marks, and a horizon for the rest. Restored ones count
   * as the older.
   */
  byte[] keysToSave(long version) {
    Encoder out = new Encoder();
    addEarlyKeys(out, -1, version);
    AtomicInteger surplus = new AtomicInteger(surplusKeys());
    AtomicLong horizon = new AtomicLong(expired.horizon.withoutQueue());
    forEachKey(
        (key, use) -> {
          boolean fits = surplus.getAndDecrement() <= 0 || isEarly(key);
          if (fits && use.version() <= version) {
            KeyUse.addToTable(out, key, use);
          } else if (use.version() <= version) {
            horizon.accumulateAndGet(dateOf(key), Math::max);
          }
        });
    return withHorizon(out, horizon.get(), 0, ReadSet.ALL_STORES);
  }

  private void addEarlyKeys(Encoder out, long after, long through) {
    early.forEach(
        (key, use) -> {
          if (use.version() > after && use.version() <= through) {
            KeyUse.addToTable(out, key, use);
          }
        });
  }

  private static byte[] withHorizon(Encoder table, long date, long version, long stores) {
    byte[] horizon = KeyTable.ofBare(KeyDates.horizon(date, version), stores);
    return table.raw(horizon, 0, horizon.length).toBytes();
  }

  byte[] expiredKeysToSave(long version) {
    Encoder out = expired.addTo(new Encoder());
    AtomicInteger surplus = new AtomicInteger(surplusKeys());
    forEachKey(
        (key, use) -> {
          if (surplus.getAndDecrement() > 0 && use.version() <= version) {
            out.fixed(key.high());
          }
        });
    return out.toBytes();
  }

  private int surplusKeys() {
    return restored.size() + own.size() - REMEMBERED_KEYS;
  }

  /** Where a range must end so that it has at most so many keys of this cluster's writes. */
  long keyLimit(long after, int most) {
    return own.from(use -> use.version() > after)
        .skip(most - 1)
        .findFirst()
        .map(last -> last.getValue().version())
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The keys that came with a range of versions, as a {@link KeyTable}. It has a horizon if some
   * have expired.
   */
  byte[] keysBetween(long after, long through) {
    Encoder out = new Encoder();
    for (PackedMap<KeyHash, KeyUse> table : List.of(restored, own)) {
      table
          .from(use -> use.version() > after)
          .takeWhile(entry -> entry.getValue().version() <= through)
          .forEach(entry -> KeyUse.addToTable(out, entry.getKey(), entry.getValue()));
    }
    if (after >= datedExpiredThrough) {
      return out.toBytes();
    }
    addEarlyKeys(out, after, through);
    return withHorizon(out, expired.horizon.withoutQueue(), after + 1, 0);
  }

  private void forEachKey(BiConsumer<KeyHash, KeyUse> action) {
    restored.forEach(action);
    own.forEach(action);
  }

  /** Adds the keys of a {@link KeyTable} that are not known, each under a version of its own. */
  public void remember(byte[] table, LongUnaryOperator version) {
    KeyUse.forEachIn(
        table,
        (key, given) -> {
          if (readsDates && key.isHorizon()) {
            expired.horizon.raise(key.date());
            datedExpiredThrough = Math.max(datedExpiredThrough, version.applyAsLong(0));
            return;
          }
          if (wouldOnlyDisplace(key)) {
            return;
          }
          KeyUse use =
              new KeyUse(version.applyAsLong(given.marked()), given.fingerprint(), given.stores());
          KeyUse known = Objects.requireNonNullElse(find(key), use);
          // A backup of one store only supposes that a key with no stores is of that one.
          boolean supposed = known.stores() == 0 && known.fingerprint() != use.fingerprint();
          boolean doubted =
              use.fingerprint() == SharedKeys.withCount(known.fingerprint(), SharedKeys.DOUBTFUL);
          KeyUse merged = doubted ? known.with(use.fingerprint()) : known;
          if (early.get(key) == null) {
            used(key, supposed ? known : merged.and(use.stores()));
          } else if (!supposed) {
            // The other tables are in the order of their versions, so it cannot go back there.
            early.put(key, merged.and(use.stores()));
          }
        });
  }

  /**
   * Whether a key has expired, and would come back only in place of another. A table that is given
   * twice would then expire each of its keys in turn, and as many older ones would be forgotten.
   */
  private boolean wouldOnlyDisplace(KeyHash key) {
    return leavesExpired
        && restored.size() >= REMEMBERED_KEYS
        && expired.contains(key.high())
        && find(key) == null
        && !isEarly(key);
  }

  /**
   * Has the keys follow a store that is replaced. A write that is undone may be sent again, and the
   * repeat of one that is left in part is refused.
   */
  void replaced(long store, long live, Coverage export) {
    for (PackedMap<KeyHash, KeyUse> table : List.of(early, restored, own)) {
      table.rewrite(
          use -> {
            if ((use.stores() & live) == store && use.version() > export.noneAfter()) {
              return null;
            }
            if ((use.stores() & store) == 0) {
              return use;
            }
            return use.version() > export.noneAfter()
                ? use.without(store, live)
                : use.with(export.judge(use.version(), use.fingerprint()));
          });
    }
  }

  /**
   * Has the repeat of a write refused that a store has been taken back from. It must not be
   * acknowledged, since it is gone, nor be applied, since someone has chosen to undo it.
   *
   * @return whether there was any
   */
  boolean rewound(long store, long live, long version) {
    AtomicBoolean any = new AtomicBoolean();
    for (PackedMap<KeyHash, KeyUse> table : List.of(early, restored, own)) {
      table.rewrite(
          use -> {
            if (use.version() <= version || (use.stores() & store) == 0) {
              return use;
            }
            any.set(true);
            return use.without(store, live);
          });
    }
    return any.get();
  }

  /**
   * Lifts that refusal for the keys of a {@link KeyTable}, whose writes a version has restored.
   * They count as of that version, so that it can be undone too, and the change stream gives them
   * again.
   *
   * @return the table without the keys of writes that stay undone, which belong to no store
   */
  byte[] reinstate(byte[] table, long version) {
    Encoder rest = new Encoder();
    KeyUse.forEachIn(
        table,
        (key, use) -> {
          KeyUse known = Objects.requireNonNullElse(find(key), use);
          boolean undone =
              known.stores() == 0
                  && use.stores() != 0
                  && known.fingerprint()
                      == SharedKeys.withCount(use.fingerprint(), SharedKeys.DOUBTFUL);
          if (undone && use.fingerprint() == known.fingerprint()) {
            return;
          }
          if (undone || (known.stores() != 0 && (use.stores() & ~known.stores()) != 0)) {
            tableOf(known).remove(key);
            used(
                key,
                new KeyUse(
                    ~version,
                    undone ? use.fingerprint() : known.fingerprint(),
                    known.stores() | use.stores()));
          }
          rest.fixed(key.high())
              .fixed(key.low())
              .fixed(use.marked())
              .fixed(use.fingerprint())
              .fixed(use.stores());
        });
    return rest.toBytes();
  }

  private void used(KeyHash key, KeyUse use) {
    (use.marked() < 0 ? own : restored).remove(key);
    early.remove(key);
    tableOf(use).put(key, use);
    if (restored.size() > REMEMBERED_KEYS) {
      expireOldest(restored);
    }
    expireKeys();
  }

  private void expireKeys() {
    long aged = agedThrough.getAsLong();
    while (own.size()
        > (own.isEmpty() || own.oldest().version() <= aged ? REMEMBERED_KEYS : MOST_KEYS)) {
      long forgotten = expireOldest(own).version();
      while (!restored.isEmpty() && restored.oldest().version() < forgotten) {
        expireOldest(restored);
      }
      forgets.accept(forgotten);
    }
  }

  private KeyUse expireOldest(PackedMap<KeyHash, KeyUse> table) {
    KeyHash key = table.oldestKey();
    KeyUse use = table.removeOldest();
    if (dateOf(key) != KeyDates.NONE) {
      datedExpiredThrough = Math.max(datedExpiredThrough, use.version());
    }
    if (isEarly(key)) {
      early.put(key, new KeyUse(use.version(), use.fingerprint(), use.stores()));
    } else if (keepsExpired) {
      expired.add(key.high(), dateOf(key));
    }
    return use;
  }

  private void expireEarlyKeys() {
    List<KeyHash> due = new ArrayList<>();
    early.forEach(
        (key, _) -> {
          if (!isEarly(key)) {
            due.add(key);
          }
        });
    for (KeyHash key : due) {
      early.remove(key);
      expired.add(key.high(), key.date());
    }
  }

  private boolean isEarly(KeyHash key) {
    return dateOf(key) > clock;
  }

  private long dateOf(KeyHash key) {
    return readsDates ? key.date() : KeyDates.NONE;
  }

  private PackedMap<KeyHash, KeyUse> tableOf(KeyUse use) {
    return use.marked() < 0 ? restored : own;
  }

  /** Finds a key whether it was recorded before level 3 or since. */
  private @Nullable KeyUse find(KeyHash plain, long date) {
    KeyHash dated = readsDates ? plain.dated(date) : plain;
    KeyUse use = find(dated);
    return use != null || dated.equals(plain) ? use : find(plain);
  }

  private @Nullable KeyUse find(KeyHash key) {
    KeyUse use = own.get(key);
    use = use == null ? restored.get(key) : use;
    return use == null ? early.get(key) : use;
  }

  public void clear() {
    early.clear();
    own.clear();
    restored.clear();
  }

  void tick() {
    expireKeys();
    expireEarlyKeys();
  }

  void encode(Encoder out) {
    out.number(restored.size() + own.size());
    forEachKey(
        (key, use) ->
            out.fixed(key.high()).fixed(key.low()).number(use.marked()).fixed(use.fingerprint()));
  }

  void decode(Decoder in) {
    for (int left = in.count(); left > 0; left--) {
      KeyHash key = new KeyHash(in.fixed(), in.fixed());
      KeyUse use = new KeyUse(in.number(), in.fixed(), 0);
      tableOf(use).put(key, use);
    }
  }

  /** Each format adds only to the end of a snapshot. */
  void encodeStores(Encoder out) {
    forEachKey((_, use) -> out.fixed(use.stores()));
  }

  public void decodeStores(Decoder in) {
    restored.rewrite(use -> use.and(in.fixed()));
    own.rewrite(use -> use.and(in.fixed()));
  }

  /** Writes what level 3 adds to a snapshot. */
  void encodeDates(Encoder out) {
    Encoder table = new Encoder();
    addEarlyKeys(table, -1, Long.MAX_VALUE);
    expired.horizon.encode(out.signed(clock).number(datedExpiredThrough).bytes(table.toBytes()));
  }

  void decodeDates(Decoder in) {
    readsDates = true;
    clock = in.signed();
    datedExpiredThrough = in.number();
    KeyUse.forEachIn(in.bytes(), early::put);
    expired.horizon.decode(in);
  }
}
