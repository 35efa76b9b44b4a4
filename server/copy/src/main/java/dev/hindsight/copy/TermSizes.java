package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The bytes that one predicate's subjects and objects each take in a dictionary, as a replica
 * samples them. The catalog counts terms, but a title takes five times what a number does.
 */
public record TermSizes(double subject, double object) {
  /** For a predicate that was not sampled. */
  public static final TermSizes USUAL = new TermSizes(1, 7);

  static final int REQUEST = 2;

  private static final int MOST_PREDICATES = 256;
  private static final int SAMPLED_ROWS = 48;
  private static final long ANSWER_MILLIS = 3_000;

  /** A term's place in its block. */
  private static final double FIXED_BYTES = 1.5;

  /** What coding leaves of text. */
  private static final double CODED_SHARE = 0.45;

  /** For a term that differs from its neighbours only in a number. */
  private static final double NUMBERED_BYTES = 0.5;

  /** A term keeps what it does not share with the first of its block, about so far back. */
  private static final int USUAL_DISTANCE = 8;

  /** Asks one replica about a store's largest predicates. */
  public static CompletableFuture<Map<Term, TermSizes>> ask(
      Network network, Catalog catalog, int store) {
    List<Term> predicates =
        catalog.summary().predicates().stream()
            .filter(predicate -> (catalog.summary().stores(predicate) >>> store & 1) != 0)
            .sorted(Comparator.comparingLong(each -> -catalog.counts(store, each).triples()))
            .limit(MOST_PREDICATES)
            .toList();
    Shard shard = any(catalog.layout().shardsOf(store));
    Encoder request = new Encoder().number(REQUEST).number(shard.id());
    request.number(catalog.timeline().name()).number(catalog.version());
    request.number(catalog.lastCommit(shard.id())).list(predicates, Encoder::term);
    return network
        .call(any(shard.nodes()), Service.SEGMENTS, request.toBytes(), ANSWER_MILLIS)
        .thenApply(
            reply -> {
              Decoder in = new Decoder(reply);
              Map<Term, TermSizes> sizes = new HashMap<>();
              predicates.forEach(each -> sizes.put(each, new TermSizes(in.real(), in.real())));
              return sizes;
            });
  }

  private static <T> T any(List<T> some) {
    return some.get(ThreadLocalRandom.current().nextInt(some.size()));
  }

  /** Answers the rest of a request. It blocks. */
  static byte[] answer(ShardViews shards, Decoder in) {
    try (ShardView view =
        Fiber.await(shards.open(in.natural(), in.number(), in.number(), in.number()))) {
      Encoder out = new Encoder();
      for (Term predicate : in.list(Decoder::term)) {
        TermSizes sizes = sample(view, predicate);
        out.real(sizes.subject).real(sizes.object);
      }
      return out.toBytes();
    }
  }

  static TermSizes sample(ShardView view, Term predicate) {
    int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
    if (id == ShardView.ANY) {
      return USUAL;
    }
    int[] subjects = new int[SAMPLED_ROWS];
    int[] objects = new int[SAMPLED_ROWS];
    ShardView.Cursor cursor = view.cursor();
    cursor.seekTriples(ShardView.ANY, id, ShardView.ANY, null);
    int count = cursor.next(subjects, null, objects, null, 0, SAMPLED_ROWS);
    return count == 0
        ? USUAL
        : new TermSizes(meanBytes(view, subjects, count), meanBytes(view, objects, count));
  }

  /** Neighbouring ids are mostly neighbours in one dictionary. */
  private static double meanBytes(ShardView view, int[] ids, int count) {
    Slice term = new Slice();
    Slice earlier = new Slice();
    double[] bytes = new double[count];
    for (int i = 0; i < count; i++) {
      view.read(ids[i], term);
      view.read(Math.max(1, ids[i] - USUAL_DISTANCE), earlier);
      int shared =
          Arrays.mismatch(
              term.array(),
              term.offset(),
              term.end(),
              earlier.array(),
              earlier.offset(),
              earlier.end());
      int own = term.offset() + Math.max(0, shared);
      boolean numbered =
          IntStream.range(own, term.end()).allMatch(at -> Character.isDigit(term.array()[at]));
      bytes[i] = numbered ? NUMBERED_BYTES : FIXED_BYTES + CODED_SHARE * (term.end() - own);
    }
    // The first terms of a namespace share nothing with those before them.
    Arrays.sort(bytes);
    return Arrays.stream(bytes, count / 4, count - count / 4).average().orElseThrow();
  }
}
