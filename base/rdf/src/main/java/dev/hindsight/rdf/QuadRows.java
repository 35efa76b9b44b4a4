package dev.hindsight.rdf;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import org.jspecify.annotations.Nullable;

/** Quads and triples as the rows of {@link LastRows}. For one thread at a time. */
public final class QuadRows {
  private final Encoder encoded = new Encoder();
  private final Slice row = new Slice();
  private final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};

  /** The row is valid until the next call. */
  public Slice of(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    encoded.clear();
    encoded.slice(subject).slice(predicate).slice(object);
    if (graph != null) {
      encoded.slice(graph);
    }
    return row.set(encoded.array(), 0, encoded.size());
  }

  public void pass(Slice quad, QuadSink sink) {
    Decoder in = new Decoder(quad.array(), quad.offset(), quad.length());
    sink.accept(
        in.slice(terms[0]),
        in.slice(terms[1]),
        in.slice(terms[2]),
        in.hasMore() ? in.slice(terms[3]) : null);
  }

  /** The length of the row of a quad's triple, with which its own begins. */
  static int tripleBytes(Slice quad) {
    Decoder in = new Decoder(quad.array(), quad.offset(), quad.length());
    return in.slice(in.slice(in.slice(new Slice()))).end() - quad.offset();
  }
}
