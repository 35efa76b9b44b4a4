package dev.hindsight.gateway.reasoning;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.ResultSink;
import dev.hindsight.sparql.reasoning.Axiom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers triples, and books the heap of the schema or the identity that they will make. */
final class TripleSink implements ResultSink {
  private static final int BYTES_PER_TRIPLE = 300;

  /** For its object, and its entries in maps. Its text is held once more in a table. */
  private static final int BYTES_PER_TERM = 100;

  private final MemoryAccount.Holding memory;
  private final List<Axiom> triples = new ArrayList<>();
  private final Map<Term, Term> known = new HashMap<>();
  private long bytes;

  TripleSink(MemoryAccount.Holding memory) {
    this.memory = memory;
  }

  List<Axiom> triples() {
    return triples;
  }

  long bytes() {
    return bytes;
  }

  /** Takes over what another has gathered and booked. */
  void take(TripleSink other) {
    triples.addAll(other.triples);
    bytes += other.bytes;
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    long more = (long) BYTES_PER_TRIPLE * count;
    for (int row = 0; row < count; row++) {
      Term[] triple = new Term[3];
      for (int place = 0; place < triple.length; place++) {
        Term term = terms.term(columns[place][row]);
        Term earlier = known.putIfAbsent(term, term);
        triple[place] = earlier == null ? term : earlier;
        more +=
            (earlier == null ? BYTES_PER_TERM + term.bytes().length : 0)
                + (place == 1 ? 0 : term.bytes().length);
      }
      triples.add(new Axiom(triple[0], triple[1], triple[2]));
    }
    memory.add(more);
    bytes += more;
  }

  @Override
  public boolean reset() {
    triples.clear();
    known.clear();
    memory.resize(memory.bytes() - bytes);
    bytes = 0;
    return true;
  }
}
