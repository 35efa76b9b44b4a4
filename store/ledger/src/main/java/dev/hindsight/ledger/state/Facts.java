package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Dossier;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that no shard's commits show: homes, claims, the layout, settings, eras, and writes
 * with no shard. Replica nodes note them in a {@link Dossier} before they are acknowledged.
 *
 * <p>Only the last one's version is stored. The recent ones are kept in memory, so that a node need
 * not be sent every home for each new one.
 */
final class Facts {
  /** Only speed rests on these settings, and they change often. */
  private static final List<String> PASSING = List.of("right-of-way", "placement/");

  private static final int MOST_KEPT = 16_384;
  private static final long MOST_BYTES = 16 << 20;
  private static final Fact PLAIN = new Fact(new byte[0], Concern.NONE);

  private record Fact(byte[] homes, Concern concern) {}

  private final TreeMap<Long, Fact> byVersion = new TreeMap<>();
  private long forgottenThrough;
  private long last;
  private long lastKeyed;
  private long lastProving;
  private long bytes;

  /** Of those up to this one, nothing more is known. */
  Facts(long last) {
    this.last = last;
    forgottenThrough = last;
    lastProving = last;
    lastKeyed = last;
  }

  /** The last that used an idempotency key, which then is in no shard's log. */
  long lastKeyed() {
    return lastKeyed;
  }

  void keyed(long version) {
    lastKeyed = version;
    if (last < version) {
      add(version, PLAIN);
    }
  }

  /** See {@link Dossier#PROVE}. */
  long lastProving() {
    return lastProving;
  }

  long last() {
    return last;
  }

  /** Notes a change if it is a fact. */
  void weigh(Change change, Catalog before, Catalog after) {
    lastProving = change.equals(Dossier.PROVE) ? after.version() : lastProving;
    switch (change) {
      case CommitRecord record when after.homes() != before.homes() -> {
        Encoder out = new Encoder();
        new CommitRecord(record.id(), new int[0], record.graphs(), List.of(), 0).encode(out);
        add(after.version(), new Fact(out.toBytes(), Concern.of(record, after.layout())));
      }
      case CommitRecord record when record.shards().length == 0 ->
          add(after.version(), new Fact(PLAIN.homes, Concern.of(record, after.layout())));
      case CommitRecord _ -> {}
      case Change.Setting setting when PASSING.stream().anyMatch(setting.key()::startsWith) -> {}
      case Change.Setting _, LayoutChange _ -> add(after.version(), PLAIN);
    }
  }

  private void add(long version, Fact fact) {
    last = version;
    while (byVersion.size() >= MOST_KEPT || bytes > MOST_BYTES) {
      forgottenThrough = byVersion.firstKey();
      bytes -= byVersion.pollFirstEntry().getValue().homes.length;
    }
    byVersion.put(version, fact);
    bytes += fact.homes.length;
  }

  /** Null if the version is certainly no fact. */
  @Nullable Concern concernOf(long version) {
    Fact fact = byVersion.getOrDefault(version, version <= forgottenThrough ? PLAIN : null);
    return fact == null ? null : fact.concern;
  }

  /** The records that changed homes after a version, or null if they are forgotten. */
  @Nullable List<byte[]> homesAfter(long version) {
    return version < forgottenThrough
        ? null
        : byVersion.tailMap(version, false).values().stream()
            .map(Fact::homes)
            .filter(homes -> homes.length > 0)
            .toList();
  }
}
