package dev.hindsight.query.run;

import dev.hindsight.operators.fragment.Page;
import dev.hindsight.query.plan.Work;
import java.util.ArrayList;
import java.util.List;

/** The calls that one {@link QueryRun} makes to stores, and the work that they have cost. */
final class RunCalls implements AutoCloseable {
  /** More open calls than this would wait at a replica for so long that it seemed dead. */
  private static final int MOST_ASKED_AHEAD = 1024;

  private static final int MOST_HEDGED_TOGETHER = 32;

  private final List<StoreCall> calls = new ArrayList<>();

  private final List<ShardCall> unsent = new ArrayList<>();

  private int openCalls;

  private boolean sentSinceWait;

  private long requests;

  private long rounds;

  private long keys;

  private long remoteProbes;

  private long remoteEntries;

  private long cells;

  private long remoteRows;

  /** Notes a call, to be sent with its round and closed with the run. */
  void opened(ShardCall call, long keyTerms) {
    if (calls.size() >= 256 && Integer.bitCount(calls.size()) == 1) {
      calls.removeIf(StoreCall::isFinished);
    }
    calls.add(call);
    unsent.add(call);
    openCalls++;
    keys += keyTerms;
  }

  /** Notes a call that sends nothing of its own. */
  void closeWith(StoreCall call) {
    calls.add(call);
  }

  void callEnded() {
    openCalls--;
  }

  void requested() {
    requests++;
    sentSinceWait = true;
  }

  boolean mayAskAhead() {
    return openCalls < MOST_ASKED_AHEAD;
  }

  /**
   * Sends the calls that have been opened. They wait for this, so that their replicas can be chosen
   * together.
   */
  void sendRound() {
    unsent.removeIf(ShardCall::isFinished);
    if (!unsent.isEmpty()) {
      ShardCall.start(unsent);
      unsent.clear();
    }
  }

  /** Notes that the run needs a reply, whether or not it has come yet. */
  void needsReply() {
    sendRound();
    rounds += sentSinceWait ? 1 : 0;
    sentSinceWait = false;
  }

  /** One late reply has been hedged, and others that left with it may be as late. */
  void hedgeLateCalls(long now) {
    for (StoreCall call :
        calls.subList(Math.max(0, calls.size() - MOST_HEDGED_TOGETHER), calls.size())) {
      if (call instanceof ShardCall own) {
        own.hedgeIfLate(now);
      }
    }
  }

  /** Counts the work behind a page whose rows have so many columns. */
  void received(Page page, int width) {
    remoteProbes += page.probes();
    remoteEntries += page.entries();
    remoteRows += page.passed();
    cells += (long) page.rows() * Math.max(1, width);
  }

  /** The index entries that stores have read. */
  long entries() {
    return remoteEntries;
  }

  /** The work of the calls, together with what the run has done in the gateway. */
  Work workWith(long probes, long entries, long rows) {
    return new Work(
        requests,
        rounds,
        keys,
        probes + remoteProbes,
        entries + remoteEntries,
        cells,
        rows + remoteRows);
  }

  @Override
  public void close() {
    calls.forEach(StoreCall::close);
  }
}
