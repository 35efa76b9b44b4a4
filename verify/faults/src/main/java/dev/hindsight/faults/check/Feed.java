package dev.hindsight.faults.check;

import dev.hindsight.faults.history.FeedReplay;
import dev.hindsight.faults.history.History;

/** Checks the feed of changes. Only what the manual names may end it. */
record Feed(History history, Verdict verdict) {
  void check() {
    for (FeedReplay replay : history.replays()) {
      boolean answered = replay.exchange().succeeded() || (replay.isGone() && mayBeGone(replay));
      verdict.expect(Promise.CHANGES, answered && replay.flaws().isEmpty(), replay::describe);
    }
  }

  private boolean mayBeGone(FeedReplay replay) {
    return history.episodes().stream()
        .filter(episode -> episode.overlaps(replay.sinceMicros(), replay.exchange().end()))
        .anyMatch(episode -> episode.forcesAStart() || episode.dropsAStore());
  }
}
