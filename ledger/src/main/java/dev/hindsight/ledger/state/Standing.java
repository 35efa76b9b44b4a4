package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Testimony;

/**
 * How far the ledger has got, to be held against what nodes know. Immutable.
 *
 * @param lastCommits by shard. For a waived one, the last that the ledger has
 * @param waived a mask of stores
 */
public record Standing(Catalog catalog, long[] lastCommits, long waived) {
  /** Whether a node knows of something that is not in the ledger's history. */
  public boolean lacks(Testimony testimony) {
    return testimony.layoutEpoch() > catalog.layout().epoch()
        || !Eras.of(catalog).includes(testimony.mark(), catalog.version())
        || testimony.applied().entrySet().stream()
            .anyMatch(folder -> lacks(folder.getKey(), folder.getValue()));
  }

  /** A commit that a rebuild left out on purpose, with its node, is no reason for another. */
  private boolean lacks(int shard, long applied) {
    return shard >= lastCommits.length
        || (applied > lastCommits[shard]
            && (isWaived(catalog.layout().shard(shard)) || !Eras.of(catalog).isBygone(applied)));
  }

  public boolean isWaived(Shard shard) {
    return !shard.isDropped() && (waived >>> shard.store() & 1) != 0;
  }
}
