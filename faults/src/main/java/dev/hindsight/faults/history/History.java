package dev.hindsight.faults.history;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of a run.
 *
 * @param rebuilds how often a running gateway was seen to replace its serving copy
 * @param faultsKnown false if someone else injected them, so that no failure can be blamed
 * @param receipts the receipts that the last query of all found, or null if it got no answer
 */
public record History(
    Setting setting,
    List<String> stores,
    List<Read> reads,
    List<Write> writes,
    List<Backup> backups,
    List<TokenRequest> tokenRequests,
    List<Cancellation> cancellations,
    long rebuilds,
    boolean faultsKnown,
    List<Episode> episodes,
    @Nullable List<String> receipts,
    long end) {

  public History with(List<Backup> taken) {
    return new History(
        setting,
        stores,
        reads,
        writes,
        taken,
        tokenRequests,
        cancellations,
        rebuilds,
        faultsKnown,
        episodes,
        receipts,
        end);
  }

  public Stream<Exchange> queries() {
    return reads.stream().map(Read::exchange);
  }

  public Stream<Exchange> attempts() {
    return writes.stream().flatMap(write -> write.attempts().stream());
  }

  public Stream<Exchange> exchanges() {
    return Stream.concat(queries(), attempts());
  }
}
