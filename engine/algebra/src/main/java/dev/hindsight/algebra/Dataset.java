package dev.hindsight.algebra;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The graphs that a query reads.
 *
 * @param defaultGraphs those whose set union is the default graph, or null for every graph
 * @param namedGraphs those that GRAPH can reach, or null for every graph
 */
public record Dataset(@Nullable List<Term> defaultGraphs, @Nullable List<Term> namedGraphs) {
  public static final Dataset EVERYTHING = new Dataset(null, null);

  /** About the heap that its names take. */
  public long bytesHeld() {
    return (defaultGraphs == null ? 0 : Terms.bytesHeldBy(defaultGraphs))
        + (namedGraphs == null ? 0 : Terms.bytesHeldBy(namedGraphs));
  }

  public void encode(Encoder out) {
    encode(out, defaultGraphs);
    encode(out, namedGraphs);
  }

  private static void encode(Encoder out, @Nullable List<Term> graphs) {
    out.bool(graphs != null);
    if (graphs != null) {
      out.list(graphs, Encoder::term);
    }
  }

  public static Dataset decode(Decoder in) {
    return new Dataset(graphs(in), graphs(in));
  }

  private static @Nullable List<Term> graphs(Decoder in) {
    return in.bool() ? in.list(Decoder::term) : null;
  }
}
