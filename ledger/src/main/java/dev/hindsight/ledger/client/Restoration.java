package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Works out the command that rebuilds a ledger from what its replicas hold.
 *
 * @param layout the newest that any replica knows
 * @param commits those that any log or dossier proves, of the writes that some replica has staged
 * @param holds those of the last dossier
 * @param unsureAfter if some nodes or stores were not asked, the last version of the members; and
 *     else {@code Long.MAX_VALUE}
 */
public record Restoration(
    Layout layout,
    List<ReplicaReport> replicas,
    List<Link> commits,
    List<Hold> holds,
    long unsureAfter) {

  /** They travel in one message. Older ones come from a dossier. */
  private static final int MOST_KEYS = 100_000;

  /**
   * With every commit that some replica applied.
   *
   * @param contents the graphs and, by {@code load}, the predicates and namespaces that replicas
   *     hold or have staged. It may hold more than the ledger lost, never less, and names no shard
   * @param settings they take the place of all that survive; none keeps those
   */
  public Command.Restore command(
      CommitRecordBuilder contents, List<Change.Setting> settings, Command.Renewal renewal) {
    List<Command.Tail> tails = new ArrayList<>();
    replicas.stream()
        .collect(Collectors.groupingBy(ReplicaReport::shard, TreeMap::new, Collectors.toList()))
        .forEach(
            (shard, copies) ->
                tails.add(tail(shard, copies, renewal.mark().version() - Eras.GAP / 2)));
    List<Change.Setting> kept = new ArrayList<>(settings);
    holds.stream()
        .filter(hold -> commits.stream().anyMatch(link -> link.id().equals(hold.id())))
        .forEach(decided -> kept.remove(decided.asSetting()));
    return new Command.Restore(
        renewal.mark().era(),
        layout,
        tails,
        contents.build(new WriteId(0, 0, 0)),
        kept,
        newestKeys(),
        renewal);
  }

  /**
   * A write that one shard has applied is committed on each shard that still has it staged. It gets
   * a version that no history has used if it was held, since the shard has gone on. So it does if a
   * later rebuild may find more commits, or two replicas could reach one version by different ways.
   */
  private Command.Tail tail(int shard, List<ReplicaReport> copies, long unused) {
    long base = copies.stream().mapToLong(ReplicaReport::applied).max().orElseThrow();
    Set<WriteId> open =
        copies.stream()
            .flatMap(copy -> copy.staged().stream())
            .collect(Collectors.toCollection(HashSet::new));
    copies.forEach(copy -> copy.recent().forEach(applied -> open.remove(applied.id())));
    Map<WriteId, Long> heldAfter = new HashMap<>();
    holds.stream()
        .filter(hold -> hold.shard() == shard)
        .forEach(hold -> heldAfter.put(hold.id(), hold.after()));
    TreeMap<Long, WriteId> due = new TreeMap<>();
    long late = unused;
    for (Link commit : commits.stream().sorted(Comparator.comparingLong(Link::version)).toList()) {
      if (commit.version() > heldAfter.getOrDefault(commit.id(), base)
          && open.remove(commit.id())) {
        due.put(
            commit.version() > unsureAfter || heldAfter.containsKey(commit.id())
                ? ++late
                : commit.version(),
            commit.id());
      }
    }
    List<Link> links = new ArrayList<>();
    due.forEach(
        (version, id) ->
            links.add(new Link(version, links.isEmpty() ? base : links.getLast().version(), id)));
    return new Command.Tail(shard, base, links);
  }

  private List<Command.UsedKey> newestKeys() {
    Map<Command.UsedKey, Long> stores = new HashMap<>();
    for (ReplicaReport replica : replicas) {
      long store =
          replica.shard() < layout.shards().size()
              ? 1L << layout.shard(replica.shard()).store()
              : 0;
      replica.keys().forEach(key -> stores.merge(key, store, (a, b) -> a | b));
    }
    return stores.entrySet().stream()
        .map(key -> new Command.UsedKey(key.getKey().key(), key.getKey().version(), key.getValue()))
        .sorted(Comparator.comparingLong(Command.UsedKey::version).reversed())
        .limit(MOST_KEYS)
        .toList()
        .reversed();
  }
}
