package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import java.util.ArrayList;
import java.util.List;

/** Each shard's history, the lives of its replicas, and the batches that none of them may hold. */
public final class ShardHistories {

  public final List<ShardHistory> all = new ArrayList<>();
  public UnstagedWrites unstaged = new UnstagedWrites();
  public long lastIncarnation;

  public boolean has(int shard) {
    return shard >= 0 && shard < all.size();
  }

  public ShardHistory get(int shard) {
    return all.get(shard);
  }

  public long[] lastCommits() {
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
  Outcome incarnate(Command.Incarnate command, Timeline served) {
    ShardHistory history = get(command.shard());
    long incarnation = history.incarnate(command.node(), command.nonce(), ++lastIncarnation);
    return incarnation == 0
        ? superseded(command.node())
        : new Outcome.Incarnation(incarnation, history.lastCommit(), served);
  }

  public Outcome applied(Layout layout, Command.Holder replica, long version) {
    if (!has(replica.shard()) || !get(replica.shard()).isCurrent(replica)) {
      return superseded(replica.node());
    }
    if (version > get(replica.shard()).lastCommit()) {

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

  /** The shards that have yet to confirm a version. One that was split leaves that to its heirs. */
  List<Integer> unconfirmed(Layout layout, long version) {
    return layout.shards().stream()
        .filter(shard -> get(shard.id()).isUnconfirmed(shard, version, version))
        .flatMap(shard -> layout.heirsOf(shard).stream())
        .map(Shard::id)
        .filter(shard -> get(shard).confirmed() < version)
        .toList();
  }

  void encode(Encoder out) {
    unstaged.encode(out.list(all, (_, history) -> history.encode(out)).number(lastIncarnation));
    all.forEach(history -> out.number(history.confirmed()));
  }

  static ShardHistories decode(Decoder in) {
    ShardHistories shards = new ShardHistories();
    shards.all.addAll(in.list(ShardHistory::decode));
    shards.lastIncarnation = in.number();
    shards.unstaged = UnstagedWrites.decode(in);
    shards.all.forEach(history -> history.confirm(in.number()));
    return shards;
  }
}
