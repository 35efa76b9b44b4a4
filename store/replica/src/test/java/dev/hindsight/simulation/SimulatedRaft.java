package dev.hindsight.simulation;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.member.Consensus;
import dev.hindsight.ledger.state.KeptLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A member's disk, and the {@link RaftGroup} that it has open. It stands in for Ratis. */
public final class SimulatedRaft implements Consensus {
  /** Hears what the groups of all members do. */
  public interface Observer {
    void founded(long era, List<byte[]> image);

    /** A member's machine has taken a proposal. */
    void committed(Proposal proposal, LogStateMachine machine);
  }

  /**
   * One entry of Raft's log.
   *
   * @param proposal null in a leader's first
   */
  record Slot(long term, Proposal proposal) {}

  record Snapshot(long index, long term, List<byte[]> image) {}

  /** What outlives a member's process. */
  public static final class Disk {
    final List<Slot> slots = new ArrayList<>();
    Snapshot snapshot = new Snapshot(0, 0, List.of());
    long era;
    long term;
    String vote = "";

    public Disk copy() {
      Disk copy = new Disk();
      copy.slots.addAll(slots);
      copy.snapshot = snapshot;
      copy.era = era;
      copy.term = term;
      copy.vote = vote;
      return copy;
    }

    long lastIndex() {
      return snapshot.index + slots.size();
    }

    List<Slot> after(long index) {
      return slots.subList((int) (index - snapshot.index), slots.size());
    }

    long termAt(long index) {
      return index == snapshot.index ? snapshot.term : after(index - 1).getFirst().term;
    }
  }

  /**
   * What all members share.
   *
   * @param entriesPerSnapshot on average
   * @param deposedMillis for how long a leader goes on without a majority
   */
  public record World(
      Simulator simulator,
      Observer observer,
      int entriesPerSnapshot,
      long deposedMillis,
      Map<Simulator.Host, SimulatedRaft> members) {}

  final World world;
  final Simulator.Host host;
  final List<String> others;
  final Executor diskThread;
  Disk disk;
  RaftGroup group;
  private boolean writable = true;

  public SimulatedRaft(World world, Simulator.Host host, List<String> members, Disk disk) {
    this.world = world;
    this.host = host;
    this.disk = disk;
    others = members.stream().filter(name -> !name.equals(host.self())).toList();
    diskThread = host.newThread();
    world.members.put(host, this);
  }

  public Disk disk() {
    return disk;
  }

  /** A group whose disk fails is over, though it stays open. */
  public void setWritable(boolean works) {
    writable = works;
    if (!works && group != null) {
      group.fail();
    }
  }

  @Override
  public boolean isWritable() {
    return writable;
  }

  private <T> CompletableFuture<T> withNoGroup(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (group != null && !group.isClosed()) {
            throw new IllegalStateException("a group is open");
          }
          return work.get();
        },
        diskThread);
  }

  @Override
  public CompletableFuture<Optional<KeptLog>> recover() {
    return withNoGroup(
        () -> {
          if (disk.snapshot.image.isEmpty()) {
            return Optional.empty();
          }
          KeptLog log = KeptLog.of(disk.snapshot.image);
          disk.slots.stream()
              .filter(slot -> slot.proposal != null)
              .forEach(
                  slot -> log.append(log.next(slot.term, slot.proposal), KeptLog.Observer.NONE));
          return Optional.of(log);
        });
  }

  @Override
  public CompletableFuture<Group> found(long era, List<byte[]> image, LogStateMachine machine) {
    return withNoGroup(
        () -> {
          prepare(era, true);
          disk.snapshot = new Snapshot(1, 0, List.copyOf(image));
          world.observer.founded(era, image);
          group = new RaftGroup(this, machine, 0);
          group.trust();
          return group;
        });
  }

  @Override
  public CompletableFuture<Group> join(long era, long highestTerm, LogStateMachine machine) {
    return withNoGroup(
        () -> {
          prepare(era, disk.era != era);
          group = new RaftGroup(this, machine, highestTerm);
          return group;
        });
  }

  private void prepare(long era, boolean afresh) {
    if (!writable) {
      throw new HindsightException(ErrorCode.NOT_READY, "the disk has failed");
    }
    if (afresh) {
      disk = new Disk();
      disk.era = era;
    }
  }
}
