package dev.hindsight.gateway;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.text.index.Searchable;
import org.jspecify.annotations.Nullable;

/** The serving copy as replays read it: their text searches stay out of the metrics. */
record UncountedCopy(ServingCopy real) implements ServingCopy {
  private record Uncounted(State real) implements State {
    @Override
    public Coverage coverage() {
      return real.coverage();
    }

    @Override
    public @Nullable ShardView open(long stores) {
      ShardView view = real.open(stores);
      if (view instanceof Searchable searchable) {
        searchable.leaveUncounted();
      }
      return view;
    }
  }

  @Override
  public State at(Catalog catalog) {
    State state = real.at(catalog);
    return state == State.NONE ? state : new Uncounted(state);
  }

  @Override
  public boolean isBuilt() {
    return real.isBuilt();
  }
}
