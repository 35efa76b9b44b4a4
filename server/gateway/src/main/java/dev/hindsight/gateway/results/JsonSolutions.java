package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** SPARQL 1.1 Query Results JSON. */
final class JsonSolutions implements SolutionWriter {

  private static final byte[] END = Output.encode("\n]}}\n");

  private static final int MAX_KEPT_HEAD_BYTES = 512;

  /** The writers of recent answers, since the same variables recur. A lost update does no harm. */
  private static final @Nullable JsonSolutions[] RECENT = new JsonSolutions[2048];

  private final List<String> variables;
  private final byte[] head;

  /** The variables' names in quotes, and then room to read words past the last. */
  private final byte[] names;

  /** Where each name starts, and where the last ends. */
  private final int[] nameStarts;

  private JsonSolutions(List<String> variables) {
    this.variables = variables;
    // Names of variables hold nothing that needs escaping.
    head =
        Output.encode(
            "{\"head\":{\"vars\":["
                + (variables.isEmpty() ? "" : '"' + String.join("\",\"", variables) + '"')
                + "]},\"results\":{\"bindings\":[");
    nameStarts = new int[variables.size() + 1];
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (int column = 0; column < variables.size(); column++) {
      all.writeBytes(Output.encode('"' + variables.get(column) + '"'));
      nameStarts[column + 1] = all.size();
    }
    names = Arrays.copyOf(all.toByteArray(), all.size() + Output.SHORT_BYTES);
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

  @Override
  public void start(Output out) {
    out.put(head);
  }

  @Override
  public void row(Output out, int[][] columns, int row, Terms terms, Slice term, boolean first) {
    out.putWord(first ? '\n' | '{' << 8 : ',' | '\n' << 8 | '{' << 16, first ? 2 : 3);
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
          out.putShort(names, nameStarts[column], nameStarts[column + 1]);
          if (out.spell(terms, id, JsonSpelling.INSTANCE)) {
            out.putWord('"' | '}' << 8, 2);
          } else {
            terms.read(id, term);
            JsonSpelling.write(out, term);
          }
          out.wrote(column, id, start);
        }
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
