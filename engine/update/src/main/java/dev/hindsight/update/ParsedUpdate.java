package dev.hindsight.update;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Region;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.sparql.Queries;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.update.Update;

/** An update's operations. It can be evaluated any number of times. */
public final class ParsedUpdate {
  private final Consumer<UpdateRun> operations;
  private final Set<Region> likelyReads;

  private ParsedUpdate(Consumer<UpdateRun> operations, Set<Region> likelyReads) {
    this.operations = operations;
    this.likelyReads = likelyReads;
  }

  /** Once the text has proved sound, it asks whether the request names a dataset beside it. */
  public static ParsedUpdate of(String text, BooleanSupplier namesDataset) {
    Optional<List<DataUpdates.Operation>> plain = DataUpdates.parse(text, Template.NO_GRAPH);
    if (plain.isPresent()) {
      requireDatasetHeeded(namesDataset.getAsBoolean(), List.of());
      return new ParsedUpdate(run -> plain.get().forEach(run::apply), Set.of());
    }
    List<Update> operations = Queries.parseUpdate(text).getOperations();
    requireDatasetHeeded(namesDataset.getAsBoolean(), operations);
    return new ParsedUpdate(
        run -> {
          for (int i = 0; i < operations.size(); i++) {
            run.apply(operations.get(i), i == operations.size() - 1);
          }
        },
        Modification.likelyReads(operations));
  }

  /** What its WHERE clauses may read. */
  public Set<Region> likelyReads() {
    return likelyReads;
  }

  public void evaluate(UpdateContext context, Pending pending, Overflow overflow) {
    operations.accept(new UpdateRun(context, pending, overflow));
  }

  /** The dataset is that of a WHERE. It must not be taken to limit what else an update removes. */
  private static void requireDatasetHeeded(boolean namesDataset, List<Update> operations) {
    if (namesDataset
        && (operations.stream()
                .noneMatch(
                    each -> each instanceof UpdateModify || each instanceof UpdateDeleteWhere)
            || operations.stream()
                .anyMatch(
                    each ->
                        each instanceof UpdateDataDelete delete
                            && !delete.getQuads().stream().allMatch(Template::namesGraph)))) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "using-graph-uri and using-named-graph-uri apply only to a WHERE; name the graph of"
              + " other operations with GRAPH");
    }
  }
}
