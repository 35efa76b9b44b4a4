package dev.hindsight.ledger.start;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.Witnesses;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.state.KeeperMembership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether enough stores have been heard to go on from the best log.
 *
 * @param unwritable the nodes among them whose disks did not take their promises
 * @param unused replica nodes that the log knows nothing of, so that a later log may have moved
 *     stores to them
 * @param stages what the log leads through, from its last settled entry to its end
 * @param level the cluster's, as far as the nodes that were heard know it
 */
record RecoveryQuorum(
    Candidates heard,
    Set<String> unwritable,
    List<String> unused,
    LogOutline best,
    List<Stage> stages,
    GatewayQuorum gateways,
    StartOrder order,
    int level) {
  /** A forced start skips so many versions, up to a thousand times, past any that it cannot see. */
  static final long SKIP = 1_000_000_000;

  long highestEra() {
    return Stream.concat(
            heard.reports().map(StatusReport::era),
            gateways.reports().values().stream().map(GatewayReport::era))
        .reduce(0L, Math::max);
  }

  /** The nodes that must be asked. */
  Set<String> nodes() {
    Set<String> nodes = new TreeSet<>(unused);
    nodes.addAll(placed());
    return nodes;
  }

  private Set<String> placed() {
    return stages.stream()
        .flatMap(stage -> stage.catalog().layout().shards().stream())
        .filter(shard -> !shard.retired())
        .flatMap(shard -> shard.nodes().stream())
        .collect(Collectors.toSet());
  }

  private Layout layout() {
    return stages.getLast().catalog().layout();
  }

  /**
   * A promise that is only in memory is lost in a restart. So such a keeper is a witness only where
   * a majority have theirs on disk, who will refuse an earlier ledger without it.
   */
  private Map<String, StatusReport> witnessReports() {
    if (unwritable.isEmpty()) {
      return heard.nodes();
    }
    Map<String, StatusReport> reports = new TreeMap<>(heard.nodes());
    stages.stream()
        .flatMap(stage -> stage.roster().keepers().values().stream())
        .filter(
            keepers ->
                !Roster.isMajority(
                    keepers, node -> heard.nodes().containsKey(node) && !unwritable.contains(node)))
        .flatMap(List::stream)
        .filter(unwritable::contains)
        .forEach(reports::remove);
    return reports;
  }

  private ReplicaCommits commits() {
    return new ReplicaCommits(heard.nodes(), best, stages.getLast().catalog());
  }

  private Witnesses witnesses() {
    return witnesses(order.without());
  }

  private Witnesses witnesses(List<String> excused) {
    return new Witnesses(
        witnessReports(), metadata -> metadata.logState() == LogState.CURRENT, excused);
  }

  /** An order that excuses only nodes which are heard anyway forces nothing. */
  boolean isForced() {
    return !order.waived().isEmpty()
        || order.history() != StartOrder.ANY_HISTORY
        || order.without().stream().anyMatch(commits()::isAhead)
        || order.without().stream().anyMatch(gateways::mayHoldUp)
        || !order.without().stream()
            .allMatch(
                node -> witnesses().has(node, metadata -> metadata.logState() != LogState.EMPTY));
  }

  /** Throws what the start must wait for, or why the order cannot be followed. */
  void requireEnough() {
    // Where keepers have moved, finding them is the better advice.
    if (best.last().era() == 0 && (isForced() || !hasMoved())) {
      commits().requireNoneAhead(_ -> false);
    }
    if (isForced()) {
      waived();
    } else if (!(isYoung() && heard.nodes().keySet().containsAll(nodes()))) {
      stages.forEach(this::requireQuorum);
    }
    Set<String> placed = placed();
    List<String> strangers =
        unused.stream()
            .filter(node -> !placed.contains(node))
            .filter(node -> !heard.nodes().containsKey(node) && !order.without().contains(node))
            .filter(node -> !(layout().addresses().containsKey(node) && gateways.allVouch()))
            .toList();
    if (!strangers.isEmpty() && !isSurelyLatest()) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "%s, where %s may have moved: start them, on empty folders if their disks are gone. If they were removed, copy the present cluster.json to the ledger's members and restart those. Only 'cluster ledger-rebuild --without' goes on without them"
              .formatted(
                  String.join(", ", strangers), names(layout().liveStores().stream(), " or ")));
    }
    if (!isForced()) {
      commits().requireNoneAhead(this::isOfALostBranch);
    }
    if (mayMissALaterLog()) {
      requireNoGatewayAhead();
      requireGatewaysToVouch();
    }
    gateways.requireEnoughToSeal();
  }

  /**
   * Whether no log that is still to come could give a node's commits a place in this one. Waiting
   * is then of no use, and the node fences its stores.
   */
  private boolean isOfALostBranch(String node) {
    return level >= RivalBranches.LEVEL
        && (commits().keepsARivalBranch(node)
            || (isSurelyLatest() && !commits().isAheadInAnUnknownShard(node)));
  }

  /** Whether keepers that have not restarted make a quorum, so that no later entry has settled. */
  private boolean isSurelyLatest() {
    Predicate<String> unbroken =
        node -> witnesses().has(node, metadata -> metadata.logState() == LogState.CURRENT);
    return isQuorum((_, keepers) -> Roster.isMajority(keepers, unbroken));
  }

  private boolean isQuorum(BiPredicate<Store, List<String>> counts) {
    return stages.stream()
        .allMatch(
            stage ->
                stage
                    .roster()
                    .isQuorum(
                        stage.roster().keepers().entrySet().stream()
                            .filter(
                                store ->
                                    counts.test(
                                        stage.catalog().layout().store(store.getKey()),
                                        store.getValue()))
                            .count()));
  }

  /**
   * Whether some replica node is silent, or some keeper has lost its log. If not, and the log is
   * outdated even so, an operator has put back the whole cluster.
   */
  boolean mayMissALaterLog() {
    return !isYoung()
        && (!silentNodes().isEmpty()
            || stages.getLast().roster().keepers().values().stream()
                .flatMap(List::stream)
                .anyMatch(this::isEmpty));
  }

  private List<String> silentNodes() {
    Stage last = stages.getLast();
    return Stream.concat(
            nodes().stream(),
            last.membership().known().stream().filter(node -> !last.hasRemoved(node)))
        .distinct()
        .filter(node -> !heard.nodes().containsKey(node))
        .toList();
  }

  private boolean isEmpty(String node) {
    return witnesses().has(node, metadata -> metadata.logState() == LogState.EMPTY);
  }

  /**
   * A forced start knowingly leaves behind other histories, and what only waived stores hold. But
   * if the stores that it hears are a quorum, they have all that has settled, unless a disk is old.
   */
  private boolean expectsAll() {
    return order.history() == StartOrder.ANY_HISTORY
        && isQuorum((store, _) -> !order.waived().contains(store.name()));
  }

  /**
   * Silent nodes may have a later log: a store may have moved to them, or a start have been forced
   * on them, before the others' disks were put back. Then only gateways can tell.
   */
  private void requireGatewaysToVouch() {
    List<String> missing = gateways.notVouching(isForced());
    if (missing.isEmpty() || silentNodes().isEmpty()) {
      return;
    }
    if (isForced()) {
      Witnesses unexcused = witnesses(List.of());
      if (expectsAll() && !isQuorum((_, keepers) -> unexcused.hears(keepers))) {
        throw GatewayQuorum.awaiting(missing, "may know of writes that the running replicas lack");
      }
    } else if (!isSurelyLatest() || (!gateways.ledgerIsIntact() && hasASilentStore())) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "%s, which may have a later log: start them, on empty folders if their disks are gone. Or else for %s"
              .formatted(
                  String.join(", ", silentNodes()),
                  GatewayQuorum.awaiting(missing, "can rule that out").getMessage()));
    }
  }

  private boolean hasASilentStore() {
    return stages.getLast().roster().keepers().values().stream()
        .anyMatch(keepers -> Roster.isMajority(keepers, node -> !heard.nodes().containsKey(node)));
  }

  private void requireNoGatewayAhead() {
    List<String> ahead =
        gateways.ahead().entrySet().stream()
            .filter(
                mark ->
                    !isForced()
                        || (expectsAll() && mark.getValue().history() == best.ancestry().name()))
            .map(Map.Entry::getKey)
            .toList();
    if (!ahead.isEmpty() && ahead.stream().noneMatch(order.without()::contains)) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "a log with the commits that %1$s has seen: start all replica nodes, on their latest disks. If those are gone, add '--without %1$s' to 'cluster ledger-rebuild', which goes on without those commits"
              .formatted(ahead.getFirst()));
    }
  }

  /**
   * A new cluster's keepers are empty. So is one that has lost everything, but for a silent node.
   */
  private boolean isYoung() {
    return stages.getFirst().membership().young() && !hasMoved();
  }

  /** Whether the log is outdated by a change of keepers that only their heirs know of. */
  private boolean hasMoved() {
    return stages.getFirst().roster().keepers().values().stream()
        .flatMap(List::stream)
        .anyMatch(
            keeper -> witnesses().has(keeper, metadata -> metadata.logState() == LogState.RETIRED));
  }

  private void requireQuorum(Stage stage) {
    Roster roster = stage.roster();
    List<Store> unheard =
        roster.keepers().entrySet().stream()
            .filter(store -> !witnesses().hears(store.getValue()))
            .map(store -> stage.catalog().layout().store(store.getKey()))
            .toList();
    if (!roster.isQuorum(roster.keepers().size() - (long) unheard.size())) {
      throw awaiting(
          isYoung()
              ? unheard.stream()
                  .filter(store -> !heard.nodes().keySet().containsAll(nodesOf(store)))
                  .toList()
              : unheard);
    }
  }

  private List<String> nodesOf(Store store) {
    return layout().shardsOf(store.id()).stream().flatMap(shard -> shard.nodes().stream()).toList();
  }

  private HindsightException awaiting(List<Store> stores) {
    List<String> silent =
        (isYoung()
                ? nodes().stream()
                : stores.stream()
                    .flatMap(store -> keeperSets(store).stream())
                    .flatMap(List::stream))
            .distinct()
            .filter(node -> !heard.nodes().containsKey(node))
            .limit(12)
            .toList();
    return new HindsightException(
        ErrorCode.STORE_UNREACHABLE,
        "%s to be heard: %s, or run 'cluster ledger-waive' for a store that is gone, or 'cluster ledger-rebuild --without' for nodes"
            .formatted(
                names((stores.isEmpty() ? layout().liveStores() : stores).stream(), " and "),
                remedy(silent, stores) + whyNotExcused(silent, stores)));
  }

  private String whyNotExcused(List<String> silent, List<Store> stores) {
    String empty =
        stores.stream()
            .flatMap(store -> keeperSets(store).stream())
            .flatMap(List::stream)
            .distinct()
            .filter(this::isEmpty)
            .collect(Collectors.joining(", "));
    return empty.isEmpty() || silent.stream().noneMatch(order.without()::contains)
        ? ""
        : ", since %s lost the ledger's log and those that are left may lack acknowledged writes"
            .formatted(empty);
  }

  private String remedy(List<String> silent, List<Store> stores) {
    if (!silent.isEmpty()) {
      return "start %s (on an empty folder if its disk is gone, which forces nothing)"
          .formatted(String.join(", ", silent));
    }
    if (!unwritable.isEmpty()) {
      return "make room on, or mend, the disks of " + String.join(", ", unwritable);
    }
    String emptied =
        stores.stream()
            .flatMap(store -> keeperSets(store).stream())
            .flatMap(List::stream)
            .distinct()
            .filter(this::isEmpty)
            .filter(
                node ->
                    requireNonNull(heard.nodes().get(node)).applied().values().stream()
                        .anyMatch(commit -> commit > 0))
            .map(node -> " --without " + node)
            .collect(Collectors.joining());
    if (!emptied.isEmpty() && !hasMoved()) {
      return "its replicas have their data but have lost the ledger's log, so go on with 'cluster ledger-rebuild%s'"
          .formatted(emptied);
    }
    return hasMoved()
        ? "add the nodes that it has moved to to the ledger's cluster.json"
        : "bring back the disks that most of its replicas have lost";
  }

  private static String names(Stream<Store> stores, String between) {
    return stores.map(store -> "store " + store.name()).collect(Collectors.joining(between));
  }

  private List<List<String>> keeperSets(Store store) {
    return stages.stream()
        .map(stage -> Roster.keepersOf(stage.catalog().layout(), store.id()))
        .filter(keepers -> !keepers.isEmpty())
        .distinct()
        .toList();
  }

  /** Every store must be heard or waived, and only one that is silent or fenced may be waived. */
  private Map<Integer, List<List<String>>> waived() {
    for (String name : order.waived()) {
      if (layout().store(name) == null) {
        throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
      }
    }
    List<Store> fenced = fencedInPlace();
    if (waivesAll() && fenced.isEmpty()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "not every store can be waived: at least one must be heard, and keep the ledger's log");
    }
    Map<Integer, List<List<String>>> waived = new TreeMap<>();
    List<Store> awaited = new ArrayList<>();
    for (Store store : counted()) {
      boolean isHeard = isHeard(store);
      boolean isWaived = order.waived().contains(store.name());
      if (isHeard && isWaived != wouldBeFenced(store)) {
        throw new HindsightException(
            ErrorCode.BAD_REQUEST,
            (isWaived
                    ? "store %s answers, and only a silent store can be waived"
                    : "store %s holds writes that this history lacks; waive it too, and salvage it afterwards")
                .formatted(store.name()));
      }
      if (isWaived && !fenced.contains(store)) {
        waived.put(store.id(), keeperSets(store));
      } else if (!isHeard) {
        awaited.add(store);
      }
    }
    if (!awaited.isEmpty()) {
      throw awaiting(awaited);
    }
    return waived;
  }

  private List<Store> counted() {
    return stages.getLast().roster().keepers().keySet().stream().map(layout()::store).toList();
  }

  private boolean waivesAll() {
    return counted().stream().allMatch(store -> order.waived().contains(store.name()));
  }

  private boolean isHeard(Store store) {
    return keeperSets(store).stream()
        .allMatch(
            keepers -> witnesses().hears(keepers) || (isYoung() && witnesses().hearsNew(keepers)));
  }

  /**
   * If the order waives every store, none would keep the log. Then those that are waived only for
   * another history's writes go on keeping it, and the era's first entry fences them.
   */
  private List<Store> fencedInPlace() {
    return waivesAll()
        ? counted().stream().filter(store -> isHeard(store) && wouldBeFenced(store)).toList()
        : List.of();
  }

  private boolean wouldBeFenced(Store store) {
    KeeperMembership membership = stages.getLast().membership();
    LogOutline next = best.renamed(new Ancestry(Long.MAX_VALUE, 0, List.of()));
    return !membership.fenced().containsKey(store.id())
        && heard.nodes().entrySet().stream()
            .map(
                node ->
                    keeperSets(store).stream().anyMatch(keepers -> keepers.contains(node.getKey()))
                        ? node.getValue().asKeeperOf(store)
                        : node.getValue())
            .flatMap(report -> report.lostIn(next, store.name(), wasLeftOut(report)))
            .anyMatch(lost -> !membership.isSalvaged(store.id(), lost));
  }

  /** Whether an earlier forced start has gone on without a node. */
  private boolean wasLeftOut(StatusReport report) {
    return best.ancestry().replaced().contains(report.metadata().ancestry().name());
  }

  /** The first entry of the new era. */
  List<Command> begin(long era, int firstLevel, RandomGenerator random) {
    if (!isForced()) {
      return List.of(new Command.Begin(era, firstLevel, null));
    }
    long furthest =
        Stream.concat(
                Stream.concat(
                    heard.histories().stream().map(Ancestry::firstVersion),
                    gateways.ahead().values().stream().map(HighWaterMark::version)),
                heard.reports().flatMap(report -> report.applied().values().stream()))
            .reduce(stages.getLast().catalog().version(), Math::max);
    List<Long> replaced =
        heard.histories().stream()
            .flatMap(
                history -> Stream.concat(Stream.of(history.name()), history.replaced().stream()))
            .distinct()
            .sorted()
            .toList();
    Map<Integer, List<List<String>>> waived = waived();
    Roster roster =
        Roster.of(
            layout(),
            stages.getLast().catalog().outages().waived() | Store.maskOf(waived.keySet()));
    // A random skip keeps apart the versions of two branches that never heard of each other.
    Ancestry ancestry = new Ancestry(era, furthest + random.nextLong(SKIP, 1_000 * SKIP), replaced);
    Command.Fork fork = new Command.Fork(ancestry, roster, waived, order.settings());
    List<Store> fenced = fencedInPlace();
    return Stream.<Command>concat(
            Stream.of(new Command.Begin(era, firstLevel, fork)),
            roster.keepers().keySet().stream()
                .filter(
                    store ->
                        commits().hasReplicaAhead(store) || fenced.contains(layout().store(store)))
                .map(store -> new Command.Fence(store, Position.NONE, false)))
        .toList();
  }
}
