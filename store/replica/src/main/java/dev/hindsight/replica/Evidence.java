package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Gaps;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which staged writes a {@link LedgerRebuild} takes as committed. A log's word counts. So does a
 * dossier's, unless an earlier rebuild did not hear it, and a shard has gone on without the write.
 */
final class Evidence {
  private final List<Hold> holds;
  private final Map<Integer, Long> reached;
  private final List<Link> commits;
  private final Set<Long> droppedVersions = new HashSet<>();

  /** The replicas have been asked about every write that one of them has staged. */
  Evidence(List<ReplicaReport> replicas, Dossier.Proofs proofs, Gaps gaps, List<Hold> holds) {
    this.holds = holds;
    reached = reached(replicas.stream());
    List<Link> logged = replicas.stream().flatMap(replica -> replica.recent().stream()).toList();
    Set<WriteId> applied = logged.stream().map(Link::id).collect(Collectors.toSet());
    Map<WriteId, List<Link>> proven =
        proofs.links().stream().collect(Collectors.groupingBy(Link::id));
    Set<WriteId> standing = new HashSet<>();
    replicas.forEach(replica -> standing.addAll(replica.staged()));
    for (ReplicaReport replica : replicas.stream().filter(this::isFurthest).toList()) {
      for (WriteId id : replica.staged()) {
        List<Link> links = proven.get(id);
        if (links != null
            && !applied.contains(id)
            && !isHeld(replica.shard(), id)
            && links.stream().allMatch(link -> gaps.holds(replica.shard(), link.version()))
            && !isStillNext(links.getFirst(), proofs)) {
          standing.remove(id);
          links.forEach(link -> droppedVersions.add(link.version()));
        }
      }
    }
    commits =
        Stream.concat(
                proofs.links().stream().filter(link -> standing.contains(link.id())),
                logged.stream())
            .distinct()
            .toList();
  }

  /** By shard, the last commit that any replica has applied. */
  static Map<Integer, Long> reached(Stream<ReplicaReport> replicas) {
    return replicas.collect(
        Collectors.toMap(ReplicaReport::shard, ReplicaReport::applied, Math::max));
  }

  /** Whether its proof carries all of it, and none of its shards has applied anything since. */
  private boolean isStillNext(Link commit, Dossier.Proofs proofs) {
    byte[] carried = proofs.carried().get(commit.id());
    return carried != null
        && ShardBatch.decode(carried).stream().allMatch(part -> isAhead(commit, part.shard()));
  }

  private boolean isAhead(Link commit, int shard) {
    return commit.version() > reached.getOrDefault(shard, 0L);
  }

  private boolean isFurthest(ReplicaReport replica) {
    return replica.applied() == reached.getOrDefault(replica.shard(), 0L);
  }

  private boolean isHeld(int shard, WriteId id) {
    return holds.stream().anyMatch(hold -> hold.shard() == shard && hold.id().equals(id));
  }

  List<Link> commits() {
    return commits;
  }

  /** A replica that lags may still have staged a write that its shard has gone on without. */
  List<Link> dueAt(ReplicaReport replica) {
    return commits.stream()
        .filter(commit -> replica.staged().contains(commit.id()))
        .filter(
            commit ->
                isFurthest(replica)
                    || isAhead(commit, replica.shard())
                    || isHeld(replica.shard(), commit.id()))
        .toList();
  }

  /** Without the keys of the writes that are dropped though they had committed. */
  KeyTable undropped(KeyTable keys) {
    return keys.without((stores, version) -> stores != 0 && droppedVersions.contains(version));
  }
}
