package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A member or a keeper. One node may be both, with a log for each. */
public record LogOwner(String node, Service service) {
  public static LogOwner member(String node) {
    return new LogOwner(node, Service.LEDGER);
  }

  public static LogOwner keeper(String node) {
    return new LogOwner(node, Service.KEEPER);
  }

  public static LogOwner gateway(String node) {
    return new LogOwner(node, Service.HIGH_WATER);
  }

  public <T> CompletableFuture<T> call(
      Network network, Encoder request, long millis, Function<Decoder, T> reader) {
    return network
        .call(node, service, request.toBytes(), millis)
        .thenApply(reply -> reader.apply(new Decoder(reply)));
  }

  /** Asks all at once. Gives the answers by node, once each has answered or failed. */
  public static <T> CompletableFuture<Map<String, T>> askAll(
      Network network,
      Stream<LogOwner> owners,
      Encoder request,
      long millis,
      Function<Decoder, T> reader) {
    Map<String, T> answers = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            owners
                .map(
                    owner ->
                        owner
                            .call(network, request, millis, reader)
                            .thenAccept(answer -> answers.put(owner.node, answer)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> new TreeMap<>(answers));
  }

  /**
   * Asks all at once. Gives true as soon as enough answers pass a test, or false after the last.
   */
  public static CompletableFuture<Boolean> agree(
      Network network,
      Stream<LogOwner> owners,
      Encoder request,
      long millis,
      int enough,
      Predicate<Decoder> test) {
    return agree(owners.map(owner -> owner.call(network, request, millis, test::test)), enough);
  }

  /** The same for calls that are made otherwise. */
  public static CompletableFuture<Boolean> agree(
      Stream<CompletableFuture<Boolean>> answers, int enough) {
    CompletableFuture<Boolean> agreed = new CompletableFuture<>();
    AtomicInteger missing = new AtomicInteger(enough);
    if (enough == 0) {
      agreed.complete(true);
    }
    CompletableFuture.allOf(
            answers
                .map(
                    answer ->
                        answer.thenApply(
                            yes -> yes && missing.decrementAndGet() == 0 && agreed.complete(true)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> agreed.complete(false));
    return agreed;
  }
}
