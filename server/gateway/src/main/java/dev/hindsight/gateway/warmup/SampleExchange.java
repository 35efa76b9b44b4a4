package dev.hindsight.gateway.warmup;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a gateway that has no history of its own that of another gateway. */
public final class SampleExchange {
  private static final Logger LOG = LoggerFactory.getLogger(SampleExchange.class);
  private static final int MOST_ASKED = 3;
  private static final long ANSWER_MILLIS = 2000;

  private final Network network;
  private final Supplier<List<String>> gateways;
  private final QuerySampler sampler;

  /** Starts to answer other gateways, on the workers' threads. */
  public SampleExchange(
      Network network,
      LedgerClient ledger,
      Supplier<List<String>> gateways,
      QuerySampler sampler,
      Executor workers) {
    this.network = network;
    this.gateways = gateways;
    this.sampler = sampler;
    network.serve(
        Service.QUERY_SAMPLE,
        _ ->
            CompletableFuture.supplyAsync(
                () -> {
                  Catalog known = ledger.latest();
                  if (known == null) {
                    throw new HindsightException(ErrorCode.NOT_READY, "it has no catalog yet");
                  }
                  return sampler.encoded(known);
                },
                workers));
  }

  QuerySampler sampler() {
    return sampler;
  }

  /** Asks a few other gateways at once, and takes their samples until it has enough. It blocks. */
  void fetchIfLacking(Catalog catalog) {
    sampler.tend(catalog);
    if (isEnough() || !sampler.trustsPeers(catalog)) {
      return;
    }
    List<String> peers = new ArrayList<>(gateways.get());
    peers.remove(network.self());
    Collections.shuffle(peers);
    List<CompletableFuture<byte[]>> answers =
        peers.stream()
            .limit(MOST_ASKED)
            .map(peer -> network.callApart(peer, Service.QUERY_SAMPLE, new byte[0], ANSWER_MILLIS))
            .toList();
    for (int at = 0; at < answers.size() && !isEnough(); at++) {
      try {
        var _ = sampler.take(new Decoder(Fiber.await(answers.get(at))), catalog);
      } catch (HindsightException failure) {
        LOG.debug("{} gave no sample of queries: {}", peers.get(at), failure.getMessage());
      }
    }
  }

  private boolean isEnough() {
    return sampler.answered() >= QuerySampler.LEAST_QUERIES;
  }
}
