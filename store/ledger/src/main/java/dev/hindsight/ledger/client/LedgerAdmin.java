package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Remains;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * An operator's commands to the members themselves, for when the ledger will not start. They block.
 *
 * <p>All need a majority of the members to be running; a lost one is started on an empty folder.
 * All skip many versions, so that no version is ever used for two different writes.
 */
public final class LedgerAdmin implements StoppedLedger {

  private static final long CALL_TIMEOUT_MILLIS = 2_000;
  private static final long RESTORE_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;
  private static final int POLLS = 600;
  private static final int POLLS_FOR_STORES = 50;

  /**
   * What one replica holds.
   *
   * @param applied the last commit that it has applied
   * @param recent those of its applied commits that some replica still has staged
   * @param staged the writes whose batches it holds and has not applied
   * @param keys the idempotency keys of its last commits
   */
  public record ReplicaReport(
      int shard,
      long applied,
      List<Link> recent,
      Set<WriteId> staged,
      List<Command.UsedKey> keys) {}

  private final MemberCalls members;

  public LedgerAdmin(Network network, List<String> members) {
    this.members = new MemberCalls(network, members);
  }

  /** Of the members that answer. */
  public List<MemberStatus> statuses() {
    return members.statuses(members.names(), false, CALL_TIMEOUT_MILLIS);
  }

  /**
   * Resumes from the best log among the running members, without waiting for the rest. The replicas
   * must still confirm it.
   *
   * @param goneStores those that are not waited for: see {@link Waivers}
   * @return the empty string if the ledger works. If none were named, it may instead say for which
   *     stores the members are still waiting
   */
  public String override(Set<String> goneStores) {
    return restart(
        requireStopped(List.of()), 0, new Command.Resume(newEra(), List.copyOf(goneStores)));
  }

  @Override
  public Mark markAfter(long version) {
    return new Mark(
        newEra(),
        statuses().stream().map(MemberStatus::version).reduce(version, Math::max) + Eras.GAP);
  }

  @Override
  public Remains remains() {
    byte[] request = LedgerRequest.REMAINS.begin().toBytes();
    return withBestLog(statuses())
        .map(
            best ->
                members
                    .call(best.name(), request, RESTORE_TIMEOUT_MILLIS)
                    .thenApply(reply -> Remains.decode(new Decoder(reply)))
                    .exceptionally(_ -> Remains.NONE))
        .map(Fiber::await)
        .orElse(Remains.NONE);
  }

  private static Optional<MemberStatus> withBestLog(List<MemberStatus> running) {
    return running.stream()
        .filter(member -> !member.log().equals(MemberStatus.LogEnd.EMPTY))
        .max(Comparator.comparingLong(MemberStatus::logName).thenComparing(MemberStatus::log));
  }

  private static long newEra() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  @Override
  public void rebuild(Command.Restore restore, List<ReplicaReport> replicas) {
    restart(requireStopped(replicas), requireNonNull(restore.renewal()).mark().version(), restore);
  }

  /** The log gets a new name, so that a member that is absent cannot bring the old one back. */
  private String restart(List<MemberStatus> running, long leastLogName, Command command) {
    List<MemberStatus> byLog =
        running.stream().sorted(Comparator.comparing(MemberStatus::log).reversed()).toList();
    List<String> present = byLog.stream().map(MemberStatus::name).toList();
    Optional<MemberStatus> best = withBestLog(running);
    long keptLog = best.map(MemberStatus::logName).orElse(0L);
    long newLog =
        running.stream().map(MemberStatus::logName).reduce(leastLogName, Math::max)
            + ThreadLocalRandom.current().nextLong(2, Eras.GAP / 1000);
    // The lowest bit says which release began the log.
    newLog = (newLog & ~1) | (keptLog & 1);
    for (MemberStatus member : byLog) {
      // Under one name, logs of different eras may have other entries at the same terms and
      // indexes.
      boolean kept = best.isEmpty() || member.era() == best.get().era();
      Encoder request =
          LedgerRequest.OVERRIDE
              .begin()
              .list(present, Encoder::string)
              .fixed(kept ? keptLog : newLog)
              .fixed(newLog);
      Fiber.await(
          members.call(
              member.name(), Codec.command(request, command).toBytes(), RESTORE_TIMEOUT_MILLIS));
    }
    List<MemberStatus> now = List.of();
    for (int poll = 0;
        poll < POLLS
            && now.stream()
                .noneMatch(status -> status.state().startsWith(MemberStatus.NOT_RESTORED));
        poll++) {
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      now = members.statuses(present, false, CALL_TIMEOUT_MILLIS);
      if (isWorking(now)) {
        return "";
      }
      List<String> waits =
          now.stream().filter(MemberStatus::awaitsStores).map(MemberStatus::state).toList();
      if (poll >= POLLS_FOR_STORES
          && waits.size() >= members.majority()
          && command instanceof Command.Resume resume
          && resume.waived().isEmpty()) {
        return waits.getFirst();
      }
    }
    throw new HindsightException(
        ErrorCode.LEDGER_UNREACHABLE,
        "the ledger did not start: "
            + now.stream()
                .map(status -> status.name() + " is " + status.state())
                .collect(Collectors.joining("; ")));
  }

  @Override
  public long stoppedAt(List<ReplicaReport> replicas) {
    return requireStopped(replicas).stream().mapToLong(MemberStatus::version).max().orElseThrow();
  }

  private List<MemberStatus> requireStopped(List<ReplicaReport> replicas) {
    List<MemberStatus> running = statuses();
    if (running.size() < members.majority()) {
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE,
          "%d of the ledger's members %s must run, and %d do; start a lost one on an empty folder"
              .formatted(members.majority(), members.names(), running.size()));
    }
    long version = running.stream().mapToLong(MemberStatus::version).max().orElseThrow();
    if (isWorking(running) && replicas.stream().allMatch(replica -> replica.applied <= version)) {
      throw new HindsightException(
          ErrorCode.CONFLICT, "the ledger is working, and is left as it is");
    }
    return running;
  }

  private boolean isWorking(List<MemberStatus> statuses) {
    return statuses.stream().filter(status -> status.trusted() && status.confirmed()).count()
        >= members.majority();
  }
}
