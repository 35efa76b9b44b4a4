package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;

/** JSON-LD in expanded form, with one node object for each triple. */
final class JsonLdTriples implements TripleWriter {
  @Override
  public void start(Output out) {
    out.put('[');
  }

  @Override
  public void triple(Output out, Slice subject, Slice predicate, Slice object, boolean first) {
    identity(out.put(first ? "\n" : ",\n"), subject).put(',');
    LineTriples.quoted(out, predicate).put(":[");
    if (!object.kind().isLiteral()) {
      identity(out, object);
    } else {
      LineTriples.quoted(out.put("{\"@value\":"), object);
      if (object.kind() != TermKind.STRING) {
        out.put(object.kind() == TermKind.LANGUAGE ? ",\"@language\":\"" : ",\"@type\":\"");
        out.qualifier(object, Escapes.QUOTED).put('"');
      }
    }
    out.put("}]}");
  }

  private static Output identity(Output out, Slice term) {
    out.put(term.kind() == TermKind.BLANK ? "{\"@id\":\"_:" : "{\"@id\":\"");
    return out.quotedRest(term);
  }

  @Override
  public void end(Output out) {
    out.put("\n]\n");
  }
}
