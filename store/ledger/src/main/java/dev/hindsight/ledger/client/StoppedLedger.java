package dev.hindsight.ledger.client;

import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Remains;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import java.util.List;

/** What a rebuild needs of the ledger's members. Methods block. */
public interface StoppedLedger {

  /**
   * Gives the last version of the members that run. Fails unless they are a majority, and yet do
   * not work or lack what these replicas have applied.
   */
  long stoppedAt(List<ReplicaReport> replicas);

  /** Those of the log that a rebuild would keep, or none if its member does not answer. */
  Remains remains();

  /** A mark for a rebuilt ledger, far past this version and all that the running members know. */
  Mark markAfter(long version);

  /** Resumes from the best surviving log, or from none, plus what the replicas know. */
  void rebuild(Command.Restore restore, List<ReplicaReport> replicas);
}
