package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.FirstEra;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.Keep;
import dev.hindsight.ledger.keeper.Kept;
import dev.hindsight.ledger.keeper.Notes;
import dev.hindsight.ledger.keeper.Standing;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.Setup;
import dev.hindsight.ledger.state.Keeping;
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
final class Shipping {
  private static final long HEARTBEAT_MICROS = 500_000;
  private static final long HEARTBEAT_MICROS_PER_NODE = 5_000;
  private static final long RETRY_MICROS = 100_000;
  private static final long ANSWER_MILLIS = 10_000;
  private static final int ANSWERS_AVERAGED = 8;

  private final Map<String, Cursor> cursors = new LinkedHashMap<>();
  private final Demand demand = new Demand(cursors);
  private final long[] held = new long[Store.MAX_STORES];
  private final Setup setup;
  private final Machine machine;
  private final Tick tick;
  private final Presence presence;
  private final Proposer proposer;
  private final Runnable onNews;
  private final Consumer<String> onOvertaken;
  private final long era;
  private @Nullable View assigned;
  private int keepers;
  private long settled;
  private long firstEra = FirstEra.UNKNOWN;

  /** Whether a node's word has changed since what stores hold was worked out, and for which log. */
  private boolean recount;

  private @Nullable View counted;

  Shipping(
      Setup setup,
      Machine machine,
      Tick tick,
      Presence presence,
      Proposer proposer,
      Runnable onNews,
      Consumer<String> onOvertaken) {
    this.setup = setup;
    this.machine = machine;
    this.tick = tick;
    this.presence = presence;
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
   * The same for one node. It is 0 unless that has caught up, in this era, and knows its stores.
   */
  long reached(String node) {
    Cursor cursor = cursors.get(node);
    return cursor == null ? 0 : cursor.reached;
  }

  @Nullable Cursor cursor(String node) {
    return cursors.get(node);
  }

  boolean keeps(String node) {
    Cursor cursor = cursors.get(node);
    return cursor != null && cursor.duty != null;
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
    for (Cursor cursor : cursors.values()) {
      if (cursor.kept != null && !cursor.kept.notes().fences().isEmpty()) {
        fences.put(cursor.node, cursor.kept.notes().fences());
      }
    }
    return fences;
  }

  static boolean isLifted(Fence fence, View view) {
    Store store = view.layout().store(fence.store());
    return (fence.lost().index() <= view.outline().settled()
            && view.outline().lineage().contains(fence.lost()))
        || (store != null && view.keeping().isSalvaged(store.id(), fence.lost()));
  }

  void advance(View view, long nowMicros) {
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
    boolean thrifty = tick.isLoaded(nowMicros) && view.keeping().handovers().isEmpty();
    if (thrifty) {
      demand.weigh(view, nowMicros);
    }
    for (Cursor cursor : cursors.values()) {
      if (!cursor.busy
          && nowMicros >= cursor.restsUntilMicros
          && (nowMicros >= cursor.heartbeatMicros
              || (!(thrifty && mayWait(cursor, nowMicros)) && hasNews(cursor, view)))) {
        send(cursor, view, nowMicros);
      }
    }
  }

  /** Whether nobody waits for it, and it had everything a moment ago. */
  private static boolean mayWait(Cursor cursor, long nowMicros) {
    return cursor.duty != null
        && cursor.reached >= Math.max(1, Math.max(cursor.wanted, cursor.sentDue))
        && nowMicros - cursor.sentMicros < Tick.SLACK_MICROS;
  }

  private void tally(View view) {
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
                Keeping.Handover open = view.keeping().handovers().get(store);
                held[store] =
                    open != null && index < open.index()
                        ? held[store]
                        : Math.max(held[store], machine.markAt(index));
              });
    }
  }

  /** The keepers of a waived store are sent nothing, unless they have another. */
  private void assign(View view) {
    if (assigned != null
        && assigned.keeping() == view.keeping()
        && assigned.layout() == view.layout()
        && assigned.hasBegun()) {
      return;
    }
    assigned = view;
    long waived = view.layout().allStores() & ~Store.maskOf(view.roster().keepers().keySet());
    Map<String, List<Store>> audience = view.keeping().audience(view.layout(), view.roster());
    Set<String> nodes = new TreeSet<>(setup.replicaNodes());
    view.layout().shards().forEach(shard -> nodes.addAll(shard.nodes()));
    view.keeping().known().stream()
        .filter(view.layout().addresses()::containsKey)
        .forEach(nodes::add);
    cursors.values().stream().filter(Shipping::hasLog).forEach(cursor -> nodes.add(cursor.node));
    Store.idsIn(waived).forEach(store -> nodes.removeAll(Roster.keepersOf(view.layout(), store)));
    view.keeping().waived().values().forEach(sets -> sets.forEach(nodes::removeAll));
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
      Cursor cursor = cursors.computeIfAbsent(node, Cursor::new);
      cursor.duty = audience.get(node);
      cursor.voted =
          voted.getOrDefault(node, List.of()).stream().mapToInt(Integer::intValue).toArray();
      count(cursor);
    }
    demand.forget();
    keepers = audience.size();
  }

  private static boolean hasLog(Cursor cursor) {
    return cursor.kept != null && !cursor.kept.last().equals(Position.NONE);
  }

  private void count(Cursor cursor) {
    Kept kept = cursor.kept;
    cursor.reached =
        kept != null
                && kept.last().era() == era
                && kept.notes().promise() == era
                && kept.notes().standing() == Standing.CURRENT
                && cursor.duty != null
                && kept.notes().keepsJust(cursor.duty)
            ? kept.last().index()
            : 0;
    cursor.sound = cursor.reached > 0;
    for (int shard : cursor.voted) {
      cursor.sound &= kept != null && Arrays.binarySearch(kept.serving(), shard) >= 0;
    }
    recount = true;
  }

  private boolean hasNews(Cursor cursor, View view) {
    return cursor.duty == null
        ? hasLog(cursor)
        : cursor.reached
            < (view.keeping().candidates().containsKey(cursor.node)
                ? view.lastIndex()
                : view.lastDueTo(cursor.duty));
  }

  private Keep.Step stepFor(Cursor cursor, View view) {
    Kept kept = cursor.kept;
    if (kept == null || (cursor.duty == null && !hasLog(cursor))) {
      return Keep.Append.NOTHING;
    }
    Position last = kept.last();
    if (!hasLog(cursor) || kept.notes().ancestry().name() != view.outline().ancestry().name()) {
      return refill(view);
    }
    if (cursor.duty == null) {
      // A refill sets aside what this log lacks, and fences its store. Retiring would delete it.
      return last.era() == era || view.outline().lineage().contains(last)
          ? new Keep.Retire()
          : refill(view);
    }
    if (last.era() == era && last.index() >= view.lastIndex()) {
      return Keep.Append.NOTHING;
    }
    List<Entry> entries = machine.entries(last.index(), view.lastIndex());
    return entries.isEmpty() || !view.outline().lineage().contains(last)
        ? refill(view)
        : new Keep.Append(last, entries);
  }

  private static Keep.Refill refill(View view) {
    return new Keep.Refill(
        view.layout().liveStores().stream()
            .filter(_ -> view.catalog().level() >= Release.SECOND_LEVEL)
            .filter(store -> view.roster().keepers().containsKey(store.id()))
            .filter(store -> !view.keeping().fenced().containsKey(store.id()))
            .map(Store::name)
            .toList());
  }

  private void send(Cursor cursor, View view, long sentMicros) {
    Kept before = cursor.kept;
    List<Fence> lifted =
        before == null || before.notes().fences().isEmpty()
            ? List.of()
            : before.notes().fences().stream().filter(fence -> isLifted(fence, view)).toList();
    Keep keep =
        new Keep(
            setup.self(),
            era,
            view.outline().ancestry(),
            view.lastIndex(),
            requireNonNullElse(cursor.duty, List.of()),
            lifted,
            cursor.freshLife,
            cursor.freshIndex,
            stepFor(cursor, view),
            firstEra);
    cursor.busy = true;
    cursor.sentMicros = sentMicros;
    cursor.sentDue = view.lastDueTo(keep.keeps());
    setup
        .atHome(
            LogOwner.keeper(cursor.node)
                .call(setup.network(), keep.encode(), ANSWER_MILLIS, Kept::decode))
        .whenComplete(
            (kept, failure) -> {
              long nowMicros = setup.home().nowMicros();
              cursor.busy = false;
              cursor.usualMicros +=
                  (nowMicros - sentMicros - cursor.usualMicros) / ANSWERS_AVERAGED;
              cursor.kept = kept;
              cursor.heartbeatMicros =
                  nowMicros
                      + Math.max(HEARTBEAT_MICROS, HEARTBEAT_MICROS_PER_NODE * cursors.size());
              count(cursor);
              if (failure == null) {
                heard(cursor, kept);
              } else {
                presence.failed(cursor.node);
              }
              boolean stuck =
                  failure != null
                      || (before != null
                          && before.last().equals(kept.last())
                          && before.notes().equals(kept.notes())
                          && keep.fresh() == cursor.freshIndex
                          && hasNews(cursor, view));
              cursor.restsUntilMicros = stuck ? nowMicros + RETRY_MICROS : nowMicros;
              onNews.run();
            });
  }

  private void heard(Cursor cursor, Kept kept) {
    presence.heard(cursor.node, kept.serving());
    if (isOvertakenBy(cursor.node, kept.notes())) {
      return;
    }
    // One that has retired since it last caught up needs a later entry than it had then.
    if (cursor.duty == null) {
      cursor.freshLife = 0;
    } else if (kept.notes().standing() != Standing.CURRENT && cursor.freshLife != kept.life()) {
      cursor.freshLife = kept.life();
      cursor.freshIndex = 0;
      proposer
          .barrier()
          .thenAccept(
              index -> {
                if (cursor.freshLife == kept.life()) {
                  cursor.freshIndex = index;
                  cursor.restsUntilMicros = Long.MIN_VALUE;
                }
              });
    }
  }

  /** Whether a node knows of a later cold start or of another history. That ends this era. */
  boolean isOvertakenBy(String node, Notes notes) {
    boolean later = notes.promise() > era;
    if (!later && machine.view().outline().ancestry().covers(notes.ancestry())) {
      return false;
    }
    onOvertaken.accept(
        node + (later ? " was sealed by a later cold start" : " has another history"));
    return true;
  }
}
