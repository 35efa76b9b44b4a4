package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few rows that go ahead of a join. At each pattern a scout learns how many matches it has, and
 * goes on with one of them. Their values are columns by slot, like a batch's.
 */
final class JoinSample {
  private static final int PLACES = MatchOperator.PLACES;

  /** With fewer scouts than the root of a batch over this, a walk would cost too much. */
  private static final int BATCH_PER_WALKING_SQUARE = 8;

  private final ShardRun run;
  private final int count;
  private final int inputRows;
  private final ShardView.Cursor cursor;

  /** By member. */
  private final @Nullable SampleMatches[] latest = new SampleMatches[Plan.Conjunction.MAX_MEMBERS];

  private final List<WalkSample> walked = new ArrayList<>(0);

  /** Null if all patterns are at hand. */
  private final @Nullable PatternLocations patternLocations;

  /** The members at which a {@link SideJoin} may begin. */
  private final long sides;

  JoinSample(
      ShardRun run,
      int count,
      @Nullable PatternLocations patternLocations,
      long sides,
      int inputRows) {
    this.inputRows = inputRows;
    this.sides = sides;
    this.run = run;
    this.count = count;
    this.patternLocations = patternLocations;
    cursor = run.briefCursor();
  }

  boolean areAllAtHand() {
    return patternLocations == null;
  }

  boolean maySideJoin(int member) {
    return (sides >>> member & 1) != 0;
  }

  /** The rows that the whole join was given. Their solutions are mostly kept apart. */
  int inputRows() {
    return inputRows;
  }

  int batchRows() {
    return run.batchRows();
  }

  /**
   * What the scouts find at a pattern. It is looked up once for the same keys.
   *
   * @param goOn whether they may go on from its matches
   */
  SampleMatches at(int member, MatchOperator pattern, int[][] columns, boolean goOn) {
    int[][] keys = new int[PLACES][];
    for (int place = 0; place < PLACES; place++) {
      if (pattern.slot(place) != MatchOperator.NO_SLOT) {
        keys[place] = columns[pattern.slot(place)];
      }
    }
    for (SampleMatches known = latest[member]; known != null; known = known.earlier) {
      if (known.hasKeys(keys)) {
        return known;
      }
    }
    // Most starts are dropped for their size alone.
    boolean isStart = keys[0] == null && keys[1] == null && keys[2] == null && keys[3] == null;
    SampleMatches found =
        patternLocations != null && patternLocations.isFar(member)
            ? new RemoteSampleMatches(
                run, patternLocations, member, pattern, keys, count, goOn && !isStart)
            : new LocalSampleMatches(run, pattern.searching(run, cursor), pattern, keys, count);
    found.earlier = latest[member];
    latest[member] = found;
    return found;
  }

  /** Whether the scouts are many, as they are where much is at stake. */
  boolean isThorough() {
    return areAllAtHand() && count * count * BATCH_PER_WALKING_SQUARE >= run.batchRows();
  }

  /** About how many matches a pattern has for a key that has any, once some members have run. */
  double usualList(ConjunctionMembers members, int member, long placed) {
    long keys = members.mentions(member) & members.bound(placed);
    return keys == 0 || members.fresh(member, placed) == 0
        ? 1
        : Math.max(
            1,
            ((MatchOperator) members.operators[member]).estimate(run)
                / members.domain(keys, 1L << member));
  }

  /** Where one of a join's walks leads the scouts. It is taken once for the same starts. */
  WalkSample along(ConjunctionMembers members, int member, int[][] columns) {
    int start = members.walkStart(member);
    for (WalkSample known : walked) {
      if (known.member == member && (start < 0 || known.starts == columns[start])) {
        return known;
      }
    }
    run.took(Shortcut.SAMPLED_PATH);
    walked.add(new WalkSample(run, members, member, columns, count));
    return walked.getLast();
  }

  /**
   * Runs an operator that reads no index on the scouts that are still under way, and returns their
   * values with those of one of its rows each.
   *
   * @param rowsEach about how many it gives for each
   * @param degrees where it counts the rows of each
   */
  int[][] through(
      Operator operator, int[][] columns, double[] weights, int rowsEach, long[] degrees) {

    int number = columns.length;
    int[][] longer = columns.clone();
    operator.run(
        run,
        new Batch(Arrays.copyOf(columns, number + 1), count)
            .numbered(number)
            .where(scout -> weights[scout] > 0),
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            int scout = rows.value(number, row) - 1;
            // Neighbouring scouts take different rows.
            if (degrees[scout]++ <= (long) scout * Math.ceilDiv(rowsEach, count) % rowsEach) {
              take(rows, row, scout, columns, longer);
            }
          }
          return true;
        });
    return longer;
  }

  private void take(Batch rows, int row, int scout, int[][] columns, int[][] longer) {
    for (int slot = 0; slot < columns.length; slot++) {
      if (columns[slot] == null && rows.column(slot) != null) {
        if (longer[slot] == null) {
          longer[slot] = new int[count];
          Arrays.fill(longer[slot], SampleMatches.LOST);
        }
        longer[slot][scout] = rows.value(slot, row);
      }
    }
  }
}
