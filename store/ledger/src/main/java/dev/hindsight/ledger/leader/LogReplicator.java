package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.AppendRequest;
import dev.hindsight.ledger.keeper.AppendResponse;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.state.KeeperMembership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends keepers the committed entries, one message at a time to each, and works out what stores
 * hold. Every other replica node is called now and then too, since it may have a log that the
 * layout does not know of.
 */
final class LogReplicator {
  private static final long HEARTBEAT_MICROS = 500_000;
  private static final long HEARTBEAT_MICROS_PER_NODE = 5_000;
  private static final long RETRY_MICROS = 100_000;
  private static final long ANSWER_MILLIS = 10_000;
  private static final int ANSWERS_AVERAGED = 8;

  private final Map<String, KeeperProgress> cursors = new LinkedHashMap<>();
  private final QuorumSelector quorumSelector = new QuorumSelector(cursors);
  private final long[] held = new long[Store.MAX_STORES];

  /** By store, the entry whose mark was last looked up. */
  private final long[] heldThrough = new long[Store.MAX_STORES];

  private final MemberContext context;
  private final LogStateMachine machine;
  private final GroupCommitWindow window;
  private final FailureDetector failureDetector;
  private final Proposer proposer;
  private final Runnable onNews;
  private final Consumer<String> onOvertaken;
  private final long era;
  private @Nullable LogView assigned;
  private int keepers;
  private long settled;
  private long firstEra = FirstEra.UNKNOWN;

  /** Whether a node's word has changed since what stores hold was worked out, and for which log. */
  private boolean recount;

  private @Nullable LogView counted;

  LogReplicator(
      MemberContext context,
      LogStateMachine machine,
      GroupCommitWindow window,
      FailureDetector failureDetector,
      Proposer proposer,
      Runnable onNews,
      Consumer<String> onOvertaken) {
    this.context = context;
    this.machine = machine;
    this.window = window;
    this.failureDetector = failureDetector;
    this.proposer = proposer;
    this.onNews = onNews;
    this.onOvertaken = onOvertaken;
    era = machine.view().outline().last().era();
  }

  long settled() {
    return settled;
  }

  /**
   * The index through which a store holds the log, and the mark that it has settled. So any keeper
   * of that majority can later tell a write that may have been acknowledged from one in flight.
   */
  long held(int store) {
    return held[store];
  }

  /**
   * The index through which one node holds the log. It is 0 unless that has caught up, in this era,
   * and knows its stores.
   */
  long reached(String node) {
    KeeperProgress progress = cursors.get(node);
    return progress == null ? 0 : progress.reached;
  }

  @Nullable KeeperProgress cursor(String node) {
    return cursors.get(node);
  }

  boolean keeps(String node) {
    KeeperProgress progress = cursors.get(node);
    return progress != null && progress.duty != null;
  }

  int keeperCount() {
    return keepers;
  }

  Stream<String> keepers() {
    return cursors.keySet().stream().filter(this::keeps);
  }

  /** By node, the fences of those that have some. */
  Map<String, List<Fence>> fences() {
    Map<String, List<Fence>> fences = new TreeMap<>();
    for (KeeperProgress progress : cursors.values()) {
      if (progress.response != null && !progress.response.metadata().fences().isEmpty()) {
        fences.put(progress.node, progress.response.metadata().fences());
      }
    }
    return fences;
  }

  static boolean isLifted(Fence fence, LogView view) {
    Store store = view.layout().store(fence.store());
    return (fence.lost().index() <= view.outline().settled()
            && view.outline().lineage().contains(fence.lost()))
        || (store != null && view.membership().isSalvaged(store.id(), fence.lost()));
  }

  void advance(LogView view, long nowMicros) {
    assign(view);
    if (firstEra == FirstEra.UNKNOWN
        && view != counted
        && view.catalog().level() >= FirstEra.LEVEL) {
      firstEra = view.outline().firstEra();
    }
    if (recount || view != counted) {
      recount = false;
      counted = view;
      tally(view);
    }
    boolean thrifty = window.isLoaded(nowMicros) && view.membership().handovers().isEmpty();
    if (thrifty) {
      quorumSelector.weigh(view, nowMicros);
      // Keepers may share a disk, where the first to be called are the first to have synced.
      for (KeeperProgress progress : cursors.values()) {
        if (progress.reached < progress.marked) {
          sendIfDue(progress, view, true, nowMicros);
        }
      }
    }
    for (KeeperProgress progress : cursors.values()) {
      sendIfDue(progress, view, thrifty, nowMicros);
    }
  }

