package dev.hindsight.gateway.forward;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query on its way to a holder. A message is its kind, the query's id, and then this.
 *
 * @param stores the mask of those that the caller may read
 * @param stamp the {@link RightsStamp} of the catalog that said so
 * @param client tells callers apart, for fair turns
 */
record Forward(
    String text,
    Dataset dataset,
    long stores,
    byte[] stamp,
    int client,
    boolean baseline,
    boolean cache) {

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
    /** Never sent: the holder was silent, or replied with an error. */
    FAILED
  }

  Encoder encode(Encoder out) {
    out.string(text);
    encode(out, dataset.defaultGraphs());
    encode(out, dataset.namedGraphs());
    return out.signed(stores).bytes(stamp).signed(client).bool(baseline).bool(cache);
  }

  static Forward decode(Decoder in) {
    return new Forward(
        in.string(),
        new Dataset(graphs(in), graphs(in)),
        in.signed(),
        in.bytes(),
        (int) in.signed(),
        in.bool(),
        in.bool());
  }

  private static void encode(Encoder out, @Nullable List<Term> graphs) {
    out.bool(graphs != null);
    if (graphs != null) {
      out.list(graphs, Encoder::term);
    }
  }

  private static @Nullable List<Term> graphs(Decoder in) {
    return in.bool() ? in.list(Decoder::term) : null;
  }
}
