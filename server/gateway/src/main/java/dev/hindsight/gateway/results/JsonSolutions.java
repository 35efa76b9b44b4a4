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

  // By variable: the kind of its last term, and its name with the opening for that kind.
  private final TermKind[] kinds;
  private final byte[][] openings;

  JsonSolutions(List<String> variables) {
    kinds = new TermKind[variables.size()];
    openings = new byte[kinds.length][];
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
        (empty ? out : out.put(',')).put(opening(at, kind));
        if (kind.isQualified()) {
          out.qualifier(term, Escapes.QUOTED).put(VALUE);
        }
        out.quotedRest(term).put('}');
        empty = false;
      }
    }
    out.put('}');
  }

  private byte[] opening(int variable, TermKind kind) {
    if (kinds[variable] != kind) {
      kinds[variable] = kind;
      byte[] rest = OPENINGS[kind.ordinal()];
      openings[variable] = Arrays.copyOf(names[variable], names[variable].length + rest.length);
      System.arraycopy(rest, 0, openings[variable], names[variable].length, rest.length);
    }
    return openings[variable];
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
