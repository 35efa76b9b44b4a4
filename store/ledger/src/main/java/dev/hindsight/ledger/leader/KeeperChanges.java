package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.Notes;
import dev.hindsight.ledger.keeper.Report;
import dev.hindsight.ledger.keeper.Standing;
import dev.hindsight.ledger.keeper.Survey;
import dev.hindsight.ledger.keeper.Witnesses;
import dev.hindsight.ledger.log.Outline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.Setup;
import dev.hindsight.ledger.state.Keeping;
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

  private final Setup setup;
  private final Machine machine;
  private final Proposer proposer;
  private final Shipping shipping;
  private CompletableFuture<?> unfencing = CompletableFuture.completedFuture(null);

  KeeperChanges(Setup setup, Machine machine, Proposer proposer, Shipping shipping) {
    this.setup = setup;
    this.machine = machine;
    this.proposer = proposer;
    this.shipping = shipping;
  }

  void advance(View view) {
    Keeping keeping = view.keeping();
    enlisted.keySet().retainAll(keeping.candidates().keySet());
    keeping
        .candidates()
        .forEach(
            (node, candidate) -> {
              if (!candidate.caughtUp()
                  && shipping.reached(node)
                      >= enlisted.computeIfAbsent(node, _ -> view.lastIndex())) {
                propose(new Command.CaughtUp(node));
              }
            });
    keeping
        .handovers()
        .forEach(
            (store, open) -> {
              List<String> heirs = Roster.keepersOf(view.layout(), store);
              if (Stream.of(open.former(), heirs)
                  .allMatch(
                      some -> Roster.reachedByMajority(some, shipping::reached) >= open.index())) {
                propose(new Command.HandedOver(store, open.index()));
              }
            });
    keeping.waived().forEach((store, sets) -> survey(view.layout().store(store), sets));
    Map<String, List<Fence>> fences = shipping.fences();
    if (!fences.isEmpty() || !keeping.fenced().isEmpty()) {
      view.layout().liveStores().forEach(store -> weighFences(store, fences, view));
    }
  }

  private void weighFences(Store store, Map<String, List<Fence>> fences, View view) {
    Map<String, Position> lost = new TreeMap<>();
    fences.forEach(
        (node, own) ->
            own.stream()
                .filter(
                    fence -> fence.store().equals(store.name()) && !Shipping.isLifted(fence, view))
                .forEach(fence -> lost.put(node, fence.lost())));
    if (!lost.isEmpty()) {
      fence(store, lost, view);
    } else if (view.keeping().fenced().get(store.id()) == Keeping.Fencing.BY_MINORITY
        && !view.keeping().waived().containsKey(store.id())
        && Roster.keepersOf(view.layout(), store.id()).stream()
            .allMatch(keeper -> shipping.reached(keeper) > 0)
        && unfencing.isDone()) {
      unfencing =
          proposer.propose(
              new Command.Salvage(
                  new WriteId(view.catalog().version(), setup.random().nextLong(), 0),
                  store.id(),
                  List.of(),
                  false));
    }
  }

  private void fence(Store store, Map<String, Position> lost, View view) {
    List<String> keepers = Roster.keepersOf(view.layout(), store.id());
    boolean minority =
        keepers.containsAll(lost.keySet())
            && Roster.isMajority(keepers, keeper -> !lost.containsKey(keeper));
    Keeping.Fencing now = view.keeping().fenced().get(store.id());
    if (now != Keeping.Fencing.BY_MAJORITY && !(minority && now == Keeping.Fencing.BY_MINORITY)) {
      propose(new Command.Fence(store.id(), lost.values().iterator().next(), minority));
    }
  }

  /** Seals and hears a waived store, as the forced start would have done. */
  private void survey(Store store, List<List<String>> sets) {
    if (setup.home().nowMicros() < nextSurveyMicros.getOrDefault(store.id(), Long.MIN_VALUE)) {
      return;
    }
    nextSurveyMicros.put(store.id(), Long.MAX_VALUE);
    Outline own = machine.view().outline();
    setup
        .atHome(
            LogOwner.askAll(
                setup.network(),
                sets.stream().flatMap(List::stream).distinct().map(LogOwner::keeper),
                new Survey(own.last().era(), own.ancestry()).encode(),
                SURVEY_MILLIS,
                Report::decode))
        .thenAccept(
            reports -> {
              nextSurveyMicros.put(store.id(), setup.home().nowMicros() + SURVEY_REST_MICROS);
              reports.replaceAll(
                  (_, report) -> report.isForeignTo(own.firstEra()) ? Report.empty(0) : report);
              if (reports.entrySet().stream()
                  .noneMatch(
                      each -> shipping.isOvertakenBy(each.getKey(), each.getValue().notes()))) {
                hear(store, sets, reports, machine.view());
              }
            });
  }

  private void hear(Store store, List<List<String>> sets, Map<String, Report> reports, View view) {
    // One that has come over for another store's sake may have been refilled on the way.
    long waivedIn = requireNonNull(view.keeping().waivedIn().get(store.id()));
    Predicate<Notes> isFromBefore =
        notes -> notes.ancestry().name() < waivedIn && descendsFrom(notes.ancestry(), view);
    Predicate<Notes> unbroken = isFromBefore.and(notes -> notes.standing() == Standing.CURRENT);
    Witnesses witnesses = new Witnesses(reports, unbroken, List.of());
    if (!sets.equals(view.keeping().waived().get(store.id()))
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
                    notes ->
                        notes.standing().compareTo(Standing.RESTARTED) <= 0
                            && isFromBefore.test(notes))
                && requireNonNull(reports.get(keeper))
                    .asKeeperOf(store)
                    .lostIn(view.outline(), store.name(), false)
                    .findAny()
                    .isEmpty();
    boolean heard =
        view.catalog().level() >= Release.SECOND_LEVEL
            && sets.stream().allMatch(keepers -> Roster.isMajority(keepers, hasNoMore));
    reports.forEach(
        (node, report) ->
            report
                .asKeeperOf(store)
                .lostIn(view.outline(), store.name(), heard)
                .filter(entry -> !view.keeping().isSalvaged(store.id(), entry))
                .forEach(entry -> lost.put(node, entry)));
    if (!lost.isEmpty()) {
      fence(store, lost, view);
    }
    propose(new Command.Rejoin(store.id()));
  }

  /** A sibling's name may be lower too, and it may have waived the same store. */
  private static boolean descendsFrom(Ancestry history, View view) {
    return history.name() == Ancestry.FIRST.name()
        || view.outline().lineage().ends().anyMatch(end -> end.era() == history.name());
  }

  /**
   * Whether its first keepers have yet to get the log. After an upgrade it may have data even so.
   */
  private static boolean isNew(Store store, View view) {
    Keeping.Handover open = view.keeping().handovers().get(store.id());
    return open != null && open.index() == 1;
  }

  private void propose(Command command) {
    if (proposed.add(command)) {
      proposer.propose(command).whenComplete((_, _) -> proposed.remove(command));
    }
  }
}
