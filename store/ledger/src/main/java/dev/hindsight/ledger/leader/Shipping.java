package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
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
  private static final long SPARE_MICROS = 200_000;
  private static final long SLOW_MICROS = 25_000;
  private static final long RETRY_MICROS = 100_000;
  private static final long ANSWER_MILLIS = 10_000;

  private static final class Cursor {
    final String node;

    /** The stores for which it keeps the log, or null if it should have none. */
    @Nullable List<Store> duty;

    /** Null until it has answered, and after a failure. */
    @Nullable Kept kept;

    /** How far its word counts. */
    long reached;

    long freshLife;
    long freshIndex;
    long restsUntilMicros = Long.MIN_VALUE;
    long heartbeatMicros = Long.MIN_VALUE;
    boolean busy;
    long sentMicros;

    /** The shards that it votes for, if each has a majority of other keepers that are not spare. */
    List<Shard> spareFor = List.of();

    Cursor(String node) {
      this.node = node;
    }
  }

  private final Map<String, Cursor> cursors = new LinkedHashMap<>();
  private final long[] held = new long[Store.MAX_STORES];
  private final Setup setup;
  private final Machine machine;
  private final Presence presence;
  private final Proposer proposer;
  private final Runnable onNews;
  private final Consumer<String> onOvertaken;
  private final long era;
  private @Nullable View assigned;
  private int keepers;
  private long settled;

  Shipping(
      Setup setup,
      Machine machine,
      Presence presence,
      Proposer proposer,
      Runnable onNews,
      Consumer<String> onOvertaken) {
    this.setup = setup;
    this.machine = machine;
    this.presence = presence;
    this.proposer = proposer;
    this.onNews = onNews;
    this.onOvertaken = onOvertaken;
    era = machine.view().outline().last().era();
  }

  long settled() {
    return settled;
  }

  /** The index through which a store holds the log. */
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

  void advance(View view) {
    assign(view);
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
                        : Math.max(held[store], index);
              });
    }
    long nowMicros = setup.home().nowMicros();
    for (Cursor cursor : cursors.values()) {
      if (!cursor.busy
          && nowMicros >= cursor.restsUntilMicros
          && (nowMicros >= cursor.heartbeatMicros || hasNews(cursor, view))
          && !mayWait(cursor, nowMicros)) {
        send(cursor, view);
      }
    }
  }

  /** A spare keeper gets several entries at a time, while the others are prompt. */
  private boolean mayWait(Cursor cursor, long nowMicros) {
    return !cursor.spareFor.isEmpty()
        && cursor.reached > 0
        && nowMicros - cursor.sentMicros < SPARE_MICROS
        && cursor.spareFor.stream()
            .allMatch(shard -> Roster.isMajority(shard.voters(), voter -> isPrompt(voter, nowMicros) && presence.serves(voter, shard.id())));
  }

  private boolean isPrompt(String node, long nowMicros) {
    Cursor cursor = cursors.get(node);
    return cursor != null && cursor.spareFor.isEmpty() && cursor.reached > 0
        && (!cursor.busy || nowMicros - cursor.sentMicros < SLOW_MICROS);
  }

  private void chooseSpares(View view) {
    Set<String> prompt = new TreeSet<>(keepers().toList());
    for (Cursor cursor : cursors.values()) {
      cursor.spareFor = List.of();
      if (view.keeping().handovers().isEmpty() && prompt.remove(cursor.node)) {
        List<Shard> own = view.layout().shards().stream().filter(shard -> !shard.retired() && shard.voters().contains(cursor.node)).toList();
        if (!own.isEmpty() && own.stream().allMatch(shard -> Roster.isMajority(shard.voters(), prompt::contains))) {
          cursor.spareFor = own;
        } else {
          prompt.add(cursor.node);
        }
      }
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
    for (String node : nodes) {
      Cursor cursor = cursors.computeIfAbsent(node, Cursor::new);
      cursor.duty = audience.get(node);
      count(cursor);
    }
    keepers = audience.size();
    chooseSpares(view);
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
                && kept.notes().keeps().equals(cursor.duty)
            ? kept.last().index()
            : 0;
  }

  private boolean hasNews(Cursor cursor, View view) {
    return cursor.duty == null
        ? hasLog(cursor)
        : cursor.reached
            < (view.keeping().candidates().containsKey(cursor.node)
                ? view.lastIndex()
                : view.lastDue());
  }

  private Keep.Step stepFor(Cursor cursor, View view) {
    Kept kept = cursor.kept;
    if (kept == null || (cursor.duty == null && !hasLog(cursor))) {
      return Keep.Append.NOTHING;
    }
    Position last = kept.last();
    if (!hasLog(cursor) || kept.notes().ancestry().name() != view.outline().ancestry().name()) {
      return new Keep.Refill();
    }
    if (cursor.duty == null) {
      return new Keep.Retire();
    }
    if (last.era() == era && last.index() >= view.lastIndex()) {
      return Keep.Append.NOTHING;
    }
    List<Entry> entries = machine.entries(last.index(), view.lastIndex());
    return entries.isEmpty() || !view.outline().lineage().contains(last)
        ? new Keep.Refill()
        : new Keep.Append(last, entries);
  }

  private void send(Cursor cursor, View view) {
    Kept before = cursor.kept;
    List<Fence> lifted =
        before == null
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
            stepFor(cursor, view));
    cursor.busy = true;
    cursor.sentMicros = setup.home().nowMicros();
    setup
        .atHome(
            LogOwner.keeper(cursor.node)
                .call(setup.network(), keep.encode(), ANSWER_MILLIS, Kept::decode))
        .whenComplete(
            (kept, failure) -> {
              long nowMicros = setup.home().nowMicros();
              cursor.busy = false;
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
