package dev.hindsight.ledger.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogStateMachineTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReaderThatMeetsAnExecutionIsNotBlockedAndSeesAllOfIt() {
    KeptLog log = new KeptLog(LogOutline.EMPTY, new LedgerState(Writes.LAYOUT));
    log.begin(List.of(new Command.Begin(6, Release.SECOND_LEVEL, null)), 0);
    log.begin(List.of(new Command.Begin(7, Release.SECOND_LEVEL, null)), 0);
    LogStateMachine machine =
        new LogStateMachine(
            LogStateMachine.RECENT_BYTES, new MemberGuard(7, MemberIdentity.first("m")));
    machine.restore(log.image());
    Thread executor =
        new Thread(() -> machine.commit(1, new Proposal(1, 2, 0, 0, false, new byte[0])));
    CompletableFuture<Long> era;

    // The execution tells the feed of each new version, and so stops here.
    synchronized (machine.feed()) {
      executor.start();
      while (!isBlockedByMe(executor)) {
        Thread.onSpinWait();
      }
      era = machine.read(state -> state.catalog().timeline().era());
      assertFalse(era.isDone());
    }

    assertEquals(7, era.join());
  }

  private static boolean isBlockedByMe(Thread other) {
    return ManagementFactory.getThreadMXBean().getThreadInfo(other.threadId()).getLockOwnerId()
        == Thread.currentThread().threadId();
  }
}
