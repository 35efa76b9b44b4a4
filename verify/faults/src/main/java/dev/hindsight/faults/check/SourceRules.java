package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.model.Editions;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Checks a store that follows a source. */
record SourceRules(History history, Following following, Verdict verdict) {
  private static final int LEAST_REFRESHES = 5;

  void check() {
    List<Following.Look> answered =
        following.looks().stream().filter(look -> look.exchange().succeeded()).toList();
    answered.forEach(this::checkContent);
    checkOrder(answered);
    following.refreshes().forEach(this::check);
    Excuses excuses = new Excuses(history);
    for (Following.Look look : following.looks()) {
      Exchange query = look.exchange();
      verdict.expect(
          Promise.AVAILABLE,
          query.succeeded()
              || query.overloaded()
              || excuses.isHit(query)
              || excuses.lacksAMajority(query, needs(false)),
          () -> "a query of the followed store [" + query.describe() + "]");
    }
    if (history.setting().features().contains(Feature.SOURCES)) {
      long done =
          following.refreshes().stream().filter(each -> each.exchange().succeeded()).count();
      verdict.expect(
          Promise.EXERCISED,
          done >= LEAST_REFRESHES,
          () -> "the run had only " + done + " refreshes");
    }
  }

  private static Needs needs(boolean write) {
    return new Needs(write, List.of(Editions.STORE));
  }

  private void checkContent(Following.Look look) {
    long shown = Editions.shownBy(look.row());
    long least =
        following.refreshes().stream()
            .filter(refresh -> refresh.exchange().succeeded())
            .filter(
                refresh ->
                    refresh.exchange().end() < look.exchange().start()
                        || refresh.exchange().version() <= look.exchange().version())
            .mapToLong(Following.Refresh::edition)
            .reduce(look.due(), Math::max);
    verdict.expect(
        Promise.SOURCES,
        shown >= least && shown <= look.published() && Editions.delivery(shown).canBeRead(),
        () ->
            "the row %s is of edition %d, and not a whole one from %d to %d [%s]"
                .formatted(look.row(), shown, least, look.published(), look.exchange().describe()));
  }

  /** promises.md: a forced start "can also leave out a write that was never acknowledged". */
  private void checkOrder(List<Following.Look> answered) {
    List<Following.Look> ordered =
        answered.stream()
            .sorted(Comparator.comparingLong(look -> look.exchange().version()))
            .toList();
    for (int at = 1; at < ordered.size(); at++) {
      Following.Look before = ordered.get(at - 1);
      Following.Look after = ordered.get(at);
      int order = Long.compare(Editions.shownBy(before.row()), Editions.shownBy(after.row()));
      verdict.expect(
          Promise.SOURCES,
          order == 0
              || (order < 0 && before.exchange().version() < after.exchange().version())
              || wasForced(before.exchange().start(), after.exchange().end()),
          () -> "%s is followed by %s".formatted(before, after));
    }
  }

  private boolean wasForced(long from, long to) {
    return history.episodes().stream()
        .anyMatch(episode -> episode.forcesAStart() && episode.overlaps(from, to));
  }

  private void check(Following.Refresh refresh) {
    Exchange exchange = refresh.exchange();
    Supplier<String> evidence =
        () ->
            "the refresh of edition %d, given %s [%s]"
                .formatted(
                    refresh.edition(), Editions.delivery(refresh.edition()), exchange.describe());
    boolean readable = Editions.delivery(refresh.edition()).canBeRead();
    verdict.expect(Promise.SOURCES, readable || !exchange.succeeded(), evidence);
    boolean right = readable ? exchange.succeeded() : exchange.code().equals("SERVICE_FAILED");
    verdict.expect(Promise.WRITABLE, right || isExcused(exchange), evidence);
  }

  /** A takeover may outlast the deadline, and no client knows which gateway refreshes. */
  private boolean isExcused(Exchange refresh) {
    Excuses excuses = new Excuses(history);
    long from = refresh.start();
    return refresh.overloaded()
        || excuses.isHit(refresh)
        || excuses.lacksAMajority(refresh, needs(true))
        || (refresh.code().equals("NOT_FOUND") && wasForced(0, refresh.end()))
        || (refresh.code().equals("DEADLINE")
            && following.looks().stream()
                .mapToInt(look -> look.exchange().gateway())
                .distinct()
                .anyMatch(gateway -> excuses.isHit(gateway, from, refresh.end())));
  }
}
