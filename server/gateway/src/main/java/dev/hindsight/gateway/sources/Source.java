package dev.hindsight.gateway.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.outbound.Credential;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store's source, as the ledger keeps it.
 *
 * @param id random, and the same until the store follows other data
 * @param gateway the one that refreshes it
 * @param term random, and new at each change. So a gateway that has lost the source and got it back
 *     cannot commit what it fetched before
 */
public record Source(String store, SourceOrder order, long id, String gateway, long term) {
  private record Known(Map<String, String> settings, List<Source> sources) {}

  /** Every query asks, and a process almost always has one cluster. */
  private static volatile Known last = new Known(Map.of(), List.of());

  /** The sources in a snapshot, by their stores' names. */
  @SuppressWarnings("ReferenceEquality") // The settings are one object until one of them changes.
  public static List<Source> allIn(Catalog catalog) {
    if (!FollowedStores.hasAny(catalog)) {
      return List.of();
    }
    Known known = last;
    if (known.settings != catalog.settings()) {
      known =
          new Known(
              catalog.settings(),
              catalog.layout().liveStores().stream()
                  .flatMap(each -> Stream.ofNullable(catalog.settings().get(keyOf(each.name()))))
                  .map(text -> Json.readStored(text, Source.class))
                  .sorted(Comparator.comparing(Source::store))
                  .toList());
      last = known;
    }
    return known.sources;
  }

  public static @Nullable Source of(Catalog catalog, String store) {
    return allIn(catalog).stream()
        .filter(each -> each.store.equals(store))
        .findFirst()
        .orElse(null);
  }

  /** As {@link #of}, but it fails if the store follows none. */
  public static Source required(Catalog catalog, String store) {
    Source source = of(catalog, store);
    if (source == null) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "store " + store + " follows no source");
    }
    return source;
  }

  /** The credential of a source with exactly this endpoint, if there is one. It blocks. */
  public static @Nullable Credential credentialFor(@Nullable Catalog catalog, String endpoint) {
    for (Source source : catalog == null ? List.<Source>of() : allIn(catalog)) {
      if (endpoint.equals(source.order.endpoint()) && source.order.credentialFile() != null) {
        return source.order.credential();
      }
    }
    return null;
  }

  public static String keyOf(String store) {
    return FollowedStores.PREFIX + store;
  }

  /** The source that an order makes of a store's present one, if it has any. */
  public static Source ordered(
      String store, SourceOrder order, @Nullable Source before, String gateway) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return before != null && before.order.readsSameAs(order)
        ? new Source(store, order, before.id, before.gateway, random.nextLong())
        : new Source(store, order, random.nextLong(), gateway, random.nextLong());
  }

  /** Gives it to a gateway under a new term, unless it has changed since a snapshot. */
  Change takeover(String taker, Catalog snapshot) {
    return new Source(store, order, id, taker, ThreadLocalRandom.current().nextLong())
        .asSetting()
        .onlyIf(List.of(ReadSet.Setting.in(snapshot, keyOf(store))), snapshot);
  }

  public Store storeIn(Catalog catalog) {
    return requireNonNull(catalog.layout().store(store));
  }

  public Change.Setting asSetting() {
    return new Change.Setting(keyOf(store), new String(Json.write(this), UTF_8));
  }
}
