package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.KeySalts;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.write.RestoredState;
import dev.hindsight.gateway.write.ReturningKeys;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.SharedKeys;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The idempotency keys that go with a backup, so that a write in it is not applied again after a
 * restore. They are hashes: see {@link SharedKeys} for what a limited token is given.
 */
final class KeyRoutes {
  private KeyRoutes() {}

  /** Bare keys, and for each store a set of bits that says which are of its writes. */
  static Map<String, Object> list(Call call) {
    Catalog catalog = call.catalog();
    String only = call.parameters().one("store");
    List<Store> stores =
        catalog.layout().liveStores().stream()
            .filter(store -> only == null || store.name().equals(only))
            .toList();
    call.rights()
        .require(
            only == null
                ? call.rights().readsAll()
                : stores.stream().anyMatch(store -> call.rights().canRead(store.id())),
            only == null ? "read every store" : "read store " + only);
    String text = call.parameters().required("version");
    long version = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
    if (version < 0 || version > catalog.version()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "version is a number from 0 to " + catalog.version());
    }
    long live = catalog.layout().liveStores().stream().mapToLong(Store::mask).sum();
    byte[] known = call.exchange().await(call.backend().ledger().keys(version));
    boolean spreads = only != null && call.rights().readsAll();
    byte[] keys =
        SharedKeys.counted(
            spreads ? SharedKeys.spread(known, live) : known, live, call.rights().read());
    long[] masks = KeyTable.storesOf(keys);
    int[] given =
        IntStream.range(0, masks.length)
            .filter(key -> only == null || (masks[key] & stores.getFirst().mask()) != 0)
            .toArray();
    Map<String, byte[]> places = new LinkedHashMap<>();
    for (Store store : stores) {
      BitSet own = new BitSet();
      IntStream.range(0, given.length)
          .filter(place -> (masks[given[place]] & store.mask()) != 0)
          .forEach(own::set);
      places.put(store.name(), own.toByteArray());
    }
    // Asked for second, so that a key which expires in between is given twice, and not left out.
    byte[] expired =
        call.rights().readsAll() && catalog.level() >= Release.SECOND_LEVEL
            ? call.exchange().await(call.backend().ledger().expiredKeys(version))
            : new byte[0];
    return Map.of(
        "expired",
        KeyTable.expiredInParts(expired),
        "keys",
        KeyTable.select(keys, KeyTable.KEY_BYTES, IntStream.of(given)),
        "stores",
        places,
        "salts",
        KeySalts.shownTo(call.rights(), catalog));
  }

  /** Below level 2 a ledger keeps none. */
  static void rememberExpired(Call call) {

    byte[] hashes = call.exchange().bytes();
    if (hashes.length % Long.BYTES != 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "an expired key has 8 bytes, and the body is not whole keys");
    }
    boolean kept = call.catalog().level() >= Release.SECOND_LEVEL;
    call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    if (kept
        && call.exchange().await(call.backend().ledger().submit(new Command.Expire(hashes)))
            instanceof Outcome.Refused refused) {
      throw new HindsightException(ErrorCode.NOT_READY, refused.message());
    }
    call.exchange().response().json(200, Map.of("expired", kept ? hashes.length / Long.BYTES : 0));
  }

  static void rememberSalts(Call call) {

    List<String> salts = new String(call.exchange().bytes(), UTF_8).lines().toList();
    KeySalts.requireWellFormed(salts);
    call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    call.backend().callers().salts().add(salts);
    call.exchange().response().json(200, Map.of("salts", salts.size()));
  }

  static Map<String, Long> remember(Call call) {

    long stores =
        Store.maskOf(
            call.parameters().all("store").stream()
                .map(name -> call.rights().writableStore(call.catalog().layout(), name).id())
                .toList());
    byte[] keys = call.exchange().bytes();
    if (keys.length % KeyTable.BARE_KEY_BYTES != 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a key has " + KeyTable.BARE_KEY_BYTES + " bytes, and the body is not whole keys");
    }
    RestoredState.separateKeys(call);
    call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
    return Map.of("version", ReturningKeys.remember(call, keys, stores));
  }
}
