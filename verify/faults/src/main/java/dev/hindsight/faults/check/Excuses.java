package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import java.util.function.Predicate;

/**
 * Every case in which a failure does not count, each with the promise that allows it. None excuses
 * a wrong or stale answer, or a lost write. One that a fault gives ends with that fault's episode,
 * at the latest.
 */
record Excuses(History history) {
  /** Deadlines pass between nodes in whole milliseconds, so one may end a little early. */
  private static final long TIMER_MICROS = 10_000;

  /**
   * promises.md: a fault "may cost time". So a gateway that is itself hit need not answer until it
   * is ready again. If somebody else injects the faults, any gateway may be hit.
   */
  boolean isHit(int gateway, long from, long to) {
    return !history.faultsKnown() || happened(from, to, episode -> episode.hits(gateway, from, to));
  }

  boolean isHit(Exchange exchange) {
    return isHit(exchange.gateway(), exchange.start(), exchange.end());
  }

  /**
   * P3: a request fails while the ledger, or a shard of a store that it needs, has no majority of
   * nodes that are not hit. It must still name the cause, by its deadline. A majority that is only
   * slow "may cost time", so then a request may only run out of that.
   */
  boolean lacksAMajority(Exchange exchange, Needs needs) {
    boolean timedOut = exchange.micros() >= Exchange.DEADLINE_SECONDS * 1_000_000L - TIMER_MICROS;
    return history.episodes().stream()
        .flatMap(episode -> episode.outages().stream())
        .filter(outage -> exchange.end() >= outage.from() && exchange.start() <= outage.to())
        .filter(outage -> timedOut || !outage.onlySlowed())
        .anyMatch(outage -> outage.stops(needs.write(), needs.stores()));
  }

  /** P5: overload gets a 429. That must come in a second, and not for everything. */
  boolean isRefusedForOverload(Exchange exchange) {
    return exchange.overloaded();
  }

  /** The same for a command, which shows only the words that its gateway refused others with. */
  boolean wasRefusedLikeOthers(Exchange command) {
    return history
        .queries()
        .filter(query -> query.overloaded() && query.gateway() == command.gateway())
        .anyMatch(query -> query.overlaps(command) && command.detail().contains(query.detail()));
  }

  /** runbooks/forced-start.md: a forced start ends the tokens that were made before it. */
  boolean mayEndTokens(long from, long to) {
    return happened(from, to, Episode::forcesAStart);
  }

  /**
   * guides/changes.md: a forced start leaves a gap in the change stream. So does a dropped store,
   * for those who may read it.
   */
  boolean mayLeaveAGap(long from, long to, boolean readsAllStores) {
    return happened(
        from, to, episode -> episode.forcesAStart() || (readsAllStores && episode.dropsAStore()));
  }

  boolean mayBeGone(ChangeReplay replay) {
    return replay.isGone()
        && mayLeaveAGap(replay.sinceMicros(), replay.exchange().end(), !replay.limited());
  }

  /**
   * guides/querying.md: a version stays readable for a minute, unless its replicas restart, move or
   * run short of disk, or a store is dropped or split.
   */
  boolean mayEndVersions(long from, long to) {
    return !history.faultsKnown()
        || happened(from, to, episode -> !episode.leavesReplicasAlone())
        || history.splits().stream()
            .anyMatch(split -> split.before() >= from && split.after() <= to);
  }

  /** guides/backup.md: "Times rely on the ledger's and the backup machine's clocks". */
  boolean mayBeMistimed(Backup backup) {
    // A clock that is set back gives later commits any earlier time.
    return backup.kind().isTimedByTheLedger()
        && history.episodes().stream().anyMatch(Episode::setsAClock);
  }

  private boolean happened(long from, long to, Predicate<Episode> cause) {
    return history.episodes().stream()
        .anyMatch(episode -> episode.overlaps(from, to) && cause.test(episode));
  }
}