  private void sendIfDue(KeeperProgress progress, LogView view, boolean thrifty, long nowMicros) {
    if (!progress.busy
        && nowMicros >= progress.restsUntilMicros
        && (nowMicros >= progress.heartbeatMicros
            || (!(thrifty && mayWait(progress, nowMicros)) && hasNews(progress, view)))) {
      send(progress, view, nowMicros);
    }
  }

  /** Whether nobody waits for it, and it had everything a moment ago. */
  private static boolean mayWait(KeeperProgress progress, long nowMicros) {
    return progress.duty != null
        && progress.reached >= Math.max(1, Math.max(progress.wanted, progress.sentDue))
        && nowMicros - progress.sentMicros < GroupCommitWindow.SLACK_MICROS;
  }

  private void tally(LogView view) {
    settled =
        Math.max(
            Math.max(settled, view.outline().settled()),
            Math.min(
                view.roster().settled(this::reached),
                Math.min(view.rosterEnd(), view.lastIndex())));
    if (view.hasBegun()) {
      view.roster()
          .keepers()
          .forEach(
              (store, own) -> {
                long index =
                    Math.min(Roster.reachedByMajority(own, this::reached), view.rosterEnd());
                KeeperMembership.Handover open = view.membership().handovers().get(store);
                if (index != heldThrough[store] && (open == null || index >= open.index())) {
                  held[store] = Math.max(held[store], machine.markAt(index));
                  // A keeper may be ahead of this view.
                  heldThrough[store] = Math.min(index, view.lastIndex());
                }
              });
    }
  }

  /** The keepers of a waived store are sent nothing, unless they have another. */
  private void assign(LogView view) {
    if (assigned != null
        && assigned.membership() == view.membership()
        && assigned.layout() == view.layout()
        && assigned.hasBegun()) {
      return;
    }
    assigned = view;
    long waived = view.layout().allStores() & ~Store.maskOf(view.roster().keepers().keySet());
    Map<String, List<Store>> audience = view.membership().audience(view.layout(), view.roster());
    Set<String> nodes = new TreeSet<>(context.replicaNodes());
    view.layout().shards().forEach(shard -> nodes.addAll(shard.nodes()));
    view.membership().known().stream()
        .filter(view.layout().addresses()::containsKey)
        .forEach(nodes::add);
    cursors.values().stream()
        .filter(LogReplicator::hasLog)
        .forEach(progress -> nodes.add(progress.node));
    Store.idsIn(waived).forEach(store -> nodes.removeAll(Roster.keepersOf(view.layout(), store)));
    view.membership().waived().values().forEach(sets -> sets.forEach(nodes::removeAll));
    if (!view.hasBegun()) {
      nodes.clear();
    }
    nodes.addAll(audience.keySet());
    cursors.keySet().retainAll(nodes);
    Map<String, List<Integer>> voted = new HashMap<>();
    for (Shard shard : view.layout().shards()) {
      if (!shard.retired()) {
        shard
            .voters()
            .forEach(node -> voted.computeIfAbsent(node, _ -> new ArrayList<>()).add(shard.id()));
      }
    }
    for (String node : nodes) {
      KeeperProgress progress = cursors.computeIfAbsent(node, KeeperProgress::new);
      progress.duty = audience.get(node);
      progress.voted =
          voted.getOrDefault(node, List.of()).stream().mapToInt(Integer::intValue).toArray();
      count(progress);
    }
    quorumSelector.forget();
    keepers = audience.size();
  }

  private static boolean hasLog(KeeperProgress progress) {
    return progress.response != null && !progress.response.last().equals(Position.NONE);
  }

  private void count(KeeperProgress progress) {
    AppendResponse response = progress.response;
    progress.reached =
        response != null
                && response.last().era() == era
                && response.metadata().promise() == era
                && response.metadata().logState() == LogState.CURRENT
                && progress.duty != null
                && response.metadata().keepsJust(progress.duty)
            ? response.last().index()
            : 0;
    progress.sound = progress.reached > 0;
    for (int shard : progress.voted) {
      progress.sound &= response != null && Arrays.binarySearch(response.serving(), shard) >= 0;
    }
    recount = true;
  }

  private boolean hasNews(KeeperProgress progress, LogView view) {
    return progress.duty == null
        ? hasLog(progress)
        : progress.reached
            < (view.membership().candidates().containsKey(progress.node)
                ? view.lastIndex()
                : view.lastDueTo(progress.duty));
  }

