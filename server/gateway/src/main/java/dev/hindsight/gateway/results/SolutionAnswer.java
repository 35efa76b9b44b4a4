package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.query.RowsNote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a SELECT or an ASK. */
public final class SolutionAnswer extends Answer {
  private final SolutionWriter writer;
  private final boolean ask;
  private final Slice term = new Slice();
  private final int style;
  private boolean matched;

  /** With no list of variables, the answer is whether there is a solution. */
  public SolutionAnswer(Exchange exchange, Format format, @Nullable List<String> variables) {
    super(exchange, format);
    ask = variables == null;
    style = 2 * format.ordinal() + (ask ? 1 : 0);
    writer = format.solutions(variables == null ? List.of() : variables);
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    matched |= count > 0;
    if (ask) {
      return;
    }
    Output out = output();
    out.forgetIds();
    for (int at = 0; at < count; at++) {
      terms.readAhead(columns, at, count);
      writer.row(out, columns, at, terms, term, count() == 0);
      wrote(out);
    }
  }

  @Override
  public void kept(RowsNote note) {
    AnswerTag tag = tag();
    if (tag != null) {
      tag.recall(note, style, output());
    }
  }

  @Override
  public boolean reset() {
    matched = false;
    return super.reset();
  }

  @Override
  long termBytes() {
    return bytesOf(term);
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
