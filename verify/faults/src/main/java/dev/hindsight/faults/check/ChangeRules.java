package dev.hindsight.faults.check;

import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.History;

/** Checks the change stream. Only what the manual names may end it. */
record ChangeRules(History history, Verdict verdict) {
  void check() {
    for (ChangeReplay replay : history.replays()) {
      boolean answered = replay.exchange().succeeded() || new Excuses(history).mayBeGone(replay);
      verdict.expect(Promise.CHANGES, answered && replay.flaws().isEmpty(), replay::describe);
    }
  }
}
