package dev.hindsight.ledger.raft;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.member.Consensus;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.state.KeptLog;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's folder and its runs of Ratis. One thread opens, tends and closes them. */
final class RatisConsensus implements Consensus, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensus.class);
  private static final long TEND_MILLIS = 250;
  private static final long RESTART_MILLIS = 1_000;
  private static final int TRIES_BEFORE_SETTING_ASIDE = 2;

  private interface Opening<T> {
    T run() throws IOException;
  }

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ledger").daemon().factory());
  private final MemberCalls members;
  private final MemberFolder folder;
  private final SnapshotInterval snapshots;
  private @Nullable EraGroup group;
  private long nextJoinMillis = LeaderWatch.nowMillis();

  RatisConsensus(MemberCalls members, MemberFolder folder, SnapshotInterval snapshots) {
    this.members = members;
    this.folder = folder;
    this.snapshots = snapshots;
    thread.scheduleWithFixedDelay(this::tend, 0, TEND_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void tend() {
    if (group == null) {
      folder.isWritable();
    } else {
      group.tend();
    }
  }

  @Override
  public boolean isWritable() {
    return folder.wasWritable();
  }

  @Override
  public CompletableFuture<Optional<KeptLog>> recover() {
    return inTurn(() -> despiteDamage(folder::read));
  }

  @Override
  public CompletableFuture<Group> found(long era, List<byte[]> image, LogStateMachine machine) {
    return inTurn(
        () -> {
          stop(group);
          folder.seed(era, image);
          return open(era, StartGate.ofFounder(), machine);
        });
  }

  @Override
  public CompletableFuture<Group> join(long era, long highestTerm, LogStateMachine machine) {
    return inTurn(
        () -> {
          stop(group);
          // A Ratis that stops as soon as it has started must not take up a core.
          Thread.sleep(Math.max(0, nextJoinMillis - LeaderWatch.nowMillis()));
          nextJoinMillis = LeaderWatch.nowMillis() + RESTART_MILLIS;
          return despiteDamage(() -> open(era, new StartGate(highestTerm), machine));
        });
  }

  private Group open(long era, StartGate gate, LogStateMachine machine) throws IOException {
    group =
        new EraGroup(
            new Peers(members, era, machine.guard()),
            folder,
            gate,
            machine,
            snapshots,
            closed -> inTurn(() -> stop(closed)));
    return group;
  }

  /** Gives whether it was running. */
  private boolean stop(@Nullable EraGroup which) throws IOException {
    if (which == null || which != group) {
      return false;
    }
    group = null;
    which.stop();
    return true;
  }

  /**
   * Ratis reports a failing disk and a corrupt folder alike. So corruption counts as proven only if
   * two tries in a row fail, neither with an error of the system, and the disk works before and
   * after.
   */
  private <T> T despiteDamage(Opening<T> opening) throws IOException {
    for (int failures = 0; ; ) {
      boolean wasWritable = failures == 0 ? folder.wasWritable() : folder.isWritable();
      try {
        return opening.run();
      } catch (IOException | RuntimeException failure) {
        if (MemberFolder.isTooNew(failure)) {
          throw failure;
        }
        if (!wasWritable
            || !folder.isWritable()
            || StoredLog.isOfTheSystem(failure)
            || failures > TRIES_BEFORE_SETTING_ASIDE) {
          throw new IOException("the ledger's disk is full or failing: " + failure, failure);
        }
        if (++failures >= TRIES_BEFORE_SETTING_ASIDE) {
          LOG.warn(
              "The ledger's folder is damaged; it is set aside and copied anew: {}",
              HindsightException.of(failure).getMessage());
          folder.setAside();
        }
      }
    }
  }

  private <T> CompletableFuture<T> inTurn(Callable<T> work) {
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try {
              return work.call();
            } catch (Exception failure) {
              throw new CompletionException(failure);
            }
          },
          thread);
    } catch (RejectedExecutionException closed) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.NOT_READY, members.self() + " is stopping"));
    }
  }

  @Override
  public void close() throws IOException {
    thread.close();
    try (folder) {
      stop(group);
    }
  }
}
