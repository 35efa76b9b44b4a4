package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.sources.Refresher;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.sources.SourceOrder;
import dev.hindsight.gateway.sources.StatusBoard;
import dev.hindsight.gateway.write.StandbyGate;
import dev.hindsight.gateway.write.UploadedFiles;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** {@code /sources}: lists, sets, refreshes and removes the sources that stores follow. */
public record SourceRoutes(Refresher refresher, StatusBoard board, String self) {
  void serve(Call call) {
    Exchange exchange = call.exchange();
    List<String> path = Route.segments(exchange, 2);
    if (path.isEmpty()) {
      exchange.allow("GET", "HEAD");
      exchange.response().json(200, describe(call, Source.allIn(call.catalog())));
    } else if (path.size() == 2 && path.getLast().equals("refresh")) {
      exchange.allow("POST");
      refresh(call, path.getFirst());
    } else if (path.size() == 2) {
      throw Route.notFound(exchange);
    } else {
      exchange.allow("GET", "HEAD", "PUT", "DELETE");
      switch (exchange.method()) {
        case "PUT" -> set(call, path.getFirst());
        case "DELETE" -> remove(call, path.getFirst());
        default -> show(call, path.getFirst());
      }
    }
  }

  /** Describes the sources of stores that the caller may read. */
  private List<Map<String, Object>> describe(Call call, List<Source> sources) {
    List<Source> visible =
        sources.stream()
            .filter(each -> call.rights().canRead(each.storeIn(call.catalog()).id()))
            .toList();
    if (!visible.isEmpty()) {
      call.exchange().await(board.update(call.catalog()));
    }
    return visible.stream().map(board::describe).toList();
  }

  private void show(Call call, String name) {
    Source source = Source.of(call.catalog(), name);
    List<Map<String, Object>> found = describe(call, source == null ? List.of() : List.of(source));
    if (found.isEmpty()) {
      throw Route.notFound(call.exchange());
    }
    call.exchange().response().json(200, found.getFirst());
  }

  private void refresh(Call call, String name) {
    call.rights().writableStore(call.catalog().layout(), name);
    StandbyGate.pass(call);
    call.exchange()
        .limitTo(call.parameters().millis("timeout", UploadedFiles.USUAL_TIMEOUT_MILLIS));
    Refresher.Done done = refresher.refresh(call, name);
    call.exchange().response().header(Call.VERSION, done.version());
    call.exchange().response().send(200, "application/json", done.description());
  }

  private void set(Call call, String name) {
    Exchange exchange = call.exchange();
    requireAdmin(call, name);
    SourceOrder order = SourceOrder.read(exchange.bytes());
    Catalog catalog = call.renewCatalog();
    if (catalog.level() < FollowedStores.LEVEL) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "sources need level 3; finish the upgrade with 'hindsight cluster upgrade --finish'");
    }
    if (catalog.layout().shardsOf(requireAdmin(call, name).id()).isEmpty()) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
    }
    Source before = Source.of(catalog, name);
    boolean keepsCredential =
        before != null
            && before.order().readsSameAs(order)
            && Objects.equals(before.order().credentialFile(), order.credentialFile());
    // The file may be another team's, and would be sent to an address that the caller has chosen.
    call.rights()
        .require(
            order.credentialFile() == null
                || keepsCredential
                || call.rights().admin() == Rights.ALL,
            "name a credential file, which takes admin on every store");
    exchange.await(
        CompletableFuture.runAsync(
            () -> call.backend().fetcher().check(order.address()), call.backend().workers()));
    exchange.notes().putAll(Json.object("store", name, "source", order));
    Source source = Source.ordered(name, order, before, self);
    if (before == null || !before.order().equals(order)) {
      amend(call, source.asSetting());
    }
    exchange.response().json(200, board.describe(source));
  }

  private static void remove(Call call, String name) {
    requireAdmin(call, name);
    Source.required(call.catalog(), name);
    call.exchange().notes().put("store", name);
    long version = amend(call, new Change.Setting(Source.keyOf(name), ""));
    call.exchange().response().json(200, Map.of("version", version));
  }

  private static Store requireAdmin(Call call, String name) {
    Store store = call.rights().writableStore(call.catalog().layout(), name);
    call.rights().require((call.rights().admin() & store.mask()) != 0, "administer store " + name);
    return store;
  }

  /**
   * It is refused if the caller's token has ended, or the source has changed, since the snapshot.
   */
  private static long amend(Call call, Change.Setting setting) {
    Catalog catalog = call.catalog();
    List<ReadSet.Setting> expected =
        new ArrayList<>(call.backend().callers().grounds(call.caller(), catalog));
    expected.add(ReadSet.Setting.in(catalog, setting.key()));
    call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    long version = Fiber.await(call.backend().ledger().amend(setting.onlyIf(expected, catalog)));
    call.exchange().response().header(Call.VERSION, version);
    return version;
  }
}
