package dev.hindsight.rdf;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.api.ExpansionApi;
import jakarta.json.JsonArray;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Hears which keys Titanium drops, which it tells only to its log. */
final class UndefinedKeys {
  private static final ScopedValue<Consumer<String>> LISTENER = ScopedValue.newInstance();
  private static final Logger LOG =
      Logger.getLogger("com.apicatalog.jsonld.expansion.ObjectExpansion1314");

  static {
    LOG.setLevel(Level.WARNING);
    LOG.setFilter(
        entry -> {
          if (LISTENER.isBound() && entry.getMessage().startsWith("An undefined term")) {
            LISTENER.get().accept(String.valueOf(entry.getParameters()[0]));
          }
          return false;
        });
  }

  private UndefinedKeys() {}

  static JsonArray expand(ExpansionApi expansion, Consumer<String> listener) throws JsonLdError {
    return ScopedValue.where(LISTENER, listener)
        .call(expansion.undefinedTermsPolicy(JsonLdOptions.ProcessingPolicy.Warn)::get);
  }
}
