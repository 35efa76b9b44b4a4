package dev.hindsight.query;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.plan.Coverage;
import org.jspecify.annotations.Nullable;

/** A gateway's own merged copy of some of the stores' data. */
public interface ServingCopy {
  ServingCopy NONE = _ -> State.NONE;

  /** The copy as of one version. */
  interface State {
    State NONE =
        new State() {
          @Override
          public Coverage coverage() {
            return Coverage.NONE;
          }

          @Override
          public @Nullable ShardView open(long stores) {
            return null;
          }
        };

    Coverage coverage();

    /**
     * Its rows of the stores in a mask. They are exact only where {@link #coverage} says so. Null
     * if the copy has moved on or failed meanwhile.
     */
    @Nullable ShardView open(long stores);
  }

  /** It never waits. */
  State at(Catalog catalog);

  /** False while it has no data at any version. Asking shows that it is wanted, as a query does. */
  default boolean isBuilt() {
    return this != NONE;
  }
}
