package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that were found to hold under one state of the settings and the layout, which is all
 * that their rights depend on. So they are no more than the settings have. For any thread.
 */
final class TokenCache {
  /** A token that holds, though it may have expired. It is null for the root token. */
  record Standing(@Nullable Token token, Rights rights) {}

  private record State(Map<String, String> settings, Layout layout, Map<String, Standing> byHash) {}

  private volatile State state = new State(Map.of(), Layout.EMPTY, new ConcurrentHashMap<>());

  /** By hash, those known at a snapshot. The caller adds what it finds there. */
  @SuppressWarnings("ReferenceEquality") // Each is one object until it changes.
  Map<String, Standing> at(Catalog catalog) {
    State known = state;
    if (known.settings != catalog.settings() || known.layout != catalog.layout()) {
      known = new State(catalog.settings(), catalog.layout(), new ConcurrentHashMap<>());
      state = known;
    }
    return known.byHash;
  }
}