  private AppendRequest.Step stepFor(KeeperProgress progress, LogView view) {
    AppendResponse response = progress.response;
    if (response == null || (progress.duty == null && !hasLog(progress))) {
      return AppendRequest.Append.NOTHING;
    }
    Position last = response.last();
    if (!hasLog(progress)
        || response.metadata().ancestry().name() != view.outline().ancestry().name()) {
      return refill(view);
    }
    if (progress.duty == null) {
      // A refill sets aside what this log lacks, and fences its store. Retiring would delete it.
      return last.era() == era || view.outline().lineage().contains(last)
          ? new AppendRequest.Retire()
          : refill(view);
    }
    if (last.era() == era && last.index() >= view.lastIndex()) {
      return AppendRequest.Append.NOTHING;
    }
    List<Entry> entries = machine.entries(last.index(), view.lastIndex());
    return entries.isEmpty() || !view.outline().lineage().contains(last)
        ? refill(view)
        : new AppendRequest.Append(last, entries);
  }

  private static AppendRequest.Refill refill(LogView view) {
    return new AppendRequest.Refill(
        view.layout().liveStores().stream()
            .filter(_ -> view.catalog().level() >= Release.SECOND_LEVEL)
            .filter(store -> view.roster().keepers().containsKey(store.id()))
            .filter(store -> !view.membership().fenced().containsKey(store.id()))
            .map(Store::name)
            .toList());
  }

  private void send(KeeperProgress progress, LogView view, long sentMicros) {
    AppendResponse before = progress.response;
    List<Fence> lifted =
        before == null || before.metadata().fences().isEmpty()
            ? List.of()
            : before.metadata().fences().stream().filter(fence -> isLifted(fence, view)).toList();
    AppendRequest append =
        new AppendRequest(
            context.self(),
            era,
            view.outline().ancestry(),
            view.lastIndex(),
            requireNonNullElse(progress.duty, List.of()),
            lifted,
            progress.freshLife,
            progress.freshIndex,
            stepFor(progress, view),
            firstEra);
    progress.busy = true;
    progress.sentMicros = sentMicros;
    progress.sentDue = view.lastDueTo(append.keeps());
    context
        .atHome(
            LogOwner.keeper(progress.node)
                .call(context.network(), append.encode(), ANSWER_MILLIS, AppendResponse::decode))
        .whenComplete(
            (response, failure) -> {
              long nowMicros = context.home().nowMicros();
              progress.busy = false;
              progress.usualMicros +=
                  (nowMicros - sentMicros - progress.usualMicros) / ANSWERS_AVERAGED;
              progress.response = response;
              progress.heartbeatMicros =
                  nowMicros
                      + Math.max(HEARTBEAT_MICROS, HEARTBEAT_MICROS_PER_NODE * cursors.size());
              count(progress);
              if (failure == null) {
                heard(progress, response);
              } else {
                failureDetector.failed(progress.node);
              }
              boolean stuck =
                  failure != null
                      || (before != null
                          && before.last().equals(response.last())
                          && before.metadata().equals(response.metadata())
                          && append.fresh() == progress.freshIndex
                          && hasNews(progress, view));
              progress.restsUntilMicros = stuck ? nowMicros + RETRY_MICROS : nowMicros;
              onNews.run();
            });
  }

  private void heard(KeeperProgress progress, AppendResponse response) {
    failureDetector.heard(progress.node, response.serving());
    if (isOvertakenBy(progress.node, response.metadata())) {
      return;
    }
    // One that has retired since it last caught up needs a later entry than it had then.
    if (progress.duty == null) {
      progress.freshLife = 0;
    } else if (response.metadata().logState() != LogState.CURRENT
        && progress.freshLife != response.life()) {
      progress.freshLife = response.life();
      progress.freshIndex = 0;
      proposer
          .barrier()
          .thenAccept(
              index -> {
                if (progress.freshLife == response.life()) {
                  progress.freshIndex = index;
                  progress.restsUntilMicros = Long.MIN_VALUE;
                }
              });
    }
  }

  /** Whether a node knows of a later cold start or of another history. That ends this era. */
  boolean isOvertakenBy(String node, KeeperMetadata metadata) {
    boolean later = metadata.promise() > era;
    if (!later && machine.view().outline().ancestry().covers(metadata.ancestry())) {
      return false;
    }
    onOvertaken.accept(
        node + (later ? " was sealed by a later cold start" : " has another history"));
    return true;
  }
}
