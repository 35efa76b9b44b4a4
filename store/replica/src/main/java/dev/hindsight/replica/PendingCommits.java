package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Clock;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.PullResponse;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a replica has heard of and not yet applied: batches, by write id, and the links that order
 * them. Either may come first, from anyone, any number of times. For one thread at a time.
 */
final class PendingCommits {
  private static final long FULL_BYTES = 16 << 20;
  private static final int MAX_LINKS = 16_384;
  private static final int MAX_WANTED = 1_024;

  private final ShardDisk disk;
  private final Clock timers;
  private final Map<WriteId, WritePart> batches = new HashMap<>();

  /** When each batch without files came, oldest first. A load is slow to prepare, and light. */
  private final Map<WriteId, Long> arrivals = new LinkedHashMap<>();

  private final TreeMap<Long, Link> linksByPrevious = new TreeMap<>();
  private long bytes;
  private long applied;
  private long newest;
  private long allowed;

  PendingCommits(ShardDisk disk, Clock timers) {
    this.timers = timers;
    this.disk = disk;
    applied = disk.applied();
    newest = applied;
    disk.takeStaged().forEach(this::hold);
  }

  long applied() {
    return applied;
  }

  /** Whether a commit is known to exist that has not been applied. */
  boolean isBehind() {
    return newest > applied;
  }

  /** Lets the commits up to a version be applied. */
  void allow(long version) {
    allowed = Math.max(allowed, version);
  }

  long allowed() {
    return allowed;
  }

  boolean holds(WriteId id) {
    return batches.containsKey(id);
  }

  boolean holdsBatches() {
    return !batches.isEmpty();
  }

  boolean isFull() {
    return bytes >= FULL_BYTES;
  }

  void heardOf(long commit) {
    newest = Math.max(newest, commit);
  }

  void hold(WriteId id, WritePart batch) {
    if (batches.putIfAbsent(id, batch) == null) {
      bytes += batch.weight();
      if (!batch.hasFiles()) {
        arrivals.put(id, timers.nowMillis());
      }
    }
  }

  /** The oldest of the small writes that were already here at a time. */
  List<WriteId> heldSince(long millis, int most) {
    return arrivals.entrySet().stream()
        .takeWhile(arrival -> arrival.getValue() <= millis)
        .limit(most)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Notes a commit, and its batch if that came along. */
  void learn(Link link, @Nullable WritePart batch) {
    if (link.version() <= applied) {
      drop(link.id());
      return;
    }
    heardOf(link.version());
    linksByPrevious.put(link.previous(), link);
    if (linksByPrevious.size() > MAX_LINKS) {
      linksByPrevious.pollLastEntry();
    }
    if (batch != null) {
      hold(link.id(), batch);
    }
  }

  /** Whether it knows the next commit, and not yet that its store holds that. */
  boolean awaitsHolding() {
    Link link = linksByPrevious.get(applied);
    return link != null && link.version() > allowed;
  }

  boolean knowsNextLink() {
    return linksByPrevious.containsKey(applied);
  }

  /**
   * The commit that directly follows the last one applied, if it is allowed and all of it is here.
   */
  @Nullable Commit next() {
    Link link = linksByPrevious.get(applied);
    WritePart batch = link == null || link.version() > allowed ? null : batches.get(link.id());
    return link == null || batch == null ? null : new Commit(link, batch);
  }

  /** The first committed writes whose batches are not here. */
  List<WriteId> wanted() {
    return linksByPrevious.values().stream()
        .map(Link::id)
        .filter(id -> !batches.containsKey(id))
        .limit(MAX_WANTED)
        .toList();
  }

  /** As many of some batches as are here and fit in an answer to a peer. */
  List<LogEntry.Staged> find(List<WriteId> ids) {
    List<LogEntry.Staged> found = new ArrayList<>();
    long weight = 0;
    for (WriteId id : ids) {
      WritePart batch = batches.get(id);
      if (batch != null && weight < PullResponse.FULL_BYTES) {
        found.add(new LogEntry.Staged(id, batch));
        weight += batch.weight();
      }
    }
    return found;
  }

  void applied(Link link) {
    applied = link.version();
    linksByPrevious.remove(link.previous());
    forget(link.id());
  }

  /** Moves to the version of a copy that has replaced the stored data. */
  void jump(long version) {
    applied = version;
    heardOf(version);
    Map<Long, Link> passed = linksByPrevious.headMap(version);
    passed.values().forEach(link -> drop(link.id()));
    passed.clear();
  }

  /** The batches that can never commit. None, while one may be among the unapplied commits. */
  List<WriteId> orphans(ShardCommits state) {
    return applied < state.lastCommit()
        ? List.of()
        : batches.keySet().stream().filter(state::isOrphan).toList();
  }

  void drop(WriteId id) {
    if (forget(id)) {
      disk.drop(id);
    }
  }

  private boolean forget(WriteId id) {
    arrivals.remove(id);
    WritePart batch = batches.remove(id);
    bytes -= batch == null ? 0 : batch.weight();
    return batch != null;
  }
}
