package dev.hindsight.query;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Batch;
import dev.hindsight.engine.Operator;
import dev.hindsight.engine.Run;
import dev.hindsight.engine.Sink;
import dev.hindsight.engine.Table;
import dev.hindsight.engine.TupleSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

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
        && run.local(this, () -> inserted(query, transaction, terms)).join(run, numbered, once);
  }

  private Table inserted(Query query, Transaction transaction, Terms terms) {
    List<Term> graphs = named ? query.dataset().namedGraphs() : query.dataset().defaultGraphs();
    List<Quad> quads =
        transaction.inserted().stream()
            .filter(each -> graphs == null || graphs.contains(each.graph()))
            .toList();
    int[][] columns =
        Stream.<Function<Quad, Term>>of(Quad::subject, Quad::predicate, Quad::object, Quad::graph)
            .map(place -> quads.stream().map(place).mapToInt(terms::intern).toArray())
            .toArray(int[][]::new);
    Table table = new Table(quad);
    table.addAll(columns, quads.size());
    return table;
  }
}
