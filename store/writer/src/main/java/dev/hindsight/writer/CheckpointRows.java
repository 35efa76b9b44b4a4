package dev.hindsight.writer;

import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LoadStatistics;
import dev.hindsight.storage.SegmentCensus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What a shard held at a kept version, as a segment file. A graph whose name the repair of {@link
 * LegacyStrayGraphs} has since left with another store gets a new one.
 */
record CheckpointRows(Path file, LoadStatistics statistics, Map<Term, Term> newNames) {
  /** Reads the file through, and enters its graphs in a load. */
  static CheckpointRows survey(Path file, Store store, Predicate<Term> taken, LoadGraphs graphs)
      throws IOException {
    Map<Term, Term> newNames = new HashMap<>();
    LoadStatistics statistics =
        SegmentCensus.of(
            file,
            LoadContents.DETAILED_PREDICATES,
            graph -> {
              if (taken.test(graph)) {
                newNames.put(graph, LegacyStrayGraphs.recovered(store, graph));
              }
              Term name = newNames.getOrDefault(graph, graph);
              if (graphs.enter(name, false) != store.id()) {
                throw new HindsightException(
                    ErrorCode.CONFLICT,
                    "the kept graph %s now lives in another store; empty it there, and take its name back with /claim?store=%s&take=true"
                        .formatted(name, store.name()));
              }
            });
    return new CheckpointRows(file, statistics, newNames);
  }

  /** Gives its quads under the new names. It stops if the check throws. */
  void readRenamed(Consumer<Quad> sink, Runnable check) throws IOException {
    SegmentQuads.read(
        file,
        quad -> {
          check.run();
          Term graph = newNames.getOrDefault(quad.graph(), quad.graph());
          sink.accept(new Quad(quad.subject(), quad.predicate(), quad.object(), graph));
        });
  }
}
