package dev.hindsight.query;

import dev.hindsight.core.Terms;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.StepClock;
import dev.hindsight.query.cache.Watch;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a query's solutions. Its methods may wait through {@link Fiber}, and may throw to stop. */
public interface ResultSink {
  /** Drops everything, for trials. */
  ResultSink DISCARD = discarding(null, _ -> {});

  static ResultSink discarding(@Nullable StepClock clock, Consumer<Set<Shortcut>> listener) {
    return new ResultSink() {
      @Override
      public void took(Set<Shortcut> shortcuts) {
        listener.accept(shortcuts);
      }

      @Override
      public @Nullable StepClock clock() {
        return clock;
      }

      @Override
      public void rows(int[][] columns, int count, Terms terms) {}

      @Override
      public boolean reset() {
        return true;
      }
    };
  }

  /** Where to note the time of each step, if that is wanted. */
  default @Nullable StepClock clock() {
    return null;
  }

  /** Names the plan, before its first rows. */
  default void plan(String id, PlanSource source) {}

  /** Says where the rows come from, before the first of them. */
  default void served(Served by) {}

  /** Whether its reader will wait for the answer to change, and so wants to hear of a watch. */
  default boolean wantsWatch() {
    return false;
  }

  /** Says that the rows which follow are all those of a kept result, which has this note. */
  default void kept(RowsNote note) {}

  /** Says what the answer depends on, if the run has noted that. */
  default void watch(Watch watch) {}

  /** Says, at the end of a run, which shortcuts it took in the gateway. */
  default void took(Set<Shortcut> shortcuts) {}

  /**
   * More solutions. The ids hold only during this call.
   *
   * @param columns one for each of the shape's outputs, never null; 0 is unbound
   */
  void rows(int[][] columns, int count, Terms terms);

  /**
   * Forgets all rows so that the query can start again. If some have already left, it changes
   * nothing and returns false.
   */
  boolean reset();
}
