package dev.hindsight.copy.parts;

import dev.hindsight.catalog.KeyRange;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Cuts a store into as few parts as fit its nodes.
 *
 * @param storeBytes what the tables of all of it take
 * @param limitBytes what one node has for tables
 */
record PartCuts(Layout layout, int store, long storeBytes, long limitBytes) {
  /** A new part leaves room for its build, for growth, and for a small part of another store. */
  private static final double FILL = 0.7;

  /** A part that has grown past this is cut anew. */
  private static final double MOST_FILL = 0.85;

  /** Parts are joined only if the store could then grow by so many times. */
  private static final double ROOM_TO_JOIN = 1.5;

  long bytes(StorePart part) {
    return (long) (storeBytes * part.keys().share());
  }

  /** Some parts, as long as they will do, or else new ones. None if a single shard is too large. */
  List<StorePart> keepingIfGood(List<StorePart> present) {
    List<StorePart> roomy = cut(FILL / ROOM_TO_JOIN);
    boolean good =
        present.stream().mapToDouble(part -> part.keys().share()).sum() == 1
            && present.stream().allMatch(part -> bytes(part) <= MOST_FILL * limitBytes)
            && (roomy.isEmpty() || present.size() <= roomy.size());
    return good ? present : cut(FILL);
  }

  private List<StorePart> cut(double fill) {
    List<Shard> shards = layout.shardsOf(store);
    int least =
        Math.clamp((long) Math.ceil(storeBytes / (fill * limitBytes)), 1, shards.size() + 1);
    for (int count = least; count <= shards.size(); count++) {
      List<StorePart> parts = evenly(shards, count);
      if (parts.stream().allMatch(part -> bytes(part) <= fill * limitBytes)) {
        return parts;
      }
    }
    return List.of();
  }

  /** Each shard goes to the part whose equal share of the keys has its middle. */
  private List<StorePart> evenly(List<Shard> shards, int count) {
    Map<Long, List<Shard>> runs =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    shard ->
                        count == shards.size()
                            ? shard.fromKey()
                            : (shard.fromKey() + shard.toKey()) / 2 * count / Shard.KEY_COUNT,
                    TreeMap::new,
                    Collectors.toList()));
    return runs.values().stream()
        .map(run -> new StorePart(store, KeyRange.spanning(run.getFirst(), run.getLast())))
        .toList();
  }
}
