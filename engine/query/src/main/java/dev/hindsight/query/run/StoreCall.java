package dev.hindsight.query.run;

import dev.hindsight.catalog.Shard;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.operators.fragment.Page;
import java.util.List;

/** One fragment at work on some of a store's subjects, whose rows come page by page. */
interface StoreCall {
  /** Notes a call with its run, which sends it with the next round. */
  static StoreCall open(
      QueryRun run, Destination destination, Fragment fragment, byte[] request, long keyTerms) {
    if (destination.part() == null) {
      return ShardCall.onReplicas(
          run, destination.shards().getFirst(), fragment, request, keyTerms);
    }
    return destination.mayFallBack()
        ? new PartCall(run, destination, fragment, request, keyTerms)
        : ShardCall.onHolders(run, destination, fragment, request, keyTerms);
  }

  /** Those that may have matches, all of one store. */
  List<Shard> shards();

  default int store() {
    return shards().getFirst().store();
  }

  boolean isFinished();

  /** Asks for the next page ahead of need. */
  void readAhead(int rows);

  /** Waits for the first page, or the next. */
  Page page(int rows);

  /** Ends a call whose other rows are not wanted, once those taken are known to fit together. */
  void stop();

  /** Stops whatever nodes still do or hold for this call. */
  void close();
}
