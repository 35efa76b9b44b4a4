package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SPARQL 1.1 Query Results JSON. */
final class JsonSolutions implements SolutionWriter {
  /** What comes between a binding's name and its text, or its qualifier, by the kind of term. */
  private static final String[] OPENINGS =
      Stream.of(TermKind.values()).map(JsonSolutions::opening).toArray(String[]::new);

  private static final byte[] VALUE = Output.encode(",\"value\":\"");

  private static final byte[] END = Output.encode("\n]}}\n");

  private static final int MAX_KEPT_HEAD_BYTES = 512;

  /** Those of recent answers, since the same variables recur. A lost update does no harm. */
  private static final @Nullable JsonSolutions[] RECENT = new JsonSolutions[2048];

  private final List<String> variables;
  private final byte[] head;

  /** By variable and kind of term: the name with that kind's opening, once it has been needed. */
  private final AtomicReferenceArray<byte[]> openings;

  private JsonSolutions(List<String> variables) {
    this.variables = variables;
    // Names of variables hold nothing that needs escaping.
    head =
        Output.encode(
            "{\"head\":{\"vars\":["
                + (variables.isEmpty() ? "" : '"' + String.join("\",\"", variables) + '"')
                + "]},\"results\":{\"bindings\":[");
    openings = new AtomicReferenceArray<>(variables.size() * OPENINGS.length);
  }

  /**
   * Threads may share it. A recurring query has the very same list, whose names are then not read.
   */
  @SuppressWarnings("ReferenceEquality")
  static JsonSolutions of(List<String> variables) {
    int place = System.identityHashCode(variables) & (RECENT.length - 1);
    JsonSolutions writer = RECENT[place];
    if (writer == null || writer.variables != variables) {
      writer = new JsonSolutions(variables);
      if (writer.head.length <= MAX_KEPT_HEAD_BYTES) {
        RECENT[place] = writer;
      }
    }
    return writer;
  }

  private static String opening(TermKind kind) {
    String type =
        switch (kind) {
          case BLANK -> "bnode\",\"value";
          case IRI -> "uri\",\"value";
          case STRING -> "literal\",\"value";
          case LANGUAGE -> "literal\",\"xml:lang";
          case TYPED -> "literal\",\"datatype";
          default -> "literal\",\"datatype\":\"" + kind.datatype() + "\",\"value";
        };
    return ":{\"type\":\"" + type + "\":\"";
  }

  @Override
  public void start(Output out) {
    out.put(head);
  }

  @Override
  public void row(Output out, int[][] columns, int row, Terms terms, Slice term, boolean first) {
    (first ? out : out.put(',')).put('\n').put('{');
    boolean empty = true;
    for (int column = 0; column < columns.length; column++) {
      int id = columns[column][row];
      if (id != Terms.UNBOUND) {
        if (!empty) {
          out.put(',');
        }
        empty = false;
        if (!out.repeat(column, id)) {
          int start = out.length();
          terms.read(id, term);
          binding(out, column, term);
          out.wrote(column, id, start);
        }
      }
    }
    out.put('}');
  }

  private void binding(Output out, int variable, Slice term) {
    TermKind kind = term.kind();
    out.put(opening(variable, kind));
    int text = term.offset() + 1;
    if (kind.isQualified()) {
      text = term.textOffset();
      out.quoted(term.array(), term.offset() + 1, text - 1).put(VALUE);
    }
    out.quoted(term.array(), text, term.end()).put('}');
  }

  private byte[] opening(int variable, TermKind kind) {
    int at = variable * OPENINGS.length + kind.ordinal();
    byte[] opening = openings.get(at);
    if (opening == null) {
      opening = Output.encode('"' + variables.get(variable) + '"' + OPENINGS[kind.ordinal()]);
      openings.set(at, opening);
    }
    return opening;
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
