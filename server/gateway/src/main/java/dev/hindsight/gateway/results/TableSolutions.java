package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.rdf.StrictLabels;
import java.util.List;
import java.util.stream.Collectors;

/** SPARQL 1.1 Query Results CSV and TSV, and CSV that is safe to open in a spreadsheet. */
record TableSolutions(Format format, List<String> variables) implements SolutionWriter {
  @Override
  public void start(Output out) {
    if (format == Format.TSV) {
      out.put(variables.stream().map(name -> "?" + name).collect(Collectors.joining("\t")));
    } else {
      // Without the byte order mark, Excel reads the file in the system's code page.
      out.put((format == Format.SPREADSHEET ? "\uFEFF" : "") + String.join(",", variables));
    }
    endLine(out);
  }

  @Override
  public void row(Output out, int[][] columns, int row, Terms terms, Slice term, boolean first) {
    for (int at = 0; at < columns.length; at++) {
      if (at > 0) {
        out.put(format == Format.TSV ? '\t' : ',');
      }
      if (columns[at][row] == Terms.UNBOUND) {
        continue;
      }
      terms.read(columns[at][row], term);
      if (format == Format.TSV || term.kind() == TermKind.BLANK) {
        LineTriples.term(out, StrictLabels.of(term));
      } else {
        cell(out, term);
      }
    }
    endLine(out);
  }

  private void cell(Output out, Slice term) {
    if (format == Format.SPREADSHEET && isFormula(term.text())) {
      out.put('"').put('\'').text(term, Escapes.CSV).put('"');
    } else if (Escapes.CSV.next(term.array(), term.textOffset(), term.end()) < term.end()
        || term.textOffset() == term.end()
        || format == Format.SPREADSHEET) {
      out.put('"').text(term, Escapes.CSV).put('"');
    } else {
      out.plain(term, Escapes.CSV);
    }
  }

  private static boolean isFormula(String text) {
    String visible = text.stripLeading();
    return !visible.isEmpty()
        && "=+-@".indexOf(visible.charAt(0)) >= 0
        && !text.matches("[+-][0-9.]+([eE][+-]?[0-9]+)?");
  }

  private Output endLine(Output out) {
    return (format == Format.TSV ? out : out.put('\r')).put('\n');
  }

  @Override
  public void end(Output out) {}

  @Override
  public void truth(Output out, boolean value) {
    endLine(out.put(format == Format.TSV ? "?_askResult" : "_askResult"));
    endLine(out.put(Boolean.toString(value)));
  }
}
