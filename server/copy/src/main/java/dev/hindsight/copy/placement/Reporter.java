package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.ServingCopies;
import dev.hindsight.copy.Sizes;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Answers those who ask a gateway about its copy. Its traffic goes to the first planner that keeps
 * asking, so that at most one planner hears from a majority of the gateways.
 *
 * <p>A request is 0 for a {@link CopyReport} alone, or a planner's place in their list, from 1, for
 * the traffic too.
 */
public final class Reporter {
  private static final long ANSWER_MILLIS = 2_000;

  /** A planner takes over when it has asked so often with no word from the one before. */
  private static final int ASKS_TO_TAKE_OVER = 3;

  private final LedgerClient ledger;
  private final ServingCopies copies;
  private final CopySettings settings;
  private final Demands demands;
  private final Supplier<List<Long>> answers;
  private final Map<Integer, Integer> asks = new LinkedHashMap<>();
  private int planner = 1;

  public Reporter(
      LedgerClient ledger,
      ServingCopies copies,
      CopySettings settings,
      Demands demands,
      Supplier<List<Long>> answers) {
    this.ledger = ledger;
    this.copies = copies;
    this.settings = settings;
    this.demands = demands;
    this.answers = answers;
  }

  /** The reports of those gateways that answer in time. It waits. */
  public static Map<String, CopyReport> survey(Network network, List<String> gateways) {
    return ask(network, gateways, 0, CopyReport::decode);
  }

  static <T> Map<String, T> ask(
      Network network, List<String> gateways, int asker, Function<Decoder, T> reader) {
    byte[] request = new Encoder().number(asker).toBytes();
    Map<String, CompletableFuture<byte[]>> calls = new LinkedHashMap<>();
    gateways.forEach(
        name -> calls.put(name, network.call(name, Service.PLACEMENT, request, ANSWER_MILLIS)));
    Map<String, T> replies = new LinkedHashMap<>();
    calls.forEach(
        (name, call) -> {
          byte[] reply = Fiber.await(call.exceptionally(_ -> new byte[0]));
          if (reply.length > 0) {
            replies.put(name, reader.apply(new Decoder(reply)));
          }
        });
    return replies;
  }

  /** It takes a few milliseconds at most. */
  public byte[] answer(byte[] request) {
    int asker = new Decoder(request).natural();
    CopyReport report = report();
    demands.nearlyFull(report.isNearlyFull());
    Encoder out = report.encode(new Encoder());
    if (asker > 0) {
      if (!follows(asker)) {
        throw new HindsightException(ErrorCode.NOT_READY, "another planner places the copies");
      }
      demands.drain().encode(out);
    }
    return out.toBytes();
  }

  private synchronized boolean follows(int asker) {
    if (asker <= planner || asks.merge(asker, 1, Integer::sum) >= ASKS_TO_TAKE_OVER) {
      planner = asker;
      asks.clear();
    }
    return planner == asker;
  }

  private CopyReport report() {
    Catalog catalog = ledger.latest();
    if (catalog == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "the gateway is starting");
    }
    ServingCopies.Status status = copies.status();
    Sizes sizes = copies.sizes();
    long stores = settings.copiedStores(catalog);
    return new CopyReport(
        settings.limitBytes(),
        stores,
        sizes.bytes(catalog, CopyScope.whole(stores)) <= settings.limitBytes(),
        CopyReport.print(status.scope()),
        status.bytes(),
        status.building() != null,
        CopyReport.print(status.outgrown()),
        CopyReport.print(sizes.measuredScope()),
        sizes.measures(),
        answers.get(),
        status.reason());
  }
}
