package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rules for changing a store's keepers. A node has the log before it is made one, and a store
 * has one change under way at a time. So whichever layout a cold start goes by, the majority that
 * it hears meets the one that held each entry.
 */
final class Handovers implements KeeperRules {
  private static final int CANDIDATE_TICKS = 30;

  private final StateTables tables;

  Handovers(StateTables tables) {
    this.tables = tables;
  }

  /** It makes candidates of the new keepers. */
  @Override
  public Outcome.@Nullable Refused objectTo(Layout next) {
    Layout now = tables.catalog.layout();
    if (Roster.of(next, tables.catalog.outages().waived()).keepers().isEmpty()
        && !next.liveStores().isEmpty()) {
      return Outcome.Refused.invalid(
          "every other store is waived, so none would keep the ledger's log");
    }
    Set<String> awaited = new TreeSet<>();
    for (int store : changed(now, next)) {
      List<String> heirs = Roster.keepersOf(next, store);
      // A store whose keepers are gone for good can still be dropped, and added again.
      if (tables.membership.handovers().containsKey(store)
          && !heirs.isEmpty()
          && !Roster.keepersOf(now, store).isEmpty()) {
        return new Outcome.Refused(
            Outcome.Reason.KEEPERS_CHANGING,
            "the last change of the replicas of store %s is not complete: it needs a majority of the old ones, and of the new"
                .formatted(next.store(store).name()));
      }
      heirs.stream()
          .filter(node -> !Roster.keepersOf(now, store).contains(node))
          .forEach(awaited::add);
    }
    tables.keep(
        draft ->
            awaited.forEach(
                node ->
                    draft.candidates.compute(
                        node,
                        (_, old) ->
                            new KeeperMembership.Candidate(
                                old != null && old.caughtUp(), CANDIDATE_TICKS))));
    awaited.removeIf(node -> requireNonNull(tables.membership.candidates().get(node)).caughtUp());
    return awaited.isEmpty()
        ? null
        : new Outcome.Refused(
            Outcome.Reason.KEEPERS_CHANGING,
            "the ledger's log has yet to reach " + String.join(", ", awaited));
  }

  @Override
  public void begin(Layout before) {
    Layout now = tables.catalog.layout();
    tables.keep(
        draft -> {
          now.shards().forEach(shard -> draft.known.addAll(shard.nodes()));
          for (int store : changed(before, now)) {
            Set<String> former = new LinkedHashSet<>(Roster.keepersOf(before, store));
            if (now.shardsOf(store).isEmpty()) {
              // It may be dropped amid a change, and those who were leaving keep on till the end.
              Optional.ofNullable(draft.handovers.get(store))
                  .ifPresent(open -> former.addAll(open.former()));
              drop(store, before, draft);
            }
            draft.handovers.put(
                store, new KeeperMembership.Handover(List.copyOf(former), tables.index));
            Roster.keepersOf(now, store).forEach(draft.candidates::remove);
          }
        });
  }

  private void drop(int store, Layout before, KeeperMembership.Draft draft) {
    before.shards().stream()
        .filter(shard -> shard.store() == store && !shard.isDropped())
        .forEach(shard -> draft.unheld.put(shard.id(), tables.index));
    draft.waived.remove(store);
    draft.fenced.remove(store);
    age(draft);
  }

  private static List<Integer> changed(Layout before, Layout after) {
    return after.stores().stream()
        .map(Store::id)
        .filter(store -> !Roster.keepersOf(before, store).equals(Roster.keepersOf(after, store)))
        .toList();
  }

  void caughtUp(String node) {
    tables.keep(
        draft ->
            draft.candidates.computeIfPresent(
                node, (_, old) -> new KeeperMembership.Candidate(true, old.ticksLeft())));
  }

  void complete(int store, long index) {
    KeeperMembership.Handover open = tables.membership.handovers().get(store);
    if (open != null && open.index() == index) {
      tables.keep(
          draft -> {
            draft.handovers.remove(store);
            draft.unheld.values().removeIf(drop -> drop == index);
            age(draft);
          });
    }
  }

  private void age(KeeperMembership.Draft draft) {
    draft.young &=
        tables.catalog.layout().liveStores().stream()
            .map(Store::id)
            .anyMatch(draft.handovers::containsKey);
  }

  void tick() {
    if (!tables.membership.candidates().isEmpty()) {
      tables.keep(
          draft -> {
            draft.candidates.values().removeIf(old -> old.ticksLeft() == 0);
            draft.candidates.replaceAll(
                (_, old) -> new KeeperMembership.Candidate(old.caughtUp(), old.ticksLeft() - 1));
          });
    }
  }
}
