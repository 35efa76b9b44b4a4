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
 * @param survived the last version of the members
 * @param survivingCommits the last of each shard in their log, as far as that is known
 * @param allAsked whether no node or store was left out
 */
public record Restoration(
    Layout layout,
    List<ReplicaReport> replicas,
    List<Link> commits,
    List<Hold> holds,
    long survived,
    List<Long> survivingCommits,
    boolean allAsked) {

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
    // That of a shard which is now waived itself must last until the shard is back.
    holds.stream()
        .filter(hold -> tails.stream().anyMatch(tail -> tail.shard() == hold.shard()))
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
   * later rebuild may find more commits, or two replicas could reach one version by different ways,
   * and if the surviving log has skipped past it, and may have given the shard other commits.
   */
  private Command.Tail tail(int shard, List<ReplicaReport> copies, long unused) {
    long base = copies.stream().mapToLong(ReplicaReport::applied).max().orElseThrow();
    Set<WriteId> open =
        copies.stream()
            .flatMap(copy -> copy.staged().stream())
            .collect(Collectors.toCollection(HashSet::new));
    Map<WriteId, Long> heldAfter = new HashMap<>();
    holds.stream()
        .filter(hold -> hold.shard() == shard)
        .forEach(hold -> heldAfter.put(hold.id(), hold.after()));
    // A held write's first version is in the log of a replica that the shard went on without.
    copies.stream()
        .flatMap(copy -> copy.recent().stream())
        .filter(
            applied ->
                applied.version() <= heldAfter.getOrDefault(applied.id(), Long.MAX_VALUE)
                    || applied.isRenumbered())
        .forEach(applied -> open.remove(applied.id()));
    // The shard may have stopped amid an earlier rebuild's commits, whose new versions are lost.
    long reached =
        copies.stream()
            .flatMap(copy -> copy.recent().stream())
            .filter(applied -> applied.version() == base)
            .mapToLong(Link::firstVersion)
            .findAny()
            .orElse(base);
    TreeMap<Long, WriteId> due = new TreeMap<>();
    long late = unused;
    for (Link commit :
        commits.stream()
            .sorted(Comparator.comparingLong(Link::firstVersion).thenComparingLong(Link::version))
            .toList()) {
      long version = commit.version();
      boolean next =
          commit.firstVersion() > reached
              && Eras.follows(commit.firstVersion(), reached)
              && copies.stream()
                  .anyMatch(copy -> copy.applied() == base && copy.staged().contains(commit.id()));
      // A replica that an earlier rebuild left out may have applied it, and trimmed its log since.
      if ((next || version > heldAfter.getOrDefault(commit.id(), base))
          && open.remove(commit.id())
          && !Eras.follows(base, commit.firstVersion())) {
        if (late > unused
            || version <= (due.isEmpty() ? base : due.lastKey())
            || heldAfter.containsKey(commit.id())
            || !allAsked
            || (version <= survived && !Eras.follows(survived, version))) {
          late += 1 + Math.floorMod(version - late - 1, Eras.STRIDE);
          version = late;
        }
        due.put(version, commit.id());
      }
    }
    List<Link> links = new ArrayList<>();
    due.forEach(
        (version, id) ->
            links.add(new Link(version, links.isEmpty() ? base : links.getLast().version(), id)));
    links.addAll(0, leadingTo(base, shard, copies));
    return new Command.Tail(shard, links.isEmpty() ? base : links.getFirst().previous(), links);
  }

  /**
   * The last commits of the furthest replica, as far as others have only staged them. With their
   * links those can apply them, and the dossiers prove them, should it be lost.
   */
  private List<Link> leadingTo(long furthest, int shard, List<ReplicaReport> copies) {
    if (shard >= layout.shards().size() || layout.shard(shard).retired()) {
      return List.of();
    }
    Map<Long, Link> byVersion = new HashMap<>();
    copies.stream()
        .filter(copy -> copy.applied() == furthest)
        .flatMap(copy -> copy.recent().stream())
        .forEach(link -> byVersion.put(link.version(), link));
    List<Link> newestFirst = new ArrayList<>();
    for (Link link = byVersion.get(furthest);
        link != null && !survivorMayBranchAt(shard, link);
        link = byVersion.get(link.previous())) {
      newestFirst.add(link);
    }
    return newestFirst.reversed();
  }

  /** Whether the surviving log may have other commits, dropped since, in the place of this one. */
  private boolean survivorMayBranchAt(int shard, Link link) {
    long last = shard < survivingCommits.size() ? survivingCommits.get(shard) : survived;
    return last > link.previous() && Eras.skips(link.version(), link.previous());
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
