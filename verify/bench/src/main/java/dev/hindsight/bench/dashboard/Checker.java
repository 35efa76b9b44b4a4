package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Report;
import dev.hindsight.bench.report.Tallies;
import dev.hindsight.bench.report.Tally;
import dev.hindsight.bench.report.Tally.Count;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compares panels' answers with the model, on a thread of its own. An answer waits until every
 * write that it could show has its outcome.
 */
final class Checker {
  private static final int BATCH_MILLIS = 20;

  /**
   * An answer, which is null if it was malformed.
   *
   * @param leastVersion that of the last write acknowledged before it was asked for
   * @param writesBegun when it arrived
   */
  record Sighting(
      Dashboards.PanelQuery query,
      @Nullable Answer answer,
      long version,
      long leastVersion,
      long writesBegun,
      boolean measured) {}

  private final Model model;
  private final History history;
  private final Queue<Sighting> waiting = new ConcurrentLinkedQueue<>();
  private final Report found = new Report();
  private final Tallies withWarmup = new Tallies();
  private final CompletableFuture<?> done;
  private volatile boolean ending;
  private long newestChecked = Server.NO_VERSION;

  Checker(Model model, History history) {
    this.model = model;
    this.history = history;
    this.done =
        CompletableFuture.runAsync(
            this::work, task -> Thread.ofPlatform().daemon().name("panel checks").start(task));
  }

  void add(Sighting sighting) {
    waiting.add(sighting);
  }

  /** Checks what still waits, audits the writes, and adds all that was found to the report. */
  void finish(Report report) {
    ending = true;
    done.join();
    found.timeline = new ArrayList<>(List.of(withWarmup));
    if (history.begun() > 0) {
      audit(found.totals.get(Tallies.AUDIT));
    }
    report.add(found);
  }

  private void work() {
    try {
      for (boolean last = false; !last; Thread.sleep(BATCH_MILLIS)) {
        last = ending;
        for (Sighting next = waiting.poll(); next != null; next = waiting.poll()) {
          check(next);
        }
      }
      advance(history.begun(), newestChecked);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException("the checks were interrupted", interrupted);
    }
  }

  private void advance(long writes, long version) throws InterruptedException {
    for (Model.Change change : history.take(writes, version)) {
      if (change.version() <= newestChecked) {
        withWarmup.get(Tallies.PANELS).count(Count.WRONG, 1);
        found.problem(
            Report.WRONG
                + "a write: it got version %d, though a panel had read %d before it was sent"
                    .formatted(change.version(), newestChecked));
      }
      model.append(change);
    }
    newestChecked = Math.max(newestChecked, version);
    model.moveTo(version);
  }

  private void check(Sighting seen) throws InterruptedException {
    advance(seen.writesBegun, seen.version);
    Answer expected = seen.query.expected(model);
    if (seen.answer == null) {
      wrong(seen, "got malformed JSON");
    } else if (seen.version < seen.leastVersion) {
      wrong(seen, "stale, since version " + seen.leastVersion + " had been acknowledged");
    } else if (history.isInDoubt(seen.version)) {
      found.totals.get(Tallies.AUDIT).count(Count.FAILED, 1);
      found.problem("a panel could not be checked, since a write's version was not to be found");
    } else if (expected.matches(seen.answer, true)) {
      count(seen, Count.VERIFIED);
    } else {
      wrong(seen, "got %d rows, expected %d".formatted(seen.answer.rows(), expected.rows()));
    }
  }

  private void wrong(Sighting seen, String how) {
    count(seen, Count.WRONG);
    found.problem(
        "%s%s at version %d: %s: %s"
            .formatted(
                Report.WRONG,
                seen.query.shape(),
                seen.version,
                how,
                seen.query.text().replaceAll("\\s*\n\\s*", " ")));
  }

  private void count(Sighting seen, Count what) {
    withWarmup.get(Tallies.PANELS).count(what, 1);
    if (seen.measured) {
      found.totals.get(Tallies.PANELS).count(what, 1);
      found.shapes.get(seen.query.shape()).count(what, 1);
    }
  }

  private void audit(Tally tally) {
    long start = RealTime.nanos();
    try {
      long differing = history.audit();
      tally.answered((RealTime.nanos() - start) / 1000);
      if (differing > 0) {
        tally.count(Count.WRONG, differing);
        found.problem(Report.WRONG + "the audit: " + differing + " reports are not as written");
      }
    } catch (IOException failed) {
      tally.count(Count.FAILED, 1);
      found.problem("audit: " + failed.getMessage());
    }
  }
}
