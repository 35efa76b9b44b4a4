package dev.hindsight.simulation;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One era's log, replayed from the cluster's very first entry, and all that it has executed. */
final class Branch implements KeptLog.Observer {
  /**
   * An executed write.
   *
   * @param history the one in which it settled
   * @param era the one in which it settled
   * @param stores each with the entry that added it
   */
  record Written(
      WriteId id,
      long version,
      Position position,
      long history,
      long era,
      Map<String, Position> stores,
      List<Shard> shards) {}

  /** By the name of the write. */
  final Map<String, Written> writes = new HashMap<>();

  final List<Written> executions = new ArrayList<>();

  /** The ids whose commit it has refused or aborted. */
  final Set<WriteId> refused = new HashSet<>();

  /** By live store, the entry that added it. */
  final Map<String, Position> births = new HashMap<>();

  private final Map<Integer, List<Link>> links = new HashMap<>();
  private final Map<String, Integer> applications = new HashMap<>();
  private final Chronicle chronicle;
  private final KeptLog log;

  Branch(Chronicle chronicle, Layout first) {
    this.chronicle = chronicle;
    log = new KeptLog(LogOutline.EMPTY, new LedgerState(first));
    first.stores().forEach(store -> births.put(store.name(), Position.NONE));
  }

  void append(Entry entry) {
    if (entry.position().term() == 0) {
      log.begin(KeptLog.commandsOf(entry), entry.content().millis());
    } else {
      log.append(entry, this);
    }
  }

  @Override
  public void executed(
      Entry entry, Command command, Outcome outcome, Catalog before, Catalog after) {
    boolean changed = after.version() > before.version();
    switch (command) {
      case Command.Commit commit when changed -> add(commit, entry, (Outcome.Committed) outcome);
      case Command.Amend(_, LayoutChange.AddStore added, _) when changed ->
          births.put(added.name(), entry.position());
      case Command.Amend(_, LayoutChange.DropStore dropped, _) when changed ->
          births.remove(dropped.name());
      case Command.Commit commit when outcome instanceof Outcome.Refused ->
          refused.add(commit.record().id());
      case Command.Abort(WriteId id) when outcome instanceof Outcome.Refused -> refused.add(id);
      default -> {}
    }
    chronicle.executed(this, entry, command, before, after);
  }

  private void add(Command.Commit commit, Entry entry, Outcome.Committed done) {
    CommitRecord record = commit.record();
    List<Shard> shards = IntStream.of(record.shards()).mapToObj(layout()::shard).toList();
    Map<String, Position> stores = new TreeMap<>();
    for (int part = 0; part < shards.size(); part++) {
      links
          .computeIfAbsent(shards.get(part).id(), _ -> new ArrayList<>())
          .add(new Link(done.version(), done.previous().get(part), record.id()));
      stores.computeIfAbsent(layout().store(shards.get(part).store()).name(), births::get);
    }
    Written written =
        new Written(
            record.id(),
            done.version(),
            entry.position(),
            outline().ancestry().name(),
            outline().last().era(),
            stores,
            shards);
    String name = Request.nameIn(record);
    executions.add(written);
    Written earlier = writes.put(name, written);
    int times = applications.merge(name, 1, Integer::sum);
    boolean resent = !commit.idempotencyKey().isEmpty() && times <= chronicle.timesSent(name);
    if (earlier != null
        && !(resent && !earlier.id.equals(written.id) && wentWithItsStores(earlier))) {
      chronicle.failed(name + " was applied twice");
    }
    chronicle.wrote(name, written);
  }

  /** Whether it has executed a write, and then dropped any of its stores. */
  boolean hasDroppedAStoreOf(Written written) {
    return executions.contains(written)
        && !births.entrySet().containsAll(written.stores.entrySet());
  }

  /** Only then may a client's repeat apply, since no part of the write is there twice. */
  private boolean wentWithItsStores(Written written) {
    return written.stores.entrySet().stream().noneMatch(births.entrySet()::contains);
  }

  /** The commits that a copy of a shard holds as of a version. */
  List<Link> chain(int shard, long version) {
    int parent = layout().shard(shard).parent();
    return Stream.concat(
            parent == Shard.NO_PARENT ? Stream.empty() : chain(parent, version).stream(),
            links.getOrDefault(shard, List.of()).stream().filter(link -> link.version() <= version))
        .toList();
  }

  public long lastCommit(int shard) {
    return log.state().commits(shard, Long.MAX_VALUE).lastCommit();
  }

  boolean hasImage(List<byte[]> image) {
    return Arrays.deepEquals(log.image().toArray(), image.toArray());
  }

  LogOutline outline() {
    return log.outline();
  }

  public Catalog catalog() {
    return log.state().catalog();
  }

  public Layout layout() {
    return catalog().layout();
  }

  KeeperMembership membership() {
    return log.state().membership();
  }
}
