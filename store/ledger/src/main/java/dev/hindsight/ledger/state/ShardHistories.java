package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Each shard's history, the lives of its replicas, and the batches that none of them may hold. */
final class ShardHistories {

  final List<ShardHistory> all = new ArrayList<>();
  UnstagedWrites unstaged = new UnstagedWrites();
  long lastIncarnation;

  boolean has(int shard) {
    return shard >= 0 && shard < all.size();
  }

  ShardHistory get(int shard) {
    return all.get(shard);
  }

  long[] lastCommits() {
    return all.stream().mapToLong(ShardHistory::lastCommit).toArray();
  }

  void follow(Layout layout) {
    for (Shard shard : layout.shards()) {
      if (shard.id() == all.size()) {
        all.add(new ShardHistory(shard.bornVersion()));
      }
      get(shard.id()).keepOnly(shard.nodes());
      if (shard.isDropped()) {
        unstaged.release(shard.id(), Long.MAX_VALUE);
      }
    }
  }

  /** Its shard must exist, and name the node. */
  Outcome incarnate(Command.Incarnate command, long floor) {
    ShardHistory history = get(command.shard());
    long incarnation = history.incarnate(command.node(), command.nonce(), ++lastIncarnation);
    return incarnation == 0
        ? superseded(command.node())
        : new Outcome.Incarnation(incarnation, history.lastCommit(), floor);
  }

  /** {@code known} gives, from the last commit of the shard, the most that a replica can have. */
  Outcome applied(Layout layout, Command.Holder replica, long version, LongUnaryOperator known) {
    if (!has(replica.shard()) || !get(replica.shard()).isCurrent(replica)) {
      return superseded(replica.node());
    }
    if (version > known.applyAsLong(get(replica.shard()).lastCommit())) {
      get(replica.shard()).ahead().add(replica.node());
      return Refused.invalid(
          replica.node() + " has applied version " + version + ", which the ledger lacks");
    }
    Shard shard = layout.shard(replica.shard());
    ShardHistory history = get(shard.id());
    history.applied(shard, replica.node(), version);
    unstaged.release(shard.id(), history.appliedByMajority(shard));
    return new Outcome.Done();
  }

  private static Refused superseded(String node) {
    return new Refused(Reason.STALE_HOLDERS, "this incarnation of " + node + " is over");
  }

  void confirm(Map<Integer, Long> commits) {
    commits.forEach(
        (shard, commit) -> {
          if (has(shard)) {
            get(shard).confirm(commit);
          }
        });
  }

  /** The shards that have yet to confirm a version. One that was split leaves that to its heirs. */
  List<Integer> unconfirmed(Layout layout, long version) {
    return layout.shards().stream()
        .filter(shard -> get(shard.id()).isUnconfirmed(shard, version, version))
        .flatMap(shard -> layout.heirsOf(shard).stream())
        .map(Shard::id)
        .filter(shard -> get(shard).confirmed() < version)
        .toList();
  }

  Dossier.Proofs proofs(Catalog catalog) {
    Dossier.Proofs proofs =
        new Dossier.Proofs(catalog.version(), new ArrayList<>(), new HashMap<>());
    for (Shard shard : catalog.layout().shards()) {
      if (!shard.isDropped()) {
        ShardHistory history = get(shard.id());
        long confirmed = Math.max(history.confirmed(), history.truncatedThrough());
        proofs.links().addAll(history.after(confirmed));
        proofs
            .carried()
            .putAll(unstaged.after(shard.id(), confirmed, UnstagedWrites.MOST_BYTES_PER_SHARD));
      }
    }
    return proofs;
  }

  boolean areAllIn(Dossier.Proofs proofs, Layout layout) {
    return layout.shards().stream()
        .filter(shard -> !shard.isDropped())
        .allMatch(
            shard -> {
              ShardHistory history = get(shard.id());
              long confirmed = Math.max(history.confirmed(), history.truncatedThrough());
              return history.lastCommit() <= confirmed
                  || (history.after(confirmed).getLast().version() == history.lastCommit()
                      && unstaged.isAmong(shard.id(), confirmed, proofs.carried().keySet()));
            });
  }
}
