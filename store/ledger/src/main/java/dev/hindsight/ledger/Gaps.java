package dev.hindsight.ledger;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The versions in which each shard is known to have no commit, for good. A replica that was absent
 * at a skip may have applied one there, which a later rebuild must not bring back: other shards
 * have gone on without it, and its key may have been used again. Dossiers keep them among their
 * settings. Immutable.
 */
public record Gaps(Map<Integer, OfShard> shards) {
  public static final Gaps NONE = new Gaps(Map.of());

  static final String KEY = "gaps/v1";
  private static final int MOST_PER_SHARD = 8;

  /** As the ledger had them at a version. */
  public record OfShard(long version, List<ShardCommits.Gap> gaps) {
    private OfShard after(OfShard earlier) {
      long first = gaps.isEmpty() ? 0 : gaps.getFirst().after();
      List<ShardCommits.Gap> all =
          Stream.concat(earlier.gaps.stream().filter(gap -> gap.through() < first), gaps.stream())
              .toList();
      return new OfShard(
          version, all.subList(Math.max(0, all.size() - MOST_PER_SHARD), all.size()));
    }
  }

  public boolean holds(int shard, long version) {
    return holds(shard, version, 0);
  }

  private boolean holds(int shard, long version, long leastEnd) {
    OfShard known = shards.get(shard);
    return known != null
        && known.gaps.stream().anyMatch(gap -> gap.holds(version) && gap.through() >= leastEnd);
  }

  /**
   * The table without the keys of writes that all their stores have since gone on without. One that
   * a rebuild has given a new version since has its key in the logs.
   */
  public KeyTable undropped(KeyTable table, Layout layout) {
    Map<Long, List<Shard>> byStores = new HashMap<>();
    return table.without(
        (stores, version) -> {
          List<Shard> live =
              byStores.computeIfAbsent(
                  stores,
                  _ ->
                      layout.shards().stream()
                          .filter(shard -> !shard.retired() && (stores >>> shard.store() & 1) != 0)
                          .toList());
          return !live.isEmpty()
              && live.stream()
                  .allMatch(shard -> holds(shard.id(), version, table.through().version()));
        });
  }

  /** For each shard the later of the two, after what the earlier knows of the time before. */
  public Gaps and(Gaps other) {
    Map<Integer, OfShard> all = new TreeMap<>(shards);
    other.shards.forEach(
        (shard, known) ->
            all.merge(shard, known, (a, b) -> b.version > a.version ? b.after(a) : a.after(b)));
    return new Gaps(all);
  }

  public Gaps of(IntPredicate wanted) {
    Map<Integer, OfShard> some = new TreeMap<>(shards);
    some.keySet().removeIf(shard -> !wanted.test(shard));
    return new Gaps(some);
  }

  static Gaps in(Map<String, String> settings) {
    String value = settings.get(KEY);
    return value == null ? NONE : decode(new Decoder(Base64.getDecoder().decode(value)));
  }

  Change.Setting asSetting() {
    return new Change.Setting(
        KEY, Base64.getEncoder().encodeToString(encode(new Encoder()).toBytes()));
  }

  public Encoder encode(Encoder out) {
    return out.list(
        shards.entrySet(),
        (_, shard) ->
            out.number(shard.getKey())
                .number(shard.getValue().version)
                .list(shard.getValue().gaps, (_, gap) -> gap.encode(out)));
  }

  public static Gaps decode(Decoder in) {
    Map<Integer, OfShard> shards = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      shards.put(in.natural(), new OfShard(in.number(), in.list(ShardCommits.Gap::decode)));
    }
    return new Gaps(shards);
  }
}
