package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import java.util.function.UnaryOperator;

/**
 * N-Triples, which is also valid N-Quads, and with {@link dev.hindsight.rdf.StrictLabels} Turtle
 * and TriG.
 */
record LineTriples(UnaryOperator<Slice> labels) implements TripleWriter {
  static Output term(Output out, Slice term) {
    return switch (term.kind()) {
      case IRI -> out.put('<').text(term, Escapes.IRI).put('>');
      case BLANK -> out.put('_').put(':').text(term, Escapes.IRI);
      case STRING -> quoted(out, term);
      case LANGUAGE -> quoted(out, term).put('@').qualifier(term, Escapes.IRI);
      default -> quoted(out, term).put('^').put('^').put('<').qualifier(term, Escapes.IRI).put('>');
    };
  }

  static Output quoted(Output out, Slice term) {
    return out.put('"').quotedRest(term);
  }

  @Override
  public void triple(Output out, Slice subject, Slice predicate, Slice object, boolean first) {
    term(out, labels.apply(subject)).put(' ');
    term(out, predicate).put(' ');
    term(out, labels.apply(object)).put(' ').put('.').put('\n');
  }
}
