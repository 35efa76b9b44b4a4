package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.run.QueryEngine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Runs the queries that views derive, with one query's snapshot, graphs, rights and limits.
 *
 * @param parameters in place of that query's
 * @param charged null unless it works on a view
 */
record Runner(
    QueryEngine engine,
    Query like,
    Term[] parameters,
    double budgetMicros,
    @Nullable Growth charged) {
  /** A run has done more work than its budget allows. */
  static final class OverBudget extends RuntimeException {
    OverBudget() {
      super(null, null, false, false);
    }
  }

  Runner(QueryEngine engine, Query like, Term[] parameters) {
    this(engine, like, parameters, Double.POSITIVE_INFINITY, null);
  }

  Runner charging(Growth growth) {
    return new Runner(engine, like, parameters, budgetMicros, growth);
  }

  /** The same with a budget of work for each run. */
  Runner within(double micros) {
    return new Runner(engine, like, parameters, micros, charged);
  }

  Growth growth() {
    return requireNonNull(charged);
  }

  Catalog catalog() {
    return like.catalog();
  }

  Runner with(int parameter, Term value) {
    Term[] more = parameters.clone();
    more[parameter] = value;
    return new Runner(engine, like, more, budgetMicros, charged);
  }

  Runner inAllGraphs() {
    return new Runner(
        engine,
        query(like.shape(), Dataset.EVERYTHING),
        parameters,
        Double.POSITIVE_INFINITY,
        charged);
  }

  /** The same on another snapshot, and for no request: it never waits in a lane. */
  Runner forUpkeep(Catalog snapshot, long millis) {
    return new Runner(
        engine,
        like.replay(snapshot, Deadline.afterMillis(millis)),
        parameters,
        Double.POSITIVE_INFINITY,
        charged);
  }

  Query query(Shape shape, Dataset dataset) {
    return new Query(
        shape,
        parameters,
        dataset,
        like.catalog(),
        like.stores(),
        like.deadline(),
        false,
        false,
        null,
        null,
        like.copy(),
        like.congestion());
  }

  /** The terms, and then a filler for each parameter that has none yet. */
  static Term[] padded(Term[] terms, int count) {
    Term[] all = Arrays.copyOf(terms, count);
    Arrays.fill(all, terms.length, count, Term.FALSE);
    return all;
  }
}
