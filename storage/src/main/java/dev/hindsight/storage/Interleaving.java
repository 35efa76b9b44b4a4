package dev.hindsight.storage;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Steps through several sorted sources as one. It is a tournament, which takes one comparison for
 * each level where a heap takes two or three, and only one in all while a source stays ahead.
 */
final class Interleaving<T> {
  private static final int NONE = -1;

  private final List<T> sources;
  private final Comparator<T> order;
  private final Predicate<T> advance;

  /**
   * Who lost each match. Match m is between the winners at 2m and 2m + 1, and sources come last.
   */
  private final int[] losers;

  private int winner;

  /** The best of the others, once the winner has won twice running. */
  private int runnerUp = NONE;

  private boolean started;

  /**
   * @param advance moves a source to its next item, and says if there was one
   */
  Interleaving(List<T> sources, Comparator<T> order, Predicate<T> advance) {
    this.sources = sources.stream().filter(advance).toList();
    this.order = order;
    this.advance = advance;
    losers = new int[this.sources.size()];
    winner = losers.length == 0 ? NONE : playAll(1);
  }

  private int playAll(int match) {
    if (match >= losers.length) {
      return match - losers.length;
    }
    losers[match] = playAll(2 * match);
    return play(match, playAll(2 * match + 1));
  }

  private int play(int match, int challenger) {
    int holder = losers[match];
    if (!beats(holder, challenger)) {
      return challenger;
    }
    losers[match] = challenger;
    return holder;
  }

  private boolean beats(int one, int other) {
    return one != NONE
        && (other == NONE || order.compare(sources.get(one), sources.get(other)) < 0);
  }

  /** The source that is on the next item, or null at the end. */
  @Nullable T next() {
    if (started && winner != NONE) {
      int moved = advance.test(sources.get(winner)) ? winner : NONE;
      if (runnerUp == NONE || beats(runnerUp, moved)) {
        replay(moved);
      }
    }
    started = true;
    return winner == NONE ? null : sources.get(winner);
  }

  private void replay(int moved) {
    int first = (winner + losers.length) / 2;
    winner = moved;
    for (int match = first; match > 0; match /= 2) {
      winner = play(match, winner);
    }
    runnerUp = NONE;
    for (int match = first; match > 0 && winner == moved; match /= 2) {
      runnerUp = beats(losers[match], runnerUp) ? losers[match] : runnerUp;
    }
  }
}
