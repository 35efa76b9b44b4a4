package dev.hindsight.bench.traffic;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** A source of queries. */
public interface Traffic {
  /** For a run that sends no query. */
  Traffic NONE =
      new Traffic() {
        @Override
        public Query next(SplittableRandom random) {
          throw new IllegalStateException("this traffic has no queries");
        }

        @Override
        public List<Query> examples(int each) {
          return List.of();
        }
      };

  /** The next query. It costs no more than an array lookup, as it runs on the driver's loops. */
  Query next(SplittableRandom random);

  /** Queries with known answers that cover every shape, about so many of each. */
  List<Query> examples(int each);

  /** Does ahead of a run the work for so many queries, so that it does not compete with the run. */
  default void prepare(long queries) {}

  /** A new stream of writes, if this traffic has a model to keep their effect known. */
  default Optional<Writes> writes() {
    return Optional.empty();
  }
}
