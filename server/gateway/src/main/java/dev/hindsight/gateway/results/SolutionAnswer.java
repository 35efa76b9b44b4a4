package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a SELECT or an ASK. */
public final class SolutionAnswer extends Answer {
  private final SolutionWriter writer;
  private final boolean ask;
  private final Slice[] slices;
  private final @Nullable Slice[] row;
  private boolean matched;

  /** With no list of variables, the answer is whether there is a solution. */
  public SolutionAnswer(Exchange exchange, Format format, @Nullable List<String> variables) {
    super(exchange, format);
    ask = variables == null;
    List<String> columns = variables == null ? List.of() : variables;
    writer = format.solutions(columns);
    slices = new Slice[columns.size()];
    Arrays.setAll(slices, _ -> new Slice());
    row = new Slice[slices.length];
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    matched |= count > 0;
    if (ask) {
      return;
    }
    Output out = output();
    for (int at = 0; at < count; at++) {
      terms.readAhead(columns, at, count);
      for (int column = 0; column < row.length; column++) {
        int id = columns[column][at];
        if (id != Terms.UNBOUND && (at == 0 || id != columns[column][at - 1])) {
          terms.read(id, slices[column]);
        }
        row[column] = id == Terms.UNBOUND ? null : slices[column];
      }
      writer.row(out, row, count() == 0);
      wrote(out);
    }
  }

  @Override
  public boolean reset() {
    matched = false;
    return super.reset();
  }

  @Override
  long termBytes() {
    return bytesOf(slices);
  }

  @Override
  void start(Output out) {
    if (!ask) {
      writer.start(out);
    }
  }

  @Override
  void end(Output out) {
    if (ask) {
      writer.truth(out, matched);
    } else {
      writer.end(out);
    }
  }
}
