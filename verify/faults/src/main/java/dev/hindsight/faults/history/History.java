package dev.hindsight.faults.history;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of a run.
 *
 * @param stores those that were written to
 * @param otherStores those that the cluster has besides, which its errors may name too
 * @param faultsKnown false if someone else injected them, so that no failure can be blamed
 * @param receipts the receipts that the last query of all found, or null if it got no answer
 */
public record History(
    Setting setting,
    List<String> stores,
    List<String> otherStores,
    List<Read> reads,
    List<Write> writes,
    List<Backup> backups,
    List<ChangeReplay> replays,
    List<TokenRequest> tokenRequests,
    List<RuleRequest> ruleRequests,
    List<Cancellation> cancellations,
    Copies copies,
    List<Split> splits,
    boolean faultsKnown,
    List<Episode> episodes,
    @Nullable List<String> receipts,
    long loadBegan,
    long end) {

  public History with(List<Backup> taken, List<ChangeReplay> replayed) {
    return new History(
        setting,
        stores,
        otherStores,
        reads,
        writes,
        taken,
        replayed,
        tokenRequests,
        ruleRequests,
        cancellations,
        copies,
        splits,
        faultsKnown,
        episodes,
        receipts,
        loadBegan,
        end);
  }

  public List<String> allStores() {
    return Stream.concat(stores.stream(), otherStores.stream()).toList();
  }

  public Stream<Exchange> queries() {
    return reads.stream().map(Read::exchange);
  }

  public Stream<Exchange> attempts() {
    return writes.stream().flatMap(write -> write.attempts().stream());
  }
}
