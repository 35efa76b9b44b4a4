package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.List;

/** SPARQL Query Results XML. */
final class XmlSolutions implements SolutionWriter {
  static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

  private static final String OPENING =
      DECLARATION + "<sparql xmlns=\"http://www.w3.org/2005/sparql-results#\">\n<head>";
  private static final byte[] RESULT = Output.encode("<result>");
  private static final byte[] RESULT_END = Output.encode("</result>\n");
  private static final byte[] URI = Output.encode("<uri>");
  private static final byte[] URI_END = Output.encode("</uri></binding>");
  private static final byte[] BLANK = Output.encode("<bnode>");
  private static final byte[] BLANK_END = Output.encode("</bnode></binding>");
  private static final byte[] LITERAL = Output.encode("<literal");
  private static final byte[] LITERAL_END = Output.encode("</literal></binding>");
  private static final byte[] LANGUAGE = Output.encode(" xml:lang=\"");
  private static final byte[] DATATYPE = Output.encode(" datatype=\"");

  private final List<String> variables;
  private final byte[][] bindings;

  XmlSolutions(List<String> variables) {
    this.variables = variables;
    bindings = new byte[variables.size()][];
    Arrays.setAll(bindings, at -> Output.encode("<binding name=\"" + variables.get(at) + "\">"));
  }

  /** Ends a literal's opening tag and writes its text. */
  static Output literal(Output out, Slice term, byte[] datatypeAttribute) {
    if (term.kind() != TermKind.STRING) {
      out.put(term.kind() == TermKind.LANGUAGE ? LANGUAGE : datatypeAttribute);
      out.qualifier(term, Escapes.XML).put('"');
    }
    return out.put('>').text(term, Escapes.XML);
  }

  @Override
  public void start(Output out) {
    out.put(OPENING);
    variables.forEach(name -> out.put("<variable name=\"" + name + "\"/>"));
    out.put("</head>\n<results>\n");
  }

  @Override
  public void row(Output out, int[][] columns, int row, Terms terms, Slice term, boolean first) {
    out.put(RESULT);
    for (int at = 0; at < columns.length; at++) {
      if (columns[at][row] != Terms.UNBOUND) {
        terms.read(columns[at][row], term);
        out.put(bindings[at]);
        switch (term.kind()) {
          case IRI -> out.put(URI).text(term, Escapes.XML).put(URI_END);
          case BLANK -> out.put(BLANK).text(term, Escapes.XML).put(BLANK_END);
          default -> literal(out.put(LITERAL), term, DATATYPE).put(LITERAL_END);
        }
      }
    }
    out.put(RESULT_END);
  }

  @Override
  public void end(Output out) {
    out.put("</results>\n</sparql>\n");
  }

  @Override
  public void truth(Output out, boolean value) {
    out.put(OPENING + "</head>\n<boolean>" + value + "</boolean>\n</sparql>\n");
  }
}
