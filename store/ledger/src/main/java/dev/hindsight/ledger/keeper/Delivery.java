package dev.hindsight.ledger.keeper;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.state.Codec;
import java.util.ArrayList;
import java.util.List;

/**
 * Executed commits on their way to one node's replicas, in order. Each is held by its store, unless
 * the node only mirrors that.
 *
 * @param history the name of the one that they are of
 */
public record Delivery(long history, Way way, List<Item> items) {
  /** How commits reach the node. */
  public enum Way {
    /** Through a keeper. The node is not sent the log, so its shards must sync them. */
    PASSED_ON,
    /** From the leader, as soon as may be. */
    DIRECT,
    /** From the leader, which may hold the next ones back for a while. */
    BATCHED
  }

  /**
   * One commit of one shard.
   *
   * @param carried what its record carries, for all its shards
   */
  public record Item(int shard, ShardCommits.Link link, byte[] carried) {}

  /** The items of one write share their bytes. */
  public Encoder encode(Encoder out) {
    out.number(history).number(way.ordinal()).number(items.size());
    long version = -1;
    for (Item item : items) {
      Codec.link(out.number(item.shard), item.link);
      if (item.link.version() != version) {
        out.bytes(item.carried);
      }
      version = item.link.version();
    }
    return out;
  }

  public static Delivery decode(Decoder in) {
    Delivery delivery = new Delivery(in.number(), in.oneOf(Way.values()), new ArrayList<>());
    Item last = null;
    for (int left = in.count(); left > 0; left--) {
      int shard = in.natural();
      ShardCommits.Link link = Codec.link(in);
      last =
          new Item(
              shard,
              link,
              last != null && last.link.version() == link.version() ? last.carried : in.bytes());
      delivery.items.add(last);
    }
    return delivery;
  }
}
