package dev.hindsight.ledger;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The stores that count, when an entry settles and at a cold start.
 *
 * @param keepers by store, the voters of its first shard
 */
public record Roster(Map<Integer, List<String>> keepers) {
  public static Roster of(Layout layout, long waived) {
    Map<Integer, List<String>> keepers = new TreeMap<>();
    for (Store store : layout.liveStores()) {
      if ((waived & store.mask()) == 0) {
        keepers.put(store.id(), keepersOf(layout, store.id()));
      }
    }
    return new Roster(keepers);
  }

  /** None for a store that the layout lacks. */
  public static List<String> keepersOf(Layout layout, int store) {
    return store >= layout.stores().size() || layout.shardsOf(store).isEmpty()
        ? List.of()
        : layout.shardsOf(store).getFirst().voters();
  }

  /** The highest index that a majority of some keepers has reached. */
  public static long reachedByMajority(List<String> keepers, ToLongFunction<String> reached) {
    long[] each = new long[keepers.size()];
    Arrays.setAll(each, keeper -> reached.applyAsLong(keepers.get(keeper)));
    Arrays.sort(each);
    return each.length == 0 ? Long.MAX_VALUE : each[(each.length - 1) / 2];
  }

  public static boolean isMajority(List<String> nodes, Predicate<String> test) {
    return reachedByMajority(nodes, node -> test.test(node) ? 1 : 0) > 0;
  }

  /** How many stores must hold an entry for it to settle. */
  public int sufficient() {
    return keepers.size() - keepers.size() / 2;
  }

  /** The highest index that at least half of the stores hold. */
  public long settled(ToLongFunction<String> reached) {
    long[] held = new long[keepers.size()];
    int store = 0;
    for (List<String> own : keepers.values()) {
      held[store++] = reachedByMajority(own, reached);
    }
    Arrays.sort(held);
    return held.length == 0 ? Long.MAX_VALUE : held[held.length - sufficient()];
  }

  /** Whether so many stores include one of any that have sufficed to settle an entry. */
  public boolean isQuorum(long stores) {
    return 2 * stores > keepers.size();
  }

  public Encoder encode(Encoder out) {
    return ById.encode(out, keepers, (_, own) -> out.list(own, Encoder::string));
  }

  public static Roster decode(Decoder in) {
    return new Roster(ById.decode(in, _ -> in.list(Decoder::string)));
  }
}
