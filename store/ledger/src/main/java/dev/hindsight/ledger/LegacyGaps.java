package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Base64;
import java.util.List;

/**
 * Versions in which a ledger of format 6 or before went on without any commit of a shard. A replica
 * that was absent then may still hold one. They are settings, which only an upgrade makes.
 */
public final class LegacyGaps {
  static final String PREFIX = "gaps/v2/";

  /**
   * The versions after one, through another.
   *
   * @param closed whether a commit among them has been given up for good. If not, a rebuild by the
   *     earlier release could still bring it back
   */
  public record Gap(long after, long through, boolean closed) {
    public boolean holds(long version) {
      return version > after && version <= through;
    }
  }

  private LegacyGaps() {}

  public static Change.Setting setting(int shard, List<Gap> gaps) {
    Encoder out = new Encoder();
    out.list(gaps, (_, gap) -> out.number(gap.after).number(gap.through).bool(gap.closed));
    return new Change.Setting(PREFIX + shard, Base64.getEncoder().encodeToString(out.toBytes()));
  }

  /** Those of a shard that hold a version. */
  public static List<Gap> around(Catalog catalog, int shard, long version) {
    String stored = catalog.settings().get(PREFIX + shard);
    return stored == null
        ? List.of()
        : new Decoder(Base64.getDecoder().decode(stored))
            .list(in -> new Gap(in.number(), in.number(), in.bool())).stream()
                .filter(gap -> gap.holds(version))
                .toList();
  }
}
