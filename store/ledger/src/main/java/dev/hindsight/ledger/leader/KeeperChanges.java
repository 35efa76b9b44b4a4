package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.keeper.Witnesses;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.state.KeeperMembership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has the log record what the leader learns of keepers: catching up, handovers, returns, fences.
 */
final class KeeperChanges {
  private static final long SURVEY_MILLIS = 5_000;
  private static final long SURVEY_REST_MICROS = 500_000;

  private final Set<Command> proposed = new HashSet<>();

  /** By candidate, the last entry when it was first seen. */
  private final Map<String, Long> enlisted = new HashMap<>();

  /** By waived store. */
  private final Map<Integer, Long> nextSurveyMicros = new HashMap<>();

  private final MemberContext context;
  private final LogStateMachine machine;
  private final Proposer proposer;
  private final LogReplicator replicator;
  private CompletableFuture<?> unfencing = CompletableFuture.completedFuture(null);

  KeeperChanges(
      MemberContext context, LogStateMachine machine, Proposer proposer, LogReplicator replicator) {
    this.context = context;
    this.machine = machine;
    this.proposer = proposer;
    this.replicator = replicator;
  }

  void advance(LogView view) {
    KeeperMembership membership = view.membership();
    enlisted.keySet().retainAll(membership.candidates().keySet());
    membership
        .candidates()
        .forEach(
            (node, candidate) -> {
              if (!candidate.caughtUp()
                  && replicator.reached(node)
                      >= enlisted.computeIfAbsent(node, _ -> view.lastIndex())) {
                propose(new Command.CaughtUp(node));
              }
            });
    membership
        .handovers()
        .forEach(
            (store, open) -> {
              List<String> heirs = Roster.keepersOf(view.layout(), store);
              if (Stream.of(open.former(), heirs)
                  .allMatch(
                      some ->
                          Roster.reachedByMajority(some, replicator::reached) >= open.index())) {
                propose(new Command.HandedOver(store, open.index()));
              }
            });
    membership.waived().forEach((store, sets) -> survey(view.layout().store(store), sets));
    Map<String, List<Fence>> fences = replicator.fences();
    if (!fences.isEmpty() || !membership.fenced().isEmpty()) {
      view.layout().liveStores().forEach(store -> weighFences(store, fences, view));
    }
  }

  private void weighFences(Store store, Map<String, List<Fence>> fences, LogView view) {
    Map<String, Position> lost = new TreeMap<>();
    fences.forEach(
        (node, own) ->
            own.stream()
                .filter(
                    fence ->
                        fence.store().equals(store.name()) && !LogReplicator.isLifted(fence, view))
                .forEach(fence -> lost.put(node, fence.lost())));
    if (!lost.isEmpty()) {
      fence(store, lost, view);
    } else if (view.membership().fenced().get(store.id()) == KeeperMembership.Fencing.BY_MINORITY
        && !view.membership().waived().containsKey(store.id())
        && Roster.keepersOf(view.layout(), store.id()).stream()
            .allMatch(keeper -> replicator.reached(keeper) > 0)
        && unfencing.isDone()) {
      unfencing =
          proposer.propose(
              new Command.Salvage(
                  new WriteId(view.catalog().version(), context.random().nextLong(), 0),
                  store.id(),
                  List.of(),
                  false));
    }
  }

  private void fence(Store store, Map<String, Position> lost, LogView view) {
    List<String> keepers = Roster.keepersOf(view.layout(), store.id());
    boolean minority =
        keepers.containsAll(lost.keySet())
            && Roster.isMajority(keepers, keeper -> !lost.containsKey(keeper));
    KeeperMembership.Fencing now = view.membership().fenced().get(store.id());
    if (now != KeeperMembership.Fencing.BY_MAJORITY
        && !(minority && now == KeeperMembership.Fencing.BY_MINORITY)) {
      propose(new Command.Fence(store.id(), lost.values().iterator().next(), minority));
    }
  }

