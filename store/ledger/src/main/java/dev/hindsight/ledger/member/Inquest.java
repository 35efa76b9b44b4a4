package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.ledger.Weighed;
import dev.hindsight.ledger.state.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks into the writes that some stores share with waived ones, before those stores go on. The
 * ledger may have lost their commits, so only the logs of their other stores can decide them.
 */
final class Inquest {

  private final Witnesses witnesses;
  private final Standing ledger;
  private final long stores;

  private Inquest(Witnesses witnesses, Standing ledger, long stores) {
    this.witnesses = witnesses;
    this.ledger = ledger;
    this.stores = stores;
  }

  /**
   * Gives the command with which they proceed, or an objection if one of them lacks a write that
   * has been applied elsewhere. It fails if too few replicas answer.
   */
  static CompletableFuture<Command> of(Witnesses witnesses, Standing ledger, long stores) {
    Weighed weighed = Weighed.in(ledger.catalog().settings());
    if (weighed != null && weighed.owing() && (stores & ledger.waived()) != 0) {
      return CompletableFuture.completedFuture(
          rebuildFor("the dossiers of the stores that were not waived", ledger));
    }
    Inquest inquest = new Inquest(witnesses, ledger, stores);
    return inquest.search(stores, List.of()).thenCompose(inquest::decide);
  }

  private CompletableFuture<Command> decide(List<Witnesses.Logs> own) {
    List<Shard> shards = shardsOf(stores);
    List<Hold> staged =
        own.stream()
            .flatMap(logs -> logs.staged().stream())
            .filter(hold -> shards.stream().anyMatch(shard -> shard.id() == hold.shard()))
            .filter(
                hold ->
                    hold.awaits(ledger.waived())
                        && hold.id().begin() < Waivers.since(ledger.catalog()))
            .distinct()
            .toList();
    List<Hold> held =
        Hold.inForce(ledger.catalog()).stream()
            .filter(hold -> hold.awaits(stores & ledger.waived()))
            .toList();
    long heard =
        staged.stream().mapToLong(Hold::stores).reduce(held.isEmpty() ? 0 : stores, (a, b) -> a | b)
            & (stores | ~ledger.waived());
    return search(
            heard, Stream.concat(staged.stream(), held.stream()).map(Hold::id).distinct().toList())
        .thenApply(
            all ->
                verdict(
                    staged,
                    held,
                    all.stream()
                        .flatMap(logs -> logs.applied().stream())
                        .collect(
                            Collectors.toMap(
                                ShardCommits.Link::id, ShardCommits.Link::version, Math::min))));
  }

  private Command verdict(List<Hold> staged, List<Hold> held, Map<WriteId, Long> versions) {
    Optional<Hold> lacking =
        Stream.concat(
                staged.stream().map(hold -> hold.since(ledger.lastCommits()[hold.shard()])),
                held.stream())
            .filter(hold -> versions.getOrDefault(hold.id(), 0L) > hold.after())
            .findFirst();
    if (lacking.isPresent()) {
      return rebuildFor(
          "the stores that share a write with shard " + lacking.get().shard(), ledger);
    }
    return new Command.Proceed(
        stores & ledger.waived(),
        staged.stream().filter(hold -> !versions.containsKey(hold.id())).toList());
  }

  /** No ledger has an epoch past its own, so the objection stands. */
  private static Command rebuildFor(String witnesses, Standing ledger) {
    return new Command.Objection(
        witnesses, new Testimony(ledger.catalog().layout().epoch() + 1, Mark.NONE));
  }

  private List<Shard> shardsOf(long mask) {
    return ledger.catalog().layout().shards().stream()
        .filter(shard -> !shard.retired() && (mask >>> shard.store() & 1) != 0)
        .toList();
  }

  /** All the answers that come, if those are a majority of each shard. */
  private CompletableFuture<List<Witnesses.Logs>> search(long mask, List<WriteId> writes) {
    Map<String, CompletableFuture<Witnesses.Logs>> asked = new TreeMap<>();
    shardsOf(mask)
        .forEach(
            shard ->
                shard
                    .voters()
                    .forEach(
                        voter ->
                            asked.computeIfAbsent(voter, _ -> witnesses.search(voter, writes))));
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              asked.values().removeIf(CompletableFuture::isCompletedExceptionally);
              for (Shard shard : shardsOf(mask)) {
                if (shard.voters().stream()
                        .map(asked::get)
                        .filter(logs -> logs != null && logs.join().shards().contains(shard.id()))
                        .count()
                    < shard.majority()) {
                  throw new HindsightException(
                      ErrorCode.STORE_UNREACHABLE,
                      "too few replicas of shard " + shard.id() + " answer");
                }
              }
              return asked.values().stream().map(CompletableFuture::join).toList();
            });
  }
}
