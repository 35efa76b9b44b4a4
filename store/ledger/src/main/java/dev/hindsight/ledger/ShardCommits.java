package dev.hindsight.ledger;

import dev.hindsight.catalog.WriteId;
import java.util.List;
import java.util.Map;

/**
 * A stretch of one shard's commits, as one ledger member knew them: true, but perhaps not the
 * newest.
 *
 * @param links in order, from just after the version asked for; empty if that is below {@code
 *     truncatedThrough}, and the replica must then copy a peer
 * @param lastCommit the shard's newest commit; the links stop short of it if there are many
 * @param floor see {@link #isOrphan}
 * @param held the shard's store is known to hold the commits up to this version. Only a mirror may
 *     apply later ones
 * @param history the {@linkplain dev.hindsight.catalog.Ancestry#name name} of the ledger's
 * @param carried what the records carry of the first of these commits that no replica may hold
 */
public record ShardCommits(
    List<Link> links,
    long lastCommit,
    long truncatedThrough,
    long layoutEpoch,
    long floor,
    long held,
    long history,
    Map<WriteId, byte[]> carried) {
  /** One commit of a shard, and the one before it. */
  public record Link(long version, long previous, WriteId id) {}

  /**
   * Whether a staged batch can never commit after {@code lastCommit}. A replica that has applied
   * that far and not needed the batch may drop it, after a {@link Command.Barrier}.
   */
  public boolean isOrphan(WriteId id) {
    return id.begin() < floor;
  }
}
