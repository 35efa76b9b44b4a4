package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.wire.Fiber;
import java.util.Map;

/**
 * The idempotency keys that go with a backup, so that a write in it is not applied again after a
 * restore. They are hashes, which say nothing of a caller or a request.
 */
final class KeyRoutes {
  private KeyRoutes() {}

  static void serve(Call call) {
    Exchange exchange = call.exchange();
    Route.segments(exchange, 0);
    exchange.allow("GET", "POST");
    exchange.response().json(200, exchange.method().equals("GET") ? list(call) : remember(call));
  }

  private static Map<String, byte[]> list(Call call) {
    Catalog catalog = call.catalog();
    call.rights()
        .require(
            catalog.layout().liveStores().stream()
                .allMatch(store -> call.rights().canRead(store.id())),
            "read every store");
    String text = call.parameters().required("version");
    long version = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
    if (version < 0 || version > catalog.version()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "version is a number from 0 to " + catalog.version());
    }
    return Map.of("keys", call.exchange().await(call.backend().ledger().keys(version)));
  }

  private static Map<String, Long> remember(Call call) {
    call.rights().requireAdmin();
    WriteKind.OTHER_ADMINISTRATION.check(call.exchange());
    byte[] keys = call.exchange().bytes();
    if (keys.length % KeyTable.KEY_BYTES != 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a key has " + KeyTable.KEY_BYTES + " bytes, and the body is not whole keys");
    }
    call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    Outcome outcome = Fiber.await(call.backend().ledger().submit(new Command.Remember(keys)));
    if (outcome instanceof Outcome.Unwitnessed unsafe) {
      throw new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, unsafe.message());
    }
    return Map.of("version", ((Outcome.Committed) outcome).version());
  }
}
