package dev.hindsight.ledger;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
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
 * @param confirmed a commit that a majority of the shard is known to have synced, or 0
 * @param era the name of the {@linkplain Eras era} that the ledger is in
 * @param gaps the last few, or none from a relay
 * @param carried what the records carry of the first of these commits that no replica may hold
 */
public record ShardCommits(
    List<Link> links,
    long lastCommit,
    long truncatedThrough,
    long layoutEpoch,
    long floor,
    long confirmed,
    long era,
    List<Gap> gaps,
    Map<WriteId, byte[]> carried) {
  /**
   * Versions that the ledger skipped. A commit among them was dropped, though a replica that was
   * absent may have applied it.
   */
  public record Gap(long after, long through) {
    public boolean holds(long version) {
      return version > after && version <= through;
    }

    public void encode(Encoder out) {
      out.number(after).number(through);
    }

    public static Gap decode(Decoder in) {
      return new Gap(in.number(), in.number());
    }
  }

  /** One commit of a shard, and the one before it. */
  public record Link(long version, long previous, WriteId id) {
    /** The version that its write had before any rebuild gave it another. */
    public long firstVersion() {
      return id.begin() + Math.floorMod(version - id.begin(), Eras.STRIDE);
    }

    public boolean isRenumbered() {
      return version > firstVersion();
    }
  }

  /**
   * Whether a staged batch can never commit after {@code lastCommit}. A replica that has applied
   * that far and not needed the batch may drop it.
   */
  public boolean isOrphan(WriteId id) {
    return id.begin() < floor;
  }
}
