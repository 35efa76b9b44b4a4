package dev.hindsight.compact.table;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ScaledTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Chooses the chunks to fold. A fold costs a chunk's rows, so it waits until changes are a fixed
 * share of those, which bounds the cost of a write. Rows of loads and clears are settled sooner,
 * since readers must test each until then.
 */
public final class CompactionPolicy {
  private static final int ROWS_PER_CHANGE = 32;
  private static final int LEAST_CHANGES = 32;

  /** With each such time that changes wait, as many fewer are enough. */
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Due(int number, Chunk chunk, double gain) {}

  private final Tables tables;
  private final long mostChangeBytes;

  /**
   * @param mostChangeBytes past this much heap, the chunks with the most changes are folded early
   */
  public CompactionPolicy(Tables tables, long mostChangeBytes) {
    this.tables = tables;
    this.mostChangeBytes = mostChangeBytes;
  }

  /** Folds the chunks that gain the most first, while it is told to go on. */
  public void fold(boolean all, BooleanSupplier goesOn) {
    Root root = tables.current();
    long horizon = tables.horizon();
    double urge = Math.max(1, Math.pow((double) tables.changeBytes() / mostChangeBytes, 8));
    List<Due> due = new ArrayList<>();
    for (int number = 0; number < root.count(); number++) {
      for (Chunk chunk : root.table(number).chunks) {
        double gain =
            Math.max(
                isUnsettled(chunk, horizon) ? 1 : 0,
                gainOfChanges(chunk, horizon, all ? Double.MAX_VALUE : urge));
        if (gain >= 1) {
          due.add(new Due(number, chunk, gain));
        }
      }
    }
    due.sort(Comparator.comparingDouble(each -> -each.gain));
    for (int i = 0; i < due.size() && goesOn.getAsBoolean(); i++) {
      tables.fold(due.get(i).number, due.get(i).chunk);
    }
  }

  /** At 1 they are worth a fold. */
  private static double gainOfChanges(Chunk chunk, long horizon, double urge) {
    int count = chunk.changeCount();
    if (count == 0) {
      return 0;
    }
    double waited = (double) (ScaledTime.nanos() - chunk.changedNanos) / PATIENCE_NANOS;
    // Changes that are too new to fold must be carried over, which costs as much as taking them.
    double enough = Math.max(LEAST_CHANGES, chunk.rows / ROWS_PER_CHANGE) / (1 + waited) / urge;
    if (count < enough) {
      return 0;
    }
    int[] old = {0};
    chunk.forEachChange(0, ChangeOrder.after(horizon), (_, _, _) -> old[0]++);
    return old[0] == 0 ? 0 : old[0] / Math.max(enough, (count - old[0]) / urge);
  }

  private boolean isUnsettled(Chunk chunk, long horizon) {
    Sources sources = tables.sources;
    for (int source : chunk.rowSources.staged()) {
      long version = requireNonNull(sources.load(source)).version;
      if (version <= horizon || version == Load.DISCARDED) {
        return true;
      }
    }
    if (sources.lastClear() <= chunk.floor) {
      return false;
    }
    int[] all = chunk.rowSources.all();
    if (all != null) {
      return Arrays.stream(all)
          .anyMatch(source -> sources.lastClear(source, horizon) > chunk.floor);
    }
    return BitSet.valueOf(new long[] {chunk.rowSources.stores()}).stream()
        .mapToLong(sources::purgeVersion)
        .anyMatch(version -> version > chunk.floor && version <= horizon);
  }
}
