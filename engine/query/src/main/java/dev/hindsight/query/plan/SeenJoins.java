package dev.hindsight.query.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Beliefs that agree with the rows that one query's run has made so far. A join of some items has
 * as many rows in any order. Without this, an order whose steps have not been seen looks cheap just
 * because the catalog knows nothing of the query's hub.
 */
public final class SeenJoins extends AmendedEstimates {
  private record Join(int block, long placed) {}

  private final Map<Join, Long> rows = new HashMap<>();

  /** The rows are those that each item has put out, in a run of that plan. */
  public SeenJoins(Estimates beliefs, Choices plan, long[] rowsOut) {
    super(beliefs);
    for (int block = 0; block < plan.blocks().size(); block++) {
      List<Choices.Move> moves = plan.blocks().get(block);
      Slots placed = Slots.NONE;
      for (Choices.Move move : moves) {
        placed = placed.with(move.position());
        // One item alone may be a step of a path, or run for each row of an outer block.
        if (placed.size() > 1) {
          rows.put(new Join(block, placed.fingerprint()), rowsOut[move.step().item()]);
        }
      }
    }
  }

  @Override
  public double leastRows(int block, long placed) {
    return rows.getOrDefault(new Join(block, placed), 0L);
  }
}
