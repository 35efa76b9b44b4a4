package dev.hindsight.gateway.routes;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.history.QueryHistory;
import dev.hindsight.gateway.history.Report;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code /history}: what the calls of each name have cost, on all gateways. */
public final class HistoryRoutes {
  private final Network network;
  private final Supplier<List<String>> gateways;
  private final QueryHistory history;

  /** Begins to answer the other gateways. */
  public HistoryRoutes(
      Network network, Supplier<List<String>> gateways, QueryHistory history, Executor workers) {
    this.network = network;
    this.gateways = gateways;
    this.history = history;
    network.serve(
        Service.QUERY_HISTORY,
        question -> CompletableFuture.supplyAsync(() -> history.answer(question), workers));
  }

  QueryHistory history() {
    return history;
  }

  /** With no name, it answers for all. */
  void serve(Call call, @Nullable String name) {
    Exchange exchange = call.exchange();
    byte[] question =
        QueryHistory.question(
            call.rights().admin() == Rights.ALL ? null : call.caller().identity(), name);
    // Gateways of an earlier release know no such question.
    Map<String, byte[]> parts =
        network.level() >= Release.THIRD_LEVEL
            ? new OtherGateways(network, gateways).ask(Service.QUERY_HISTORY, question)
            : Map.of();
    List<String> silent =
        gateways.get().stream()
            .filter(each -> !each.equals(network.self()) && !parts.containsKey(each))
            .toList();
    boolean readsAll = call.rights().readsAll();
    try (MemoryAccount.Holding held = exchange.memory().open()) {
      // A period takes about eight times as much of the heap as of a message.
      held.resize(8 * parts.values().stream().mapToLong(part -> part.length).sum());
      List<Map<String, Object>> queries =
          Fiber.offload(
              Long.MAX_VALUE,
              () -> {
                Report report = new Report(readsAll);
                report.add(history.answer(question));
                parts.values().forEach(report::add);
                return report.describe(Time.epochMillis(), name != null);
              });
      exchange.response().json(200, Json.object("queries", queries, "silent", silent));
    }
  }
}
