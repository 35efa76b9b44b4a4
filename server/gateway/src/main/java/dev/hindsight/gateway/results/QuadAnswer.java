package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.rdf.EndMark;

/** Solutions of subject, predicate, object and graph, as N-Quads. */
public final class QuadAnswer extends Answer {
  private final Slice term = new Slice();
  private final boolean marksEnd;

  public QuadAnswer(Exchange exchange) {
    super(exchange, Format.N_QUADS);
    marksEnd = exchange.parameters().flag("end-mark");
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    Output out = output();
    for (int row = 0; row < count; row++) {
      terms.readAhead(columns, row, count);
      for (int[] column : columns) {
        terms.read(column[row], term);
        LineTriples.term(out, term).put(' ');
      }
      wrote(out.put('.').put('\n'));
    }
  }

  @Override
  long termBytes() {
    return bytesOf(term);
  }

  @Override
  void start(Output out) {}

  @Override
  void end(Output out) {
    if (marksEnd) {
      out.put(EndMark.after(count()));
    }
  }
}
