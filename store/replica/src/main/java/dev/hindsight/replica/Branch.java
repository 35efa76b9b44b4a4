package dev.hindsight.replica;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one log, replayed to its end, says of one store. For one thread. */
public final class Branch implements KeptLog.Observer {
  private static final int NAMED_GRAPHS = 3;

  private record Written(long version, boolean toSeveral, String description) {}

  private final String store;
  private final KeptLog.Reader reader = new KeptLog.Reader(this);
  private final List<Written> writes = new ArrayList<>();

  /** By shard, and then by the commit before. */
  private final Map<Integer, Map<Long, Link>> links = new HashMap<>();

  private final Map<WriteId, byte[]> carried = new HashMap<>();

  /** By name, each store's last commit before the log's first entry. */
  private final Map<String, Long> imageCommits = new TreeMap<>();

  private boolean whole;

  public Branch(String store) {
    this.store = store;
  }

  /** Takes the log's next record. */
  public void add(byte[] record) {
    reader.add(record);
    if (!whole && LogRecord.of(record) instanceof LogRecord.Seam) {
      whole = true;
      layout().shards().forEach(this::readImage);
    }
  }

  private void readImage(Shard shard) {
    long last =
        shard.isDropped() && !shard.isSalvaged()
            ? catalog().lastCommit(shard.id())
            : lastCommit(shard.id());
    imageCommits.merge(layout().store(shard.store()).name(), last, Math::max);
    for (long after = commits(shard.id(), 0).truncatedThrough();
        isOwn(shard) && after < lastCommit(shard.id()); ) {
      // An answer may end its batches before its links.
      ShardCommits some = commits(shard.id(), after);
      carried.putAll(some.carried());
      some.links().forEach(link -> linksOf(shard.id()).put(link.previous(), link));
      after =
          some.links().reversed().stream()
              .filter(link -> carried.containsKey(link.id()))
              .findFirst()
              .orElse(some.links().getLast())
              .version();
    }
  }

  /** Executes the entries that had not settled. Returns false if the log has no whole image. */
  public boolean finish() {
    if (whole) {
      reader.log().playOut(this);
    }
    return whole;
  }

  @Override
  public void executed(
      Entry entry, Command command, Outcome outcome, Catalog before, Catalog after) {
    if (!(outcome instanceof Outcome.Committed(long version, List<Long> previous))
        || after == before) {
      return;
    }
    String when =
        "version %d, at %s".formatted(version, Instant.ofEpochMilli(entry.content().millis()));
    if (command instanceof Command.Amend(_, LayoutChange.DropStore(String name), _)
        && name.equals(store)) {
      writes.add(new Written(version, false, when + ", which dropped the store"));
    } else if (command instanceof Command.Commit commit) {
      CommitRecord record = commit.record();
      List<String> stores =
          Store.idsIn(after.layout().storesOf(record.shards()))
              .mapToObj(id -> after.layout().store(id).name())
              .toList();
      if (stores.contains(store)) {
        writes.add(
            new Written(
                version,
                stores.size() > 1,
                when + ", to " + String.join(" and ", stores) + graphsOf(record)));
        carried.put(record.id(), record.carried());
        for (int i = 0; i < previous.size(); i++) {
          linksOf(record.shards()[i])
              .put(previous.get(i), new Link(version, previous.get(i), record.id()));
        }
      }
    }
  }

  private static String graphsOf(CommitRecord record) {
    List<String> graphs = record.graphs().stream().map(home -> home.graph().toString()).toList();

    return graphs.isEmpty()
        ? ""
        : graphs.stream()
            .limit(NAMED_GRAPHS)
            .collect(
                Collectors.joining(" ", ": ", graphs.size() > NAMED_GRAPHS ? " and more" : ""));
  }

  private boolean isOwn(Shard shard) {
    return layout().store(shard.store()).name().equals(store);
  }

  public LedgerState state() {
    return reader.log().state();
  }

  public Catalog catalog() {
    return state().catalog();
  }

  public Layout layout() {
    return catalog().layout();
  }

  public Lineage lineage() {
    return reader.log().outline().lineage();
  }

  /** The store's live shards. None if it does not exist. */
  public List<Shard> shards() {
    Store live = layout().store(store);
    return live == null ? List.of() : layout().shardsOf(live.id());
  }

  public ShardCommits commits(int shard, long after) {
    return state().commits(shard, after);
  }

  public long lastCommit(int shard) {
    return commits(shard, Long.MAX_VALUE).lastCommit();
  }

  /** Those of a shard's commits that it knows, each by the one before. */
  public Map<Long, Link> linksOf(int shard) {
    return links.computeIfAbsent(shard, _ -> new HashMap<>());
  }

  public boolean lists(int shard, Link link) {
    return link.equals(linksOf(shard).get(link.previous()));
  }

  /** Whether no forced start lies between the two. */
  public boolean isOfSameHistoryAs(Branch other) {
    return catalog().timeline().name() == other.catalog().timeline().name();
  }

  public @Nullable WritePart batchOf(int shard, WriteId id) {
    byte[] all = carried.get(id);
    return all == null ? null : ShardBatch.partOf(shard, all);
  }

  public boolean includes(long version) {
    return includes(catalog(), version);
  }

  private static boolean includes(Catalog catalog, long version) {
    return version <= catalog.version() && !catalog.timeline().skipped(version);
  }

  /** Whether a history is its present one, or an earlier one that began after a version. */
  boolean hasRunAs(long history, long after) {
    return catalog().timeline().name() == history
        || catalog().timeline().eras().stream()
            .anyMatch(era -> era.number() == history && era.first() > after);
  }

  /** The last version that it shares with another. */
  public long partsFrom(Branch other) {
    return partsFrom(other.catalog());
  }

  private long partsFrom(Catalog other) {
    Map<Long, Long> theirs = endsOfEras(other);
    return endsOfEras(catalog()).entrySet().stream()
        .mapToLong(era -> Math.min(era.getValue(), theirs.getOrDefault(era.getKey(), 0L)))
        .max()
        .orElse(0);
  }

  /** Whether both have given some version to different entries. */
  public boolean reusesVersionsOf(Catalog other) {
    long next = partsFrom(other) + 1;
    return includes(next) && includes(other, next);
  }

  private static Map<Long, Long> endsOfEras(Catalog catalog) {
    Map<Long, Long> ends = new HashMap<>();
    long end = catalog.version();
    for (Timeline.Era era : catalog.timeline().eras().reversed()) {
      ends.put(era.number(), end);
      end = era.after();
    }
    return ends;
  }

  public boolean hasEachWriteAfter(long version) {
    return imageCommits.getOrDefault(store, 0L) <= version;
  }

  /** Describes the store's writes after a version: all, or those that went to other stores too. */
  public List<String> writesAfter(long version, boolean onlyToSeveral) {
    List<String> found = new ArrayList<>();
    List<String> written =
        imageCommits.keySet().stream()
            .filter(name -> imageCommits.getOrDefault(name, 0L) > version)
            .toList();
    if (!hasEachWriteAfter(version) && (written.size() > 1 || !onlyToSeveral)) {
      found.add(
          "%s of versions %d to %d, which the log no longer has one by one; they went to %s"
              .formatted(
                  onlyToSeveral ? "perhaps some" : "some",
                  version + 1,
                  imageCommits.get(store),
                  String.join(", ", written)));
    }
    writes.stream()
        .filter(write -> write.version > version && (write.toSeveral || !onlyToSeveral))
        .forEach(write -> found.add(write.description));
    return found;
  }
}
