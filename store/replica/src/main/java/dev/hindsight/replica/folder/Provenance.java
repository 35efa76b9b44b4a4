package dev.hindsight.replica.folder;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's folder is of.
 *
 * @param history the name of the last one that it served
 * @param mirror whether it may have commits that their store does not hold
 */
public record Provenance(Identity shard, long history, boolean mirror) {
  /** What tells two shards apart to which two branches have given the same id. */
  public record Identity(int id, String store, long fromKey, long toKey, long bornVersion) {
    public static Identity of(Layout layout, int id) {
      Shard shard = layout.shard(id);
      return new Identity(
          id,
          layout.store(shard.store()).name(),
          shard.fromKey(),
          shard.toKey(),
          shard.bornVersion());
    }

    public boolean owns(long subjectHash) {
      return Shard.keyOf(subjectHash) >= fromKey && Shard.keyOf(subjectHash) < toKey;
    }

    public boolean isIn(Layout layout) {
      return id < layout.shards().size() && equals(of(layout, id));
    }
  }

  public static Provenance of(Layout layout, int shard, String node, Timeline timeline) {
    return new Provenance(
        Identity.of(layout, shard), timeline.name(), layout.shard(shard).isMirror(node));
  }

  /**
   * Whether a folder holds anything of a branch that a history has left behind.
   *
   * @param noted null if the folder is from an earlier release, or its note is damaged
   */
  public static boolean isLeftBehind(
      @Nullable Provenance noted, int shard, long lastCommit, Layout layout, Timeline timeline) {
    return timeline.skipped(lastCommit)
        || isOfAnotherShard(noted, shard, lastCommit, layout, timeline);
  }

  /** Whether not even its first commits are the shard's. */
  public static boolean isOfAnotherShard(
      @Nullable Provenance noted, int shard, long lastCommit, Layout layout, Timeline timeline) {
    if (noted == null) {
      return timeline.isTooNewFor(shard, lastCommit);
    }
    boolean related =
        noted.history == timeline.name() || timeline.ancestry().replaced().contains(noted.history);
    return !noted.shard.isIn(layout)
        || (!related && lastCommit >= timeline.ancestry().firstVersion());
  }

  /** See {@code Replicas.stores}. */
  public static void addStore(@Nullable Provenance noted, Map<Integer, String> stores) {
    if (noted != null && !noted.mirror) {
      stores.put(noted.shard.id, noted.shard.store);
    }
  }

  public void encode(Encoder out) {
    out.number(shard.id)
        .string(shard.store)
        .number(shard.fromKey)
        .number(shard.toKey)
        .number(shard.bornVersion)
        .number(history)
        .bool(mirror);
  }

  public static Provenance decode(Decoder in) {
    return new Provenance(
        new Identity(in.natural(), in.string(), in.number(), in.number(), in.number()),
        in.number(),
        in.bool());
  }
}
