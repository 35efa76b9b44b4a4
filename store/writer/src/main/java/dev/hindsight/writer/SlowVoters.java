package dev.hindsight.writer;

import dev.hindsight.catalog.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Remembers when each voter last failed to be in time. For any thread. */
final class SlowVoters {
  private final Map<String, Long> lastLapse = new ConcurrentHashMap<>();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private final AtomicLong lapses = new AtomicLong();

  void note(String node) {
    lastLapse.put(node, lapses.incrementAndGet());
  }

  /** Notes a node for which a load has waited in vain. */
  void fellSilent(String node) {
    silent.add(node);
    note(node);
  }

  void answered(String node) {
    silent.remove(node);
  }

  boolean isSilent(String node) {
    return silent.contains(node);
  }

  /** A shard's voters, those that have gone longest without a lapse first. */
  List<String> order(Shard shard) {
    List<String> voters = new ArrayList<>(shard.voters());
    Collections.rotate(voters, shard.id());
    Map<String, Long> now = new HashMap<>();
    voters.forEach(node -> now.put(node, lastLapse.getOrDefault(node, 0L)));
    voters.sort(Comparator.comparing(now::get));
    return voters;
  }
}
