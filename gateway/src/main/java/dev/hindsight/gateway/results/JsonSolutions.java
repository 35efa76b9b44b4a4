package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SPARQL 1.1 Query Results JSON. */
final class JsonSolutions implements SolutionWriter {
  /** What comes between a binding's name and its text, or its qualifier, by the kind of term. */
  private static final byte[][] OPENINGS =
      Stream.of(TermKind.values()).map(JsonSolutions::opening).toArray(byte[][]::new);

  private static final byte[] VALUE = Output.encode("\",\"value\":\"");
  private static final byte[] HEAD = Output.encode("{\"head\":{\"vars\":[");
  private static final byte[] BINDINGS = Output.encode("]},\"results\":{\"bindings\":[");
  private static final byte[] END = Output.encode("\n]}}\n");

  /** Names of variables hold nothing that needs escaping. */
  private final byte[][] names;

  JsonSolutions(List<String> variables) {
    names = new byte[variables.size()][];
    Arrays.setAll(names, at -> Output.encode('"' + variables.get(at) + '"'));
  }

  private static byte[] opening(TermKind kind) {
    String type =
        switch (kind) {
          case BLANK -> "bnode\",\"value";
          case IRI -> "uri\",\"value";
          case STRING -> "literal\",\"value";
          case LANGUAGE -> "literal\",\"xml:lang";
          case TYPED -> "literal\",\"datatype";
          default -> "literal\",\"datatype\":\"" + kind.datatype() + "\",\"value";
        };
    return Output.encode(":{\"type\":\"" + type + "\":\"");
  }

  @Override
  public void start(Output out) {
    out.put(HEAD);
    for (int at = 0; at < names.length; at++) {
      (at == 0 ? out : out.put(',')).put(names[at]);
    }
    out.put(BINDINGS);
  }

  @Override
  public void row(Output out, @Nullable Slice[] terms, boolean first) {
    (first ? out : out.put(',')).put('\n').put('{');
    boolean empty = true;
    for (int at = 0; at < terms.length; at++) {
      Slice term = terms[at];
      if (term != null) {
        TermKind kind = term.kind();
        (empty ? out : out.put(',')).put(names[at]).put(OPENINGS[kind.ordinal()]);
        if (kind.isQualified()) {
          out.qualifier(term, Escapes.QUOTED).put(VALUE);
        }
        out.text(term, Escapes.QUOTED).put('"').put('}');
        empty = false;
      }
    }
    out.put('}');
  }

  @Override
  public void end(Output out) {
    out.put(END);
  }

  @Override
  public void truth(Output out, boolean value) {
    out.put("{\"head\":{},\"boolean\":" + value + "}\n");
  }
}
