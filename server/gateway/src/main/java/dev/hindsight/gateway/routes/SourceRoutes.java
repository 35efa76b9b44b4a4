package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.http.Response;
import dev.hindsight.gateway.sources.Refresher;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.sources.SourceOrder;
import dev.hindsight.gateway.sources.StatusBoard;
import dev.hindsight.gateway.write.IdempotencyKey;
import dev.hindsight.gateway.write.SettingWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code /sources}: lists, sets, refreshes and removes the sources that stores follow. */
public record SourceRoutes(Refresher refresher, StatusBoard board, String self) {
  void list(Call call) {
    call.exchange().response().json(200, describe(call, Source.allIn(call.catalog())));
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

  void show(Call call, String name) {
    Source source = Source.of(call.catalog(), name);
    List<Map<String, Object>> found = describe(call, source == null ? List.of() : List.of(source));
    if (found.isEmpty()) {
      throw Route.notFound(call.exchange());
    }
    call.exchange().response().json(200, found.getFirst());
  }

  /** A repeat with the same key refreshes nothing, since the source may have changed since. */
  void refresh(Call call, String name) {
    call.rights().writableStore(call.catalog().layout(), name);
    List<Refresher.Done> done = new ArrayList<>();
    OptionalLong recorded =
        IdempotencyKey.ofAdministration(call, () -> "refresh " + name)
            .once(() -> done.add(refresher.refresh(call, name)));
    Response response = call.exchange().response();
    if (done.isEmpty()) {
      response.header(Call.VERSION, recorded.orElseThrow()).json(200, present(call, name));
    } else {
      response.header(Call.VERSION, done.getFirst().version());
      response.send(200, "application/json", done.getFirst().description());
    }
  }

  void set(Call call, String name) {
    Exchange exchange = call.exchange();
    requireAdmin(call, name);
    byte[] body = exchange.bytes();
    SourceOrder order = SourceOrder.read(body);
    exchange.notes().putAll(Json.object("store", name, "source", order));
    SettingWriter.change(
        call,
        Source.keyOf(name),
        new String(body, UTF_8),
        (snapshot, stored) -> {
          Source before = Source.of(snapshot, name);
          requireAllowed(call, name, order, before);
          return before != null && before.order().equals(order)
              ? stored
              : Source.ordered(name, order, before, self).asSetting().value();
        });
    exchange.response().json(200, present(call, name));
  }

  /** After a repeat, the store may follow another source than the one that was set, or none. */
  private Map<String, Object> present(Call call, String name) {
    Source source = Source.of(call.renewCatalog(), name);
    return source == null ? Map.of("store", name) : board.describe(source);
  }

  static void requireFollowable(Call call, String name) {
    if (call.catalog().level() < FollowedStores.LEVEL) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "sources need level 3; finish the upgrade with 'hindsight cluster upgrade --finish'");
    }
    if (call.catalog().layout().shardsOf(requireAdmin(call, name).id()).isEmpty()) {
      throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + name);
    }
  }

  private static void requireAllowed(
      Call call, String name, SourceOrder order, @Nullable Source before) {
    requireFollowable(call, name);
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
    call.exchange()
        .await(
            CompletableFuture.runAsync(
                () -> call.backend().fetcher().check(order.address()), call.backend().workers()));
  }

  static void remove(Call call, String name) {
    requireAdmin(call, name);
    call.exchange().notes().put("store", name);
    SettingWriter.Result removed =
        SettingWriter.change(
            call,
            Source.keyOf(name),
            "",
            (snapshot, _) -> {
              Source.required(snapshot, name);
              return null;
            });
    call.exchange().response().json(200, Map.of("version", removed.version()));
  }

  private static Store requireAdmin(Call call, String name) {
    Store store = call.rights().writableStore(call.catalog().layout(), name);
    call.rights().require((call.rights().admin() & store.mask()) != 0, "administer store " + name);
    return store;
  }
}
