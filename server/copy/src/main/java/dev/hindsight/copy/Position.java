package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A point in the order of commits.
 *
 * @param lastCommits by shard, its last commit at or below the version
 */
record Position(long version, long[] lastCommits) {
  static Position of(Catalog catalog) {
    long[] lastCommits = new long[catalog.layout().shards().size()];
    Arrays.setAll(lastCommits, catalog::lastCommit);
    return new Position(catalog.version(), lastCommits);
  }

  /** Whether a catalog can come after this point, with no forced start or dropped store between. */
  boolean leadsTo(Catalog later) {
    return later.version() >= version
        && later.timeline().ancestry().firstVersion() <= version
        && later.layout().shards().size() >= lastCommits.length
        && later.layout().shards().stream()
            .noneMatch(shard -> shard.isDropped() && later.lastCommit(shard.id()) > version)
        && IntStream.range(0, lastCommits.length)
            .allMatch(
                shard ->
                    later.lastCommit(shard) == lastCommits[shard]
                        || later.lastCommit(shard) > version);
  }

  /** After a commit to some shards. Only its own store's shards are then right. */
  Position after(long commit, int[] shards) {
    int length = Math.max(lastCommits.length, Arrays.stream(shards).max().orElse(-1) + 1);
    long[] next = Arrays.copyOf(lastCommits, length);
    for (int shard : shards) {
      next[shard] = commit;
    }
    return new Position(commit, next);
  }

  /** Where a shard's own chain of commits goes on, or -1 if it was split off after this point. */
  long lastCommit(Shard shard) {
    if (shard.bornVersion() > version) {
      return -1;
    }
    return Math.max(
        shard.bornVersion(), shard.id() < lastCommits.length ? lastCommits[shard.id()] : 0);
  }

  Encoder encode(Encoder out) {
    out.number(version).number(lastCommits.length);
    Arrays.stream(lastCommits).forEach(out::number);
    return out;
  }

  static Position decode(Decoder in) {
    long version = in.number();
    long[] lastCommits = new long[in.count()];
    Arrays.setAll(lastCommits, _ -> in.number());
    return new Position(version, lastCommits);
  }
}
