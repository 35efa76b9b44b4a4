package dev.hindsight.query;

/** Chooses a query's plan and runs it. */
public interface QueryRunner {
  /**
   * Returns once the sink has every row, or throws a {@link HindsightException}. Call it in a
   * {@link Fiber}; on a plain thread it blocks.
   */
  void run(Query query, ResultSink sink);
}
