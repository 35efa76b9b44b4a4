package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Map;
import java.util.Set;

/**
 * What a node knows of the ledger's history.
 *
 * @param layoutEpoch of the newest layout that it has ever been given
 * @param mark the furthest that it has noted
 * @param applied by shard, the last commit in each folder that it has opened, or a later one that
 *     its replica has been told to apply
 * @param filling the shards whose folders began empty and have not caught up since. They may have
 *     lost commits, so they vouch for nothing
 */
public record Testimony(
    long layoutEpoch, Mark mark, Map<Integer, Long> applied, Set<Integer> filling) {
  /** Of a node that has no shard. */
  public Testimony(long layoutEpoch, Mark mark) {
    this(layoutEpoch, mark, Map.of(), Set.of());
  }

  /** No version that it knows of is higher. */
  public long furthest() {
    return applied.values().stream().reduce(Math.max(layoutEpoch, mark.version()), Math::max);
  }

  public Encoder encode(Encoder out) {
    return ByShard.encode(mark.encode(out.number(layoutEpoch)), applied)
        .list(filling, (_, shard) -> out.number(shard));
  }

  public static Testimony decode(Decoder in) {
    return new Testimony(
        in.number(), Mark.decode(in), ByShard.decode(in), Set.copyOf(in.list(Decoder::natural)));
  }
}
