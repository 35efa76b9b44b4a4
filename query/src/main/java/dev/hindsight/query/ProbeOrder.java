package dev.hindsight.query;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For a fragment that needs only one match for each key: which store to ask before the others.
 *
 * <p>History decides only the order. The others are left out for a key once it has a match, and are
 * asked for the rest. That is a second round, so a store goes first only while it has lately
 * matched every key of nine requests in ten.
 */
final class ProbeOrder {
  private static final float NEWEST_WEIGHT = 1 / 32f;
  private static final float LEAST_SHARE = 0.9f;

  /** By store. Event loops race on it, which at worst loses an observation. */
  private final float[] settledShares = new float[Store.MAX_STORES];

  /** One set of keys, on its way to several stores. */
  final class Probe {
    private final List<Router.Target> targets;
    private final int keyCount;
    private final Map<Integer, BitSet> matchedByShard = new HashMap<>();
    private Router.@Nullable Target first;

    private Probe(List<Router.Target> targets, int keyCount) {
      this.targets = targets;
      this.keyCount = keyCount;
      float best = LEAST_SHARE;
      for (Router.Target target : targets) {
        if (target.keys().length == keyCount && settledShares[target.shard().store()] > best) {
          best = settledShares[target.shard().store()];
          first = target;
        }
      }
    }

    /** Those to ask now. */
    List<Router.Target> leading() {
      return first == null ? targets : List.of(first);
    }

    boolean holdsBack() {
      return first != null;
    }

    /** Hears of a shard's rows, by their keys' numbers from 1. */
    void matched(Shard shard, int[] numbers, int from, int to) {
      BitSet matched = matchedByShard.computeIfAbsent(shard.id(), _ -> new BitSet());
      for (int row = from; row < to; row++) {
        matched.set(numbers[row] - 1);
      }
    }

    /** Learns from the answers of the leading ones, and gives those that must still be asked. */
    List<Router.Target> remaining() {
      for (Router.Target target : leading()) {
        if (target.keys().length == keyCount) {
          int store = target.shard().store();
          float settled = unmatched(target, target).length == 0 ? 1 : 0;
          settledShares[store] += NEWEST_WEIGHT * (settled - settledShares[store]);
        }
      }
      Router.Target asked = first;
      return asked == null
          ? List.of()
          : targets.stream()
              .filter(target -> target != asked)
              .map(target -> new Router.Target(target.shard(), unmatched(target, asked)))
              .filter(target -> target.keys().length > 0)
              .toList();
    }

    private int[] unmatched(Router.Target target, Router.Target by) {
      BitSet matched = matchedByShard.get(by.shard().id());
      return Arrays.stream(target.keys())
          .filter(key -> matched == null || !matched.get(key))
          .toArray();
    }
  }

  /** Null unless one of several targets gets every key, so that it could spare the others. */
  @Nullable Probe begin(List<Router.Target> targets) {
    if (targets.size() < 2) {
      return null;
    }
    BitSet keys = new BitSet();
    int most = 0;
    for (Router.Target target : targets) {
      most = Math.max(most, target.keys().length);
      for (int key : target.keys()) {
        keys.set(key);
      }
    }
    return keys.cardinality() == most ? new Probe(targets, most) : null;
  }
}
