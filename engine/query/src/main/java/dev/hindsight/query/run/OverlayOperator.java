package dev.hindsight.query.run;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.JoinTable;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.query.Query;
import dev.hindsight.query.Transaction;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches quads as an update in progress sees them: those stored, less what it has deleted, and
 * those that it has inserted.
 *
 * @param quad the slots of subject, predicate, object and graph
 */
record OverlayOperator(Operator stored, int[] quad, boolean named, int origin) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Query query = ((QueryRun) run).query();
    Transaction transaction = requireNonNull(query.transaction());
    Terms terms = run.terms();
    int[] identity =
        named
            ? new int[] {origin, quad[0], quad[1], quad[2], quad[3]}
            : new int[] {origin, quad[0], quad[1], quad[2]};
    TupleSet seen = new TupleSet(identity.length);
    Sink once =
        batch -> {
          int[][] columns = batch.columns(identity);
          return batch.where(row -> seen.addIfNew(columns, row)).without(origin).pushTo(sink);
        };
    Batch numbered = input.numbered(origin);
    return stored.run(
            run,
            numbered,
            batch -> {
              int[][] places = batch.columns(quad);
              return batch
                  .where(
                      row ->
                          !transaction.hides(
                              new Quad(
                                  terms.term(places[0][row]),
                                  terms.term(places[1][row]),
                                  terms.term(places[2][row]),
                                  terms.term(places[3][row]))))
                  .pushTo(once);
            })
        && inserted(run, transaction, input).join(run, numbered, once);
  }

  /** The inserted quads that some row may match. */
  private JoinTable inserted(Run run, Transaction transaction, Batch input) {
    Terms terms = run.terms();
    Dataset dataset = ((QueryRun) run).query().dataset();
    List<Term> graphs = named ? dataset.namedGraphs() : dataset.defaultGraphs();
    Set<Collection<Quad>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Quad> quads = new LinkedHashSet<>();
    for (int row = 0; row < input.size(); row++) {
      @Nullable Term[] pattern = new Term[3];
      for (int place = 0; place < pattern.length; place++) {
        int id = input.value(quad[place], row);
        pattern[place] = id == Terms.UNBOUND ? null : terms.term(id);
      }
      int graphId = input.value(quad[3], row);
      Term graph =
          graphId != Terms.UNBOUND
              ? terms.term(graphId)
              : graphs != null && graphs.size() == 1 ? graphs.getFirst() : null;
      Collection<Quad> candidates = transaction.inserted(pattern[0], pattern[1], pattern[2]);
      if (graph != null && transaction.insertedIn(graph).size() < candidates.size()) {
        candidates = transaction.insertedIn(graph);
      }
      if (seen.add(candidates)) {
        for (Quad candidate : candidates) {
          if (graphs == null || graphs.contains(candidate.graph())) {
            quads.add(candidate);
          }
          run.passed(1);
        }
      }
    }
    int[][] columns =
        Stream.<Function<Quad, Term>>of(Quad::subject, Quad::predicate, Quad::object, Quad::graph)
            .map(
                place ->
                    quads.stream()
                        .map(place)
                        .mapToInt(
                            term -> {
                              run.passed(1);
                              return terms.intern(term);
                            })
                        .toArray())
            .toArray(int[][]::new);
    JoinTable table = new JoinTable(quad);
    table.addAll(columns, quads.size());
    return table;
  }
}
