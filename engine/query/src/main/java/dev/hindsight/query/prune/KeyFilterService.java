package dev.hindsight.query.prune;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.operators.KeyFilter;
import dev.hindsight.quads.KeyHashes;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A replica's side of {@link KeyFilters}: builds them, one at a time and off its event loops. */
public final class KeyFilterService {
  private static final int MAX_QUEUED = 64;

  private KeyFilterService() {}

  public static void start(Network network, ShardViews shards) {
    Executor builder =
        new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED),
            Thread.ofPlatform().daemon().name("key-filters").factory(),
            (_, _) -> {
              throw new HindsightException(
                  ErrorCode.OVERLOADED, "too many key filters are being built");
            });
    network.serve(
        Service.KEY_FILTER,
        request -> {
          Decoder in = new Decoder(request);
          int shard = in.natural();
          long history = in.number();
          long version = in.number();
          long lastCommit = in.number();
          Term predicate = in.term();
          KeyFilters.Kind kind = in.oneOf(KeyFilters.Kind.values());
          int words = in.below(KeyFilter.MAX_WORDS + 1);
          return CompletableFuture.supplyAsync(
              () -> {
                KeyFilter filter = new KeyFilter(words);
                try (ShardView view =
                    Fiber.await(shards.open(shard, history, version, lastCommit))) {
                  switch (kind) {
                    case SUBJECTS -> KeyHashes.ofSubjects(view, predicate, filter::add);
                    case OBJECTS -> KeyHashes.ofObjects(view, predicate, filter::add);
                    case PAIRS -> KeyHashes.ofPairs(view, predicate, filter::add);
                  }
                }
                return filter.toBytes();
              },
              builder);
        });
  }

  static byte[] request(
      Catalog catalog, int shard, Term predicate, KeyFilters.Kind kind, int words) {
    return new Encoder()
        .number(shard)
        .number(catalog.timeline().name())
        .number(catalog.version())
        .number(catalog.lastCommit(shard))
        .term(predicate)
        .number(kind.ordinal())
        .number(words)
        .toBytes();
  }
}
