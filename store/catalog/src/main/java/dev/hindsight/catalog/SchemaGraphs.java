package dev.hindsight.catalog;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The setting that names the graphs from which reasoning takes its schema. */
public final class SchemaGraphs {
  public static final String SETTING = "schema-graphs/v1";

  private SchemaGraphs() {}

  /** Null if none is set, so that every graph counts. */
  public static @Nullable List<Term> in(Catalog catalog) {
    String listed = catalog.settings().get(SETTING);
    return listed == null ? null : Stream.of(listed.split(" ")).map(Term::iri).toList();
  }

  /** Refuses a graph that no store has, since a misspelt name would end all reasoning unnoticed. */
  public static void requireKnown(List<Term> graphs, Catalog catalog) {
    for (Term graph : graphs) {
      if (catalog.holders(graph) == 0) {
        throw new HindsightException(
            ErrorCode.BAD_REQUEST,
            "the cluster has no graph %s to take the schema from; check its name, or load it first"
                .formatted(graph));
      }
    }
  }

  public static Change.Setting asSetting(List<Term> graphs) {
    return new Change.Setting(
        SETTING, graphs.stream().map(Term::text).distinct().collect(Collectors.joining(" ")));
  }
}
