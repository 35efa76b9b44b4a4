package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.named.Definitions;
import dev.hindsight.gateway.sources.LastRefreshes;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.sources.SourceOrder;
import dev.hindsight.gateway.write.IdempotencyKey;
import dev.hindsight.gateway.write.SettingWriter;
import dev.hindsight.rdf.QuadDifference;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;

/**
 * {@code /claim/KIND}: takes over one setting of a backup's cluster. That cluster has accepted it,
 * so it is not held to the rules and limits for new ones.
 */
record ClaimRoutes(LastRefreshes refreshes, String self) {
  /** For a setting whose value is the body. */
  static void inherit(Call call, String name, ToLongBiFunction<Call, String> setting) {
    Exchange exchange = call.exchange();
    String value = new String(exchange.bytes(), UTF_8);
    long version = setting.applyAsLong(call, value);
    exchange.notes().put(name, value);
    answer(call, version);
  }

  static void query(Call call) {
    String name = call.parameters().required("name");
    String text = new String(call.exchange().bytes(), UTF_8);
    Definitions.requireStorable(name, text);
    call.exchange().notes().put("query", name);
    answer(call, Definitions.inherit(call, name, text, call.parameters().required("owner")));
  }

  /** Its address is checked at each refresh, so a standby has it before that is allowed there. */
  void source(Call call) {
    String store = call.parameters().required("store");
    byte[] body = call.exchange().bytes();
    SourceOrder order = SourceOrder.read(body);
    call.exchange().notes().putAll(Json.object("store", store, "source", order));
    SettingWriter.Edit edit =
        (snapshot, _) -> {
          SourceRoutes.requireFollowable(call, store);
          return Source.ordered(store, order, Source.of(snapshot, store), self).asSetting().value();
        };
    answer(
        call,
        SettingWriter.change(call, Source.keyOf(store), new String(body, UTF_8), edit).version());
  }

  /** Notes a store's last refresh. The gateways keep that, so it takes no version. */
  long refresh(Call call, String store) {
    Duration age = Duration.ofMillis(number(call, "age"));
    QuadDifference.Counts counts =
        new QuadDifference.Counts(
            number(call, "triples"), number(call, "deleted"), number(call, "added"));
    Runnable inherit =
        () -> {
          Source source = Source.required(call.catalog(), store);
          call.exchange().await(refreshes.board().update(call.catalog()));
          call.exchange()
              .await(
                  CompletableFuture.runAsync(
                      () -> refreshes.inherit(source, age, counts), call.backend().workers()));
        };
    return IdempotencyKey.ofAdministration(call, () -> "inherit refresh " + store)
        .once(inherit)
        .orElse(call.catalog().version());
  }

  private static long number(Call call, String name) {
    String text = call.parameters().required(name);
    if (!text.matches("\\d{1,12}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'" + name + "' must be a whole number of up to 12 digits");
    }
    return Long.parseLong(text);
  }

  private static void answer(Call call, long version) {
    call.exchange().response().json(200, Map.of("version", version));
  }
}
