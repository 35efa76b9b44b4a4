package dev.hindsight.writer.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit of one shard, as the change stream needs it.
 *
 * @param previous the shard's commit before it
 * @param change an encoded {@code storage.ShardChange}. Where few quads were cleared, they are
 *     among its deletes instead
 * @param subtracted how many segments have further quads that it deletes
 * @param added likewise, that it inserts
 */
public record LoggedChange(long version, long previous, byte[] change, int subtracted, int added) {
  private static final int OVERHEAD_BYTES = 64;

  /** From this level on, every replica keeps the {@link #clearedGraphs}. */
  public static final int NAMED_CLEARS_LEVEL = 2;

  /** The place among its sources of the quads that it clears. Its segments follow, from 0. */
  public static final int CLEARED = -1;

  /** Some of a shard's commits, which are all that it has up to {@code reached}. */
  public record Page(long reached, List<LoggedChange> changes) {
    public byte[] encode() {
      return new Encoder(1024)
          .number(reached)
          .list(changes, (out, each) -> each.encode(out))
          .toBytes();
    }

    public static Page decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      return new Page(in.number(), in.list(LoggedChange::decode));
    }
  }

  /**
   * Some quads of one source, as four terms each. There may be none, though more follow.
   *
   * @param edition names the order in which this replica has them
   * @param reached how many have now been given in that order
   */
  public record Quads(long edition, long reached, boolean more, byte[] terms) {
    public byte[] encode() {
      return new Encoder(terms.length + 32)
          .fixed(edition)
          .number(reached)
          .bool(more)
          .bytes(terms)
          .toBytes();
    }

    public static Quads decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      return new Quads(in.fixed(), in.number(), in.bool(), in.bytes());
    }
  }

  /** As it was sent to its shard, with any clearing not yet spelled out. */
  public static LoggedChange of(long version, long previous, WritePart batch) {
    return new LoggedChange(
        version, previous, batch.change(), batch.subtracted().size(), batch.added().size());
  }

  /** A change begins with the number of graphs that it clears. */
  public boolean clears() {
    return change[0] != 0;
  }

  /**
   * This commit with the quads that it clears among its deletes. The names of their graphs follow
   * the change, after a mark, where a reader of the quads does not look.
   */
  public LoggedChange spelledOut(ShardChange sent, List<Quad> deletes) {
    Encoder out = new Encoder();
    ShardChange.of(List.of(), deletes, sent.inserts()).encode(out);
    BulkMark.ALWAYS.encode(out);
    out.list(sent.clearedGraphs(), Encoder::term);
    return new LoggedChange(version, previous, out.toBytes(), subtracted, added);
  }

  /** The graphs that it clears. Release 0.4.0 kept no names of those that it spelled out. */
  public List<Term> clearedGraphs() {
    Decoder in = new Decoder(change);
    List<Term> named = ShardChange.decode(in).clearedGraphs();
    BulkMark.decode(in);
    return in.hasMore() ? in.list(Decoder::term) : named;
  }

  /** See {@link BulkMark#replaced}. */
  public @Nullable Term replaced() {
    Decoder in = new Decoder(change);
    ShardChange.decode(in);
    return BulkMark.decode(in).replaced();
  }

  /** Whether it has quads that are not in {@code change}. */
  public boolean hasFiles() {
    return clears() || subtracted + added > 0;
  }

  /** About how much memory it takes. */
  public int weight() {
    return OVERHEAD_BYTES + change.length;
  }

  public void encode(Encoder out) {
    out.number(version).number(version - previous).bytes(change).number(subtracted).number(added);
  }

  public static LoggedChange decode(Decoder in) {
    long version = in.number();
    return new LoggedChange(version, version - in.number(), in.bytes(), in.natural(), in.natural());
  }
}
