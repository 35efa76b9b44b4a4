package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/**
 * Holds up the thread that writes a member's log, as a frozen disk does, for members that start
 * after this is made. It is in Ratis' package since that thread's tasks are not public.
 */
public final class StallingLogs implements AutoCloseable {
  private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queues =
      new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> thaws = new ConcurrentHashMap<>();

  @SuppressWarnings("unchecked")
  public StallingLogs() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (member, _, arguments) -> {
          queues.put(member.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
          return true;
        });
  }

  public void freeze(String member) {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    thaws.put(member, thaw);
    run(member, thaw::join);
  }

  /** Has the thread meet an error that is no exception. */
  public void crash(String member) {
    run(
        member,
        () -> {
          throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        });
  }

  private void run(String member, Runnable work) {
    queues
        .get(member)
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                work.run();
              }

              @Override
              long getEndIndex() {
                return 0;
              }
            });
  }

  @Override
  public void close() {
    thaws.values().forEach(thaw -> thaw.complete(true));
    CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
  }
}
