package dev.hindsight.operators;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Which rows of an EXISTS have a match so far. Whatever stems from such a row may be dropped,
 * anywhere in the pattern. So a join there gives each row a few partners, sees which rows that has
 * settled, and gives more only to the others.
 */
public final class FirstMatches {
  /** Fewer are not worth passing on by themselves, since that may cost a round trip. */
  static final int PAIRS_AT_A_TIME = 1024;

  static final int GROWTH = 4;

  /** How many partners to have at hand for each open row, so that a fair sample can be tried. */
  static final int PARTNERS_AT_HAND = 16;

  private final int origin;
  private final boolean[] matched;
  private int open;

  /** For so many rows, which are numbered from 1 in the slot {@code origin}. */
  FirstMatches(int origin, int rows) {
    this.origin = origin;
    matched = new boolean[rows];
    open = rows;
  }

  boolean isOriginOf(Batch batch) {
    return batch.column(origin) != null;
  }

  /** Takes solutions of the pattern, and says whether any row still lacks one. */
  boolean accept(Batch solutions) {
    for (int row = 0; row < solutions.size(); row++) {
      if (isOpen(solutions, row)) {
        matched[solutions.value(origin, row) - 1] = true;
        open--;
      }
    }
    return open > 0;
  }

  boolean hasAnyMatch() {
    return open < matched.length;
  }

  boolean isSettled() {
    return open == 0;
  }

  boolean hasMatch(int testedRow) {
    return matched[testedRow];
  }

  /** Whether a row inside the pattern stems from one that has no match yet. */
  boolean isOpen(Batch batch, int row) {
    return !matched[batch.value(origin, row) - 1];
  }

  /** How many rows of a long list to gather before they are joined to the batch. */
  public long partnersWanted(Batch batch) {
    return PARTNERS_AT_HAND
        * IntStream.range(0, batch.size()).filter(row -> isOpen(batch, row)).count();
  }

  /**
   * Gives a sink the open rows in turns: a few for each tested row at first, and then ever more.
   *
   * @param least fewer rows are not worth a turn
   */
  boolean inTurns(Batch rows, int least, Sink sink) {
    int[] origins = rows.columns()[origin];
    int[] ranks = new int[rows.size()];
    int most = 0;
    for (int row = 1; row < ranks.length; row++) {
      ranks[row] = origins[row] == origins[row - 1] ? ranks[row - 1] + 1 : 0;
      most = Math.max(most, ranks[row]);
    }
    int[] turn = new int[ranks.length];
    for (int from = 0, to = 2; from <= most; to *= GROWTH) {
      int count = 0;
      for (int row = 0; row < ranks.length; row++) {
        turn[count] = row;
        count += ranks[row] >= from && ranks[row] < to && !matched[origins[row] - 1] ? 1 : 0;
      }
      if (count >= least || to > most) {
        if (!rows.keep(turn, count).pushTo(sink)) {
          return false;
        }
        from = to;
      }
    }
    return true;
  }

  /** Pairs each row with its partners, which end with -1, for as long as it is open. */
  boolean pair(Batch input, IntFunction<IntSupplier> partnersOf, Pairs pairs) {
    IntSupplier[] partners = new IntSupplier[input.size()];
    Arrays.setAll(partners, partnersOf);
    int[] rows = IntStream.range(0, input.size()).toArray();
    long share = 2;
    for (int left = rows.length; left > 0; share *= GROWTH) {
      int unfinished = 0;
      for (int at = 0; at < left; at++) {
        int row = rows[at];
        long given = 0;
        for (int partner;
            given < share && isOpen(input, row) && (partner = partners[row].getAsInt()) >= 0;
            given++) {
          if (!pairs.add(row, partner)) {
            return false;
          }
        }
        rows[unfinished] = row;
        unfinished += given == share ? 1 : 0;
      }
      left = unfinished;
      // Hearing of the matches pays only if the next turn could be long.
      if (pairs.waiting() >= PAIRS_AT_A_TIME && left * share >= PAIRS_AT_A_TIME && !pairs.flush()) {
        return false;
      }
    }
    return pairs.flush();
  }
}
