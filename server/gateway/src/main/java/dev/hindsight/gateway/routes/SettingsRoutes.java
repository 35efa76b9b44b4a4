package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.named.Definitions;
import dev.hindsight.gateway.sources.LastRefreshes;
import dev.hindsight.gateway.sources.Source;
import dev.hindsight.gateway.write.RestoredState;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * {@code /settings}: those that travel with the data, from one snapshot, as far as the caller may
 * see them. It parses no named query, so none can stop a backup.
 */
record SettingsRoutes(
    GraphRoutes graphs, CopyRoutes copies, LastRefreshes refreshes, Readiness readiness) {
  /** The answer leaves the settings out if their digest is the {@code known} one. */
  void show(Call call) {
    String known = call.parameters().one("known");
    Reading reading = read(call);
    if (!reading.digest.equals(known) && !reading.sources.isEmpty()) {
      // A refresh may have ended since this gateway last asked.
      call.exchange().await(refreshes.board().update(call.catalog()));
      call.renewCatalog();
      reading = read(call);
    }
    Catalog catalog = call.catalog();
    Map<String, Object> answer =
        Json.object(
            "era", catalog.timeline().era(),
            "version", catalog.version(),
            "level", catalog.level(),
            "gateways", readiness.gateways(),
            "digest", reading.digest);
    answer.put("primaryVersion", RestoredState.settingsVersion(catalog).text());
    long characters = 0;
    if (!reading.digest.equals(known)) {
      characters = reading.queries.stream().mapToLong(each -> 200 + each.value().length()).sum();
      call.exchange().memory().hold().resize(6 * characters);
      reading.names.put("sources", reading.sources);
      reading.names.put("queries", reading.queries.stream().map(SettingsRoutes::describe).toList());
      answer.put("settings", reading.names);
    }
    byte[] document = Fiber.offload(characters, () -> Json.write(answer));
    call.exchange().response().send(200, HttpHeaderValues.APPLICATION_JSON, document);
  }

  private record Reading(
      Map<String, Object> names,
      List<Map<String, Object>> sources,
      List<Definitions.Stored> queries,
      String digest) {}

  private Reading read(Call call) {
    Catalog catalog = call.catalog();
    Rights rights = call.rights();
    List<String> stores =
        catalog.layout().liveStores().stream()
            .filter(store -> rights.canRead(store.id()))
            .map(Store::name)
            .toList();
    // The names of its graphs may belong to any store.
    List<Term> schema = rights.read() == Rights.ALL ? SchemaGraphs.in(catalog) : null;
    Map<String, Object> names =
        Json.object(
            "stores", stores,
            "graphBases", graphs.bases(call),
            "noCopy",
                stores.stream()
                    .filter(copies.confinement().asOf(catalog).stores()::contains)
                    .toList(),
            "schema",
                requireNonNullElse(schema, List.<Term>of()).stream().map(Term::text).toList());
    List<Source> visible =
        Source.allIn(catalog).stream().filter(each -> stores.contains(each.store())).toList();
    List<LastRefreshes.Described> sources =
        visible.stream().map(each -> refreshes.describe(each, catalog)).toList();
    MessageDigest digest = TokenSecrets.newDigest();
    digest.update(
        Json.write(
            List.of(
                catalog.level(),
                names,
                visible.stream().map(each -> List.of(each.store(), each.order())).toList(),
                sources.stream().map(LastRefreshes.Described::mark).toList())));
    List<Definitions.Stored> queries =
        Fiber.offload(
            catalog.settings().size(),
            () -> {
              List<Definitions.Stored> all = Definitions.storedIn(catalog);
              all.forEach(each -> digest.update(each.brief().getBytes(UTF_8)));
              return all;
            });
    return new Reading(
        names,
        sources.stream().map(LastRefreshes.Described::fields).toList(),
        queries,
        HexFormat.of().formatHex(digest.digest()));
  }

  private static Map<String, Object> describe(Definitions.Stored query) {
    return Json.object("name", query.name(), "owner", query.owner(), "text", query.text());
  }
}