  /** Seals and hears a waived store, as the forced start would have done. */
  private void survey(Store store, List<List<String>> sets) {
    if (context.home().nowMicros() < nextSurveyMicros.getOrDefault(store.id(), Long.MIN_VALUE)) {
      return;
    }
    nextSurveyMicros.put(store.id(), Long.MAX_VALUE);
    LogOutline own = machine.view().outline();
    context
        .atHome(
            LogOwner.askAll(
                context.network(),
                sets.stream().flatMap(List::stream).distinct().map(LogOwner::keeper),
                new StatusRequest(own.last().era(), own.ancestry()).encode(),
                SURVEY_MILLIS,
                StatusReport::decode))
        .thenAccept(
            reports -> {
              nextSurveyMicros.put(store.id(), context.home().nowMicros() + SURVEY_REST_MICROS);
              reports.replaceAll(
                  (_, report) ->
                      report.isForeignTo(own.firstEra()) ? StatusReport.empty(0) : report);
              if (reports.entrySet().stream()
                  .noneMatch(
                      each ->
                          replicator.isOvertakenBy(each.getKey(), each.getValue().metadata()))) {
                hear(store, sets, reports, machine.view());
              }
            });
  }

  private void hear(
      Store store, List<List<String>> sets, Map<String, StatusReport> reports, LogView view) {
    // One that has come over for another store's sake may have been refilled on the way.
    long waivedIn = requireNonNull(view.membership().waivedIn().get(store.id()));
    Predicate<KeeperMetadata> isFromBefore =
        metadata ->
            metadata.ancestry().name() < waivedIn && descendsFrom(metadata.ancestry(), view);
    Predicate<KeeperMetadata> unbroken =
        isFromBefore.and(metadata -> metadata.logState() == LogState.CURRENT);
    Witnesses witnesses = new Witnesses(reports, unbroken, List.of());
    if (!sets.equals(view.membership().waived().get(store.id()))
        || !sets.stream()
            .allMatch(
                keepers -> witnesses.hears(keepers) || reports.keySet().containsAll(keepers))) {
      return;
    }
    Map<String, Position> lost = new TreeMap<>();
    // Where all answer and are not heard, most have lost their logs, and nobody can tell what with.
    sets.stream()
        .filter(keepers -> !witnesses.hears(keepers))
        .filter(keepers -> !(isNew(store, view) && witnesses.hearsNew(keepers)))
        .flatMap(List::stream)
        .forEach(keeper -> lost.put(keeper, Position.NONE));
    Predicate<String> hasNoMore =
        keeper ->
            witnesses.has(
                    keeper,
                    metadata ->
                        metadata.logState().compareTo(LogState.RESTARTED) <= 0
                            && isFromBefore.test(metadata))
                && requireNonNull(reports.get(keeper))
                    .asKeeperOf(store, view.catalog())
                    .lostIn(view.outline(), store.name(), false)
                    .findAny()
                    .isEmpty();
    boolean heard =
        view.catalog().level() >= Release.SECOND_LEVEL
            && sets.stream().allMatch(keepers -> Roster.isMajority(keepers, hasNoMore));
    reports.forEach(
        (node, report) ->
            report
                .asKeeperOf(store, view.catalog())
                .lostIn(view.outline(), store.name(), heard)
                .filter(entry -> !view.membership().isSalvaged(store.id(), entry))
                .forEach(entry -> lost.put(node, entry)));
    if (!lost.isEmpty()) {
      fence(store, lost, view);
    }
    propose(new Command.Rejoin(store.id()));
  }

  /** A sibling's name may be lower too, and it may have waived the same store. */
  private static boolean descendsFrom(Ancestry history, LogView view) {
    return history.name() == Ancestry.FIRST.name()
        || view.outline().lineage().ends().anyMatch(end -> end.era() == history.name());
  }

  /**
   * Whether its first keepers have yet to get the log. After an upgrade it may have data even so.
   */
  private static boolean isNew(Store store, LogView view) {
    KeeperMembership.Handover open = view.membership().handovers().get(store.id());
    return open != null && open.index() == 1;
  }

  private void propose(Command command) {
    if (proposed.add(command)) {
      proposer.propose(command).whenComplete((_, _) -> proposed.remove(command));
    }
  }
}
