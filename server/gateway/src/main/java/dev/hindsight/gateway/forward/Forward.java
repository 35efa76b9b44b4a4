package dev.hindsight.gateway.forward;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.sparql.reasoning.Entailment;

/**
 * A query on its way to a holder. A message is its kind, the query's id, and then this.
 *
 * @param version as a {@code ReadScope} has it
 * @param stores the mask of those that it reads
 * @param stamp the {@link RightsStamp} of the catalog that said so
 * @param senderCovers whether the sender's own copy could answer it
 * @param entailment sent only if there is any, which needs level 3
 * @param readable with an entailment, the mask of all stores that its caller may read
 */
record Forward(
    QueryText text,
    Dataset dataset,
    long version,
    long stores,
    byte[] stamp,
    Sender client,
    boolean baseline,
    boolean cache,
    boolean senderCovers,
    Entailment entailment,
    long readable) {

  /**
   * The client, as the holder's admission needs it.
   *
   * @param key tells clients apart
   * @param cores infinite if it has no limit
   */
  record Sender(int key, String name, double cores) {}

  /** What a holder is asked. */
  enum Kind {
    /** Has an empty answer, which shows that the holder is alive. */
    PING,
    CANCEL,
    RUN,
    EXPLAIN,
    ANALYZE;

    Encoder about(long id) {
      return new Encoder(1024).number(ordinal()).fixed(id);
    }
  }

  /** How a holder's reply begins. */
  enum Outcome {
    /** Followed by the version that was read, and the rows or the explanation. */
    ANSWERED,
    UNCOVERED,
    /** The caller's rights may have changed. */
    OUTDATED,
    REFUSED,
    TOO_LONG,
    /**
     * Its copy lacks the earlier version that is asked for, which says nothing of other queries.
     */
    TOO_OLD,
    /** Never sent: the holder was silent, or replied with an error. */
    FAILED
  }

  Encoder encode(Encoder out) {
    dataset.encode(text.encode(out));
    out.signed(version)
        .signed(stores)
        .bytes(stamp)
        .signed(client.key)
        .string(client.name)
        .fixed(Double.doubleToLongBits(client.cores))
        .bool(baseline)
        .bool(cache)
        .bool(senderCovers);
    return entailment.isNone() ? out : entailment.encode(out).signed(readable);
  }

  static Forward decode(Decoder in) {
    return new Forward(
        QueryText.decode(in),
        Dataset.decode(in),
        in.signed(),
        in.signed(),
        in.bytes(),
        new Sender((int) in.signed(), in.string(), Double.longBitsToDouble(in.fixed())),
        in.bool(),
        in.bool(),
        in.bool(),
        in.hasMore() ? Entailment.decode(in) : Entailment.NONE,
        in.hasMore() ? in.signed() : 0);
  }
}
