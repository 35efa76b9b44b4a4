package dev.hindsight.sparql;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Optional;

/** Reads plain INSERT DATA and DELETE DATA requests without Jena. */
public final class DataUpdates {
  private DataUpdates() {}

  /** One INSERT DATA or DELETE DATA. */
  public record Operation(boolean insert, List<Quad> quads) {}

  /**
   * The request's operations in order, or empty if the full parser must read it: it has another
   * operation, a blank node, a relative IRI or a mistake.
   *
   * @param noGraph stands as the graph of triples outside any GRAPH block
   */
  public static Optional<List<Operation>> parse(String text, Term noGraph) {
    return Optional.empty();
  }
}
