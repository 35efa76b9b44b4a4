package dev.hindsight.ledger.start;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What gateways tell a cold start. They may be the only nodes left that know of a later log, when
 * its keepers are down and the others' disks were put back. For the member's thread.
 */
final class GatewayMarks {
  private static final long ANSWER_MILLIS = 1_500;

  /** For a gateway that is starting along with the ledger. */
  private static final long PATIENCE_MICROS = 5_000_000;

  private final MemberContext context;

  /** One that falls silent is still believed. */
  private final Map<String, GatewayReport> reports = new TreeMap<>();

  private List<String> registered = List.of();

  private long patienceEndMicros = Long.MAX_VALUE;

  GatewayMarks(MemberContext context) {
    this.context = context;
  }

  /** It must end before keepers are asked, or a running ledger may get past their reports. */
  CompletableFuture<Map<String, GatewayReport>> look() {
    return ask(names(), 0)
        .thenApply(
            answers -> {
              reports.putAll(answers);
              return Map.copyOf(reports);
            });
  }

  /** Gives the reports of those that will renew no earlier era's lease. */
  CompletableFuture<Map<String, GatewayReport>> seal(long era) {
    return ask(context.lessorsAmong(registered), era);
  }

  private CompletableFuture<Map<String, GatewayReport>> ask(List<String> gateways, long era) {
    return context.atHome(
        LogOwner.askAll(
            context.network(),
            gateways.stream().map(LogOwner::gateway),
            GatewayReport.request(era),
            ANSWER_MILLIS,
            GatewayReport::decode));
  }

  /** Takes the best log's gateways, and gives whether any of them was not known. */
  boolean learn(List<String> listed) {
    boolean news = !names().containsAll(listed);
    registered = listed;
    return news;
  }

  List<String> names() {
    List<String> configured =
        context.network().level() < Release.SECOND_LEVEL
            ? List.of()
            : context.safeguards().gateways();
    return Stream.concat(configured.stream(), registered.stream()).distinct().toList();
  }

  /** Whether some gateway has yet to answer, for a few seconds from the first call. */
  boolean areAwaited() {
    long nowMicros = context.home().nowMicros();
    patienceEndMicros = Math.min(patienceEndMicros, nowMicros + PATIENCE_MICROS);
    return nowMicros < patienceEndMicros && !reports.keySet().containsAll(names());
  }
}
