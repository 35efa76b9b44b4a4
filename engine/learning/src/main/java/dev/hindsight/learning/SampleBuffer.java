package dev.hindsight.learning;

import dev.hindsight.learning.history.Runs;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * One thread's samples, until the learning thread takes them. Its lock is contended only then. It
 * is bounded, and counts what it sheds.
 */
final class SampleBuffer {
  private static final int MAX_WHOLE = 4_096;
  private static final int MAX_FOLDS = 4_096;

  private List<Observation> whole = new ArrayList<>();
  private IdentityHashMap<Selection, RunTotals> folds = new IdentityHashMap<>();
  private Runs passing = Runs.NONE;
  private long produced;
  private long shed;
  private long shedWhole;

  /** A run of the selected plan that finished. */
  synchronized void finished(
      KnownClass knownClass, Selection selection, Query query, RunStats run, long nanos) {
    if (knownClass.shape.isPassing()) {
      pass(RunTotals.runs(run, nanos));
      return;
    }
    double micros = run.work().micros();
    boolean outlier = selection.forecast().isOutlier(micros);
    if ((outlier || knownClass.rare || micros >= Forecast.HEAVY_MICROS)
        && whole.size() < MAX_WHOLE / 2) {
      Sample.Kind kind = outlier ? Sample.Kind.OUTLIER : Sample.Kind.RARE;
      Sample sample = RunTotals.whole(kind, knownClass, selection.plan(), query, run, nanos);
      int covered = selection.forecast().covers(micros) ? 1 : 0;
      whole(
          new Observation(
              knownClass,
              selection,
              sample,
              query,
              micros,
              run.detoured(),
              covered,
              null,
              Observation.End.ANSWERED));
      return;
    }
    produced++;
    RunTotals fold = folds.get(selection);
    if (fold == null) {
      if (folds.size() >= MAX_FOLDS) {
        shed++;
        return;
      }
      fold = new RunTotals(knownClass, selection, selection.plan(), query);
      folds.put(selection, fold);
    }
    fold.add(query, run, nanos);
  }

  synchronized void whole(Observation observation) {
    if (observation.knownClass().shape.isPassing()) {
      pass(observation.sample().runs());
      return;
    }
    produced++;
    if (whole.size() < MAX_WHOLE) {
      whole.add(observation);
    } else {
      shed++;
      shedWhole++;
    }
  }

  synchronized List<Observation> takeWhole() {
    List<Observation> taken = whole;
    whole = new ArrayList<>();
    return taken;
  }

  synchronized Collection<RunTotals> takeFolds() {
    Collection<RunTotals> taken = folds.values();
    folds = new IdentityHashMap<>(taken.size());
    return taken;
  }

  /** The runs of all shapes that were not remembered. */
  synchronized Runs takePassing() {
    Runs taken = passing;
    passing = Runs.NONE;
    return taken;
  }

  synchronized long produced() {
    return produced;
  }

  synchronized long shed() {
    return shed;
  }

  synchronized long shedWhole() {
    return shedWhole;
  }

  private void pass(Runs run) {
    produced++;
    passing = passing.then(run);
  }
}
