package dev.hindsight.gateway.write;

import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.Queries;
import dev.hindsight.update.Modification;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.update.Update;

/** Explains an update, and writes nothing. So each WHERE sees none of the earlier operations. */
public final class UpdatePlans {
  private UpdatePlans() {}

  /** Each operation's name, and what {@code explainer} says of its WHERE if it has one. */
  public static List<Map<String, Object>> explain(
      Call call, List<Update> operations, Function<Query, Map<String, Object>> explainer) {
    return operations.stream().map(each -> explainOne(call, each, explainer)).toList();
  }

  private static Map<String, Object> explainOne(
      Call call, Update operation, Function<Query, Map<String, Object>> explainer) {
    Fiber.maybeYield();
    call.exchange().check();
    Map<String, Object> report = Json.object("operation", nameOf(operation));
    if (Modification.spelledOut(operation) instanceof UpdateModify modify) {
      Modification parts = Modification.of(modify, CallContext.datasetOf(call));
      try (Pending unused = new Pending(call.exchange().memory())) {
        Map<String, Object> plan =
            explainer.apply(call.queries().query(parts.where(), parts.dataset(), unused));
        plan.put("names", Queries.namesIn(modify.getWherePattern(), parts.variables()));
        report.put("where", plan);
      }
    }
    return report;
  }

  private static String nameOf(Update operation) {
    return switch (operation) {
      case UpdateDataInsert _ -> "INSERT DATA";
      case UpdateDataDelete _ -> "DELETE DATA";
      case UpdateDeleteWhere _ -> "DELETE WHERE";
      case UpdateModify modify when !modify.hasDeleteClause() -> "INSERT";
      case UpdateModify modify -> modify.hasInsertClause() ? "DELETE/INSERT" : "DELETE";
      // Jena names the others for their keywords: UpdateLoad, UpdateDrop and so on.
      default ->
          operation.getClass().getSimpleName().replace("Update", "").toUpperCase(Locale.ROOT);
    };
  }
}
