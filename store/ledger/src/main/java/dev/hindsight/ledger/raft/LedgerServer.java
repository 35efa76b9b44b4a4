package dev.hindsight.ledger.raft;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.member.Member;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Runs a ledger {@link Member} on Ratis, in a folder. */
public final class LedgerServer implements AutoCloseable {
  private static final Executor ASIDE =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("ledger-image").daemon().factory());

  private final RatisConsensus consensus;
  private final Member member;

  LedgerServer(
      Path folder,
      MemberContext context,
      SnapshotInterval snapshots,
      MemberFolder.Room room,
      EarlierFormats earlier) {
    MemberCalls members = new MemberCalls(context.network(), context.members());
    try {
      consensus = new RatisConsensus(members, new MemberFolder(folder, room, earlier), snapshots);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "cannot use " + folder + " for the ledger: " + failure, failure);
    }
    member = new Member(context, consensus, LogStateMachine.RECENT_BYTES);
    context.network().serve(Service.LEDGER, member);
    member.start();
  }

  /**
   * Returns at once. The member needs no port of its own. {@link MemberContext} explains the
   * arguments.
   *
   * @param loop one of the network's, which becomes the member's home
   */
  public static LedgerServer start(
      Path folder,
      Network network,
      ScheduledExecutorService loop,
      List<String> members,
      List<String> replicaNodes,
      Layout firstLayout,
      Consumer<List<Layout>> locator,
      Safeguards safeguards,
      EarlierFormats earlier) {
    MemberContext context =
        new MemberContext(
            network,
            members,
            replicaNodes,
            firstLayout,
            locator,
            new Scheduler.Loop(loop),
            ASIDE,
            Time::epochMillis,
            new SplittableRandom(new SecureRandom().nextLong()),
            safeguards,
            // The fault checker sets this, so that its rounds take both routes on any machine.
            Integer.getInteger(
                "hindsight.ledger.cores", Runtime.getRuntime().availableProcessors()));
    return new LedgerServer(
        folder, context, SnapshotInterval.USUAL, MemberFolder.Room.OF_DISK, earlier);
  }

  /** Starts a member of a new cluster within one process, which needs no {@link Safeguards}. */
  public static LedgerServer start(
      Path folder,
      Network network,
      ScheduledExecutorService loop,
      List<String> members,
      List<String> replicaNodes,
      Layout firstLayout,
      Consumer<List<Layout>> locator) {
    return start(
        folder,
        network,
        loop,
        members,
        replicaNodes,
        firstLayout,
        locator,
        Safeguards.NONE,
        EarlierFormats.NONE);
  }

  /** Whether it takes reads and writes, leads or follows a leader, and can write its log. */
  public boolean isServing() {
    return member.isSound();
  }

  /**
   * "leader", "follower", "starting", "without a leader", "falling behind", or what it is waiting
   * for.
   */
  public String state() {
    return status().state();
  }

  MemberStatus status() {
    return member.status();
  }

  /** It does not wait for the loop, which may have ended. */
  @Override
  public void close() {
    try (consensus) {
      member.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
