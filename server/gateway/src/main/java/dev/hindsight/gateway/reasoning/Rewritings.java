package dev.hindsight.gateway.reasoning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.reasoning.Identity;
import dev.hindsight.sparql.reasoning.Rewriting;
import dev.hindsight.sparql.reasoning.Schema;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recent rewritings. Each holds for the summary that it was made with. For any thread. */
final class Rewritings {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 64;

  /** A schema or an identity equals only itself. */
  record Key(
      Schema schema,
      Identity identity,
      long stores,
      boolean holdsSchema,
      String shape,
      List<@Nullable Term> constants) {

    long bytes() {
      return constants.stream().filter(Objects::nonNull).mapToLong(it -> it.bytes().length).sum()
          + 4L * constants.size();
    }
  }

  private record Entry(Rewriting rewriting, WeakReference<Summary> summary) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Key, Entry>weigher(
              (key, entry) ->
                  Math.clamp(key.bytes() + entry.rewriting.bytes(), 0, Integer.MAX_VALUE))
          .build();

  private volatile long bytes;

  Rewriting get(Key key, Summary summary, Supplier<Rewriting> anew) {
    Entry known = entries.getIfPresent(key);
    if (known != null && known.summary.refersTo(summary)) {
      return known.rewriting;
    }
    Rewriting made = anew.get();
    entries.put(key, new Entry(made, new WeakReference<>(summary)));
    weigh();
    return made;
  }

  /** Drops those that would keep a schema or an identity alive. */
  void dropMadeFrom(Object rules) {
    entries
        .asMap()
        .keySet()
        .removeIf(key -> rules.equals(key.schema) || rules.equals(key.identity));
    weigh();
  }

  void clear() {
    entries.invalidateAll();
    weigh();
  }

  long bytes() {
    return bytes;
  }

  private void weigh() {
    bytes = entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
