package dev.hindsight.gateway.results;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.query.ResultSink;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A SELECT's answer as a holder finishes it, for another gateway to pass on unread. */
public final class FinishedJson implements ResultSink {
  private final Output out = Output.SPARES.borrow();
  private final SolutionWriter writer;
  private final Slice[] slices;
  private final @Nullable Slice[] row;
  private boolean first;

  public FinishedJson(List<String> variables) {
    writer = Format.JSON.solutions(variables);
    slices = new Slice[variables.size()];
    Arrays.setAll(slices, _ -> new Slice());
    row = new Slice[slices.length];
    reset();
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    for (int at = 0; at < count; at++, first = false) {
      for (int column = 0; column < row.length; column++) {
        int id = columns[column][at];
        if (id != Terms.UNBOUND) {
          terms.read(id, slices[column]);
        }
        row[column] = id == Terms.UNBOUND ? null : slices[column];
      }
      writer.row(out, row, first);
    }
  }

  @Override
  public boolean reset() {
    out.clear();
    writer.start(out);
    first = true;
    return true;
  }

  /** The message that starts with a head and ends with the answer. */
  public byte[] after(Encoder head) {
    writer.end(out);
    head.number(out.length());
    byte[] message = Arrays.copyOf(head.array(), head.size() + out.length());
    System.arraycopy(out.bytes(), 0, message, head.size(), out.length());
    Output.SPARES.giveBack(out);
    return message;
  }
}
