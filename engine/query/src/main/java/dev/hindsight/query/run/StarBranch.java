package dev.hindsight.query.run;

import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.MembershipOperator;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.prune.SharedSubjects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a star for the subjects that several of some stores may share, or for all the others.
 *
 * @param key the subject if the input binds it. Otherwise the body's stores pick their subjects.
 */
record StarBranch(long stores, @Nullable Operand key, boolean shared, Operator body)
    implements Operator {
  @Override
  public void prefetch(Run run, Batch input) {
    Batch own = select((QueryRun) run, input);
    if (own != null) {
      body.prefetch(run, own);
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Batch own = select((QueryRun) run, input);
    if (own == null) {
      return true;
    }
    run.took(shared ? Shortcut.SHARED_SUBJECTS : Shortcut.WHOLE_STAR);
    return body.run(run, own, sink);
  }

  /** Null if there are no such rows. */
  private @Nullable Batch select(QueryRun run, Batch input) {
    SharedSubjects.Listing listing = run.sharedSubjects(stores);
    if (listing.isEmpty()) {
      return shared ? null : input;
    }
    Batch own =
        key == null ? input : MembershipOperator.select(run, input, key, listing.filter(), shared);
    return own.size() == 0 ? null : own;
  }
}
