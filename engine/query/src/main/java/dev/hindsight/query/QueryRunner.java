package dev.hindsight.query;

/** Chooses a query's plan and runs it. */
public interface QueryRunner {
  /**
   * Returns once the sink has every row, or throws a {@link HindsightException}. Call it in a
   * {@link Fiber}; on a plain thread it blocks.
   */
  void run(Query query, ResultSink sink);

  /**
   * Waits for other queries' work that will make this one cheap, and says whether there was any.
   * The query is then best run on a new snapshot.
   */
  default boolean awaitOthers(Query query) {
    return false;
  }
}
