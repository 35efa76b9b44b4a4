package dev.hindsight.ledger.leader;

import dev.hindsight.catalog.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Picks the keepers that a busy ledger's entries wait for: a majority of each shard of the stores
 * whose writes an entry marks as settled, and of as many other stores as make half. Any half will
 * settle a write, so its own stores can take it along with its mark. The rest can take several
 * entries with one sync. This only says who is asked first: {@link LogReplicator} counts what they
 * answer.
 */
final class QuorumSelector {
  private static final long CHOICE_MICROS = 1_000_000;
  private static final long LEAST_PATIENCE_MICROS = 10_000;
  private static final int USUAL_ANSWERS_OF_PATIENCE = 3;

  /** Nodes whose answers differ by less count as equally quick, so that the choice is steady. */
  private static final long GRAIN_MICROS = 4_000;

  /**
   * One store's voters among the keepers.
   *
   * @param first the quickest of them that suffice
   */
  private record Group(int store, List<KeeperProgress> first, List<KeeperProgress> all) {}

  private final Map<String, KeeperProgress> cursors;
  private List<Group> groups = List.of();
  private long patienceMicros;
  private long chosenUntilMicros = Long.MIN_VALUE;

  QuorumSelector(Map<String, KeeperProgress> cursors) {
    this.cursors = cursors;
  }

  /** The keepers or the layout have changed. */
  void forget() {
    chosenUntilMicros = Long.MIN_VALUE;
  }

  /** Raises what is {@linkplain KeeperProgress#wanted wanted} of keepers. */
  void weigh(LogView view, long nowMicros) {
    if (nowMicros >= chosenUntilMicros) {
      chosenUntilMicros = nowMicros + CHOICE_MICROS;
      choose(view);
    }
    long due = view.lastDue();
    List<Long> namings = view.outline().namings();
    int missing = view.roster().sufficient();
    List<Group> named = new ArrayList<>();
    List<Group> unnamed = new ArrayList<>();
    for (Group group : groups) {
      long marked = view.markings().get(group.store);
      if (!isPrompt(group, nowMicros)) {
        want(group.all, Math.max(due, marked));
      } else {
        want(group.first, marked);
        group.first.forEach(progress -> progress.marked = Math.max(progress.marked, marked));
        if (marked >= due) {
          missing--;
        } else {
          (namings.get(group.store) >= due ? named : unnamed).add(group);
        }
      }
    }
    named.addAll(unnamed);
    for (int i = 0; i < Math.min(missing, named.size()); i++) {
      want(named.get(i).first, due);
    }
  }

  private boolean isPrompt(Group group, long nowMicros) {
    for (KeeperProgress progress : group.first) {
      if (!progress.sound || (progress.busy && nowMicros - progress.sentMicros > patienceMicros)) {
        return false;
      }
    }
    return true;
  }

  private static void want(List<KeeperProgress> some, long index) {
    for (KeeperProgress progress : some) {
      progress.wanted = Math.max(progress.wanted, index);
    }
  }

  private void choose(LogView view) {
    Set<KeeperProgress> chosen = new HashSet<>();
    Comparator<KeeperProgress> preferred =
        Comparator.<KeeperProgress, Boolean>comparing(progress -> !progress.sound)
            .thenComparingLong(progress -> progress.usualMicros / GRAIN_MICROS)
            .thenComparing(progress -> !chosen.contains(progress));
    groups = new ArrayList<>();
    for (int store : view.roster().keepers().keySet()) {
      Set<KeeperProgress> first = new LinkedHashSet<>();
      Set<KeeperProgress> all = new LinkedHashSet<>();
      for (Shard shard : view.layout().shardsOf(store)) {
        List<KeeperProgress> voters =
            shard.voters().stream()
                .map(cursors::get)
                .filter(Objects::nonNull)
                .filter(progress -> progress.duty != null)
                .sorted(preferred)
                .toList();
        List<KeeperProgress> enough = voters.subList(0, Math.min(shard.majority(), voters.size()));
        all.addAll(voters);
        first.addAll(enough);
        chosen.addAll(enough);
      }
      groups.add(new Group(store, List.copyOf(first), List.copyOf(all)));
    }
    long[] usual = chosen.stream().mapToLong(progress -> progress.usualMicros).sorted().toArray();
    patienceMicros =
        Math.max(
            LEAST_PATIENCE_MICROS,
            usual.length == 0 ? 0 : USUAL_ANSWERS_OF_PATIENCE * usual[usual.length / 2]);
  }
}
