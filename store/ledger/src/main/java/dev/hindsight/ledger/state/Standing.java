package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Weighed;

/**
 * How far the ledger has got, to be held against what nodes know. Immutable.
 *
 * @param lastCommits by shard. For a waived one, the last that the ledger has
 * @param waived a mask of stores
 */
public record Standing(Catalog catalog, long[] lastCommits, long waived) {
  /** Whether a node knows of something that is not in the ledger's history. */
  public boolean lacks(String node, Testimony testimony) {
    return testimony.layoutEpoch() > catalog.layout().epoch()
        || lacks(node, testimony.mark())
        || testimony.applied().entrySet().stream()
            .anyMatch(folder -> lacks(folder.getKey(), folder.getValue()));
  }

  /** The same for its dossier alone. */
  public boolean lacks(String node, Mark mark) {
    return !Eras.of(catalog).includes(mark, catalog.version()) || isUnweighed(node, mark);
  }

  /** Whether a waived store's node has noted more of a lost history than the rebuild knew. */
  private boolean isUnweighed(String node, Mark mark) {
    Weighed weighed = waived == 0 ? null : Weighed.in(catalog.settings());
    return weighed != null
        && mark.version() > weighed.through()
        && !Eras.of(catalog).lists(mark.era())
        && catalog.layout().shardsOn(node).stream().anyMatch(this::isWaived);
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
