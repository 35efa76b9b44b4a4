package dev.hindsight.query.plan;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two stores of one shard each, where every voter of the host also holds the guest as a mirror. One
 * request to such a node can join them.
 */
public record Mirroring(Shard host, Shard guest) {
  /** The shard that is not this one. */
  public Shard beside(Shard shard) {
    return shard.id() == host.id() ? guest : host;
  }

  /** Makes one part of each run of parts that the nodes of a mirror can do by themselves. */
  static List<Part> merge(Block block, List<Part> parts, Layout layout) {
    List<Part> merged = new ArrayList<>();
    for (int at = 0; at < parts.size(); ) {
      Part first = parts.get(at);
      Site site = Long.bitCount(first.stores()) == 1 ? first.site() : null;
      long stores = first.stores();
      int end = at + 1;
      for (; site != null && first.sendsAll(block) && end < parts.size(); end++) {
        Part next = parts.get(end);
        long own = next.stores();
        site =
            Long.bitCount(own) == 1 && of(layout, stores | own) != null
                ? next.joining(block, site)
                : null;
        if (site == null) {
          break;
        }
        stores |= own;
      }
      merged.add(end == at + 1 ? first : Part.together(parts.subList(at, end)));
      at = end;
    }
    return merged;
  }

  /** Null unless the mask is of two such stores. */
  static @Nullable Mirroring of(Layout layout, long stores) {
    if (Long.bitCount(stores) != 2) {
      return null;
    }
    List<Shard> one = layout.shardsOf(Long.numberOfTrailingZeros(stores));
    List<Shard> other = layout.shardsOf(Long.numberOfTrailingZeros(Long.highestOneBit(stores)));
    if (one.size() != 1 || other.size() != 1) {
      return null;
    }
    return Stream.of(
            new Mirroring(one.getFirst(), other.getFirst()),
            new Mirroring(other.getFirst(), one.getFirst()))
        .filter(Mirroring::holds)
        .findFirst()
        .orElse(null);
  }

  private boolean holds() {
    return guest.followers().stream().anyMatch(follower -> follower.hostStore() == host.store())
        && guest.nodes().containsAll(host.voters());
  }
}
