package dev.hindsight.gateway.call;

import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Job;
import dev.hindsight.gateway.admission.Permits.Permit;
import org.jspecify.annotations.Nullable;

/** An upload's permits: its store's, and one of those that all stores share. For its event loop. */
final class UploadPermits implements AutoCloseable {
  private final Admission admission;
  private final Object client;
  private int store;
  private @Nullable Permit own;
  private @Nullable Permit shared;
  private @Nullable Permit stranded;

  UploadPermits(Admission admission, Object client) {
    this.admission = admission;
    this.client = client;
  }

  /** A store's only upload needs no shared permit, which those of dead stores may hold for long. */
  void take(Job job, int to) {
    store = to;
    own = job.take(admission.loads(store));
    if (admission.loads(store).held() > 1) {
      shared = job.take(admission.allLoads());
    }
  }

  /** Whether other uploads wait for its shared permit, or else for its store's. */
  boolean holdsUpOthers(boolean ofItsStore) {
    return (shared != null && shared.isWaitedFor())
        || (ofItsStore && own != null && own.isWaitedFor());
  }

  /** Gives up both permits, unless too many uploads have done so. It does not wait. */
  void strand() {
    if (own == null) {
      return;
    }
    try {
      stranded = admission.stranded().ask(client, 0, true);
    } catch (Refusal _) {
      return;
    }
    own.abandon();
    own = null;
    giveUpShared();
  }

  void giveUpShared() {
    if (shared != null) {
      shared.abandon();
      shared = null;
    }
  }

  /** Gives up both for a wait, and returns what takes its store's back. */
  Runnable stepAside() {
    giveUpShared();
    Permit given = own;
    if (given == null) {
      return () -> {};
    }
    given.abandon();
    own = null;
    return () -> own = admission.loads(store).overdraw(client, 1);
  }

  @Override
  public void close() {
    for (Permit permit : new @Nullable Permit[] {own, shared, stranded}) {
      if (permit != null) {
        permit.release();
      }
    }
    own = null;
    shared = null;
  }
}
