package dev.hindsight.ledger.start;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.Setup;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * What gateways tell a cold start. They may be the only nodes left that know of a later log, when
 * its keepers are down and the others' disks were put back. For the member's thread.
 */
final class GatewayMarks {
  private static final long ANSWER_MILLIS = 1_500;

  /**
   * For a gateway that is starting along with the ledger. A dead one holds up no start for longer.
   */
  private static final long PATIENCE_MICROS = 5_000_000;

  private final Setup setup;

  /** One that falls silent is still believed. */
  private final Map<String, HighWaterMark> marks = new TreeMap<>();

  private long patienceEndMicros = Long.MAX_VALUE;

  GatewayMarks(Setup setup) {
    this.setup = setup;
  }

  /** It must end before keepers are asked, or a running ledger may get past their reports. */
  CompletableFuture<?> ask() {
    return setup
        .atHome(
            LogOwner.askAll(
                setup.network(),
                gateways().stream().map(node -> new LogOwner(node, Service.HIGH_WATER)),
                LedgerRequest.HIGH_WATER.begin(),
                ANSWER_MILLIS,
                HighWaterMark::decode))
        .thenAccept(marks::putAll);
  }

  private List<String> gateways() {
    return setup.network().level() < Release.SECOND_LEVEL
        ? List.of()
        : setup.safeguards().gateways();
  }

  /** By gateway. None are past a log with no era, since all of its cluster has been wiped. */
  Map<String, HighWaterMark> past(HighWaterMark log) {
    Map<String, HighWaterMark> past = new TreeMap<>(marks);
    past.values().removeIf(mark -> log.era() == 0 || !mark.isPast(log));
    return past;
  }

  /** Whether some gateway has yet to answer, for a few seconds from the first call. */
  boolean areAwaited() {
    long nowMicros = setup.home().nowMicros();
    patienceEndMicros = Math.min(patienceEndMicros, nowMicros + PATIENCE_MICROS);
    return nowMicros < patienceEndMicros && !marks.keySet().containsAll(gateways());
  }
}
