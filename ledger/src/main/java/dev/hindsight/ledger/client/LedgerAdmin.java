package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * An operator's commands to the members themselves, for when the ledger will not start. They block.
 *
 * <p>All need a majority of the members to be running; a lost one is started on an empty folder.
 * All skip many versions, so that no version is ever used for two different writes.
 */
public final class LedgerAdmin {

  private static final long CALL_TIMEOUT_MILLIS = 2_000;
  private static final long RESTORE_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;
  private static final int POLLS = 600;
  private static final int POLLS_FOR_STORES = 50;

  /** They travel in one message. Older ones come from a dossier. */
  private static final int MOST_KEYS = 100_000;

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

  /** A mark for a rebuilt ledger, far past this version and all that the running members know. */
  public Mark markAfter(long version) {
    return new Mark(
        newEra(),
        statuses().stream().map(MemberStatus::version).reduce(version, Math::max) + Eras.GAP);
  }

  private static long newEra() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  /**
   * Resumes from the best surviving log, or from none, plus every commit that some replica applied.
   *
   * @param layout the newest that any replica knows
   * @param contents the graphs and, by {@code load}, the predicates and namespaces that replicas
   *     hold or have staged. It may hold more than the ledger lost, never less, and names no shard
   * @param settings they take the place of all that survive; none keeps those
   */
  public void rebuild(
      Layout layout,
      List<ReplicaReport> replicas,
      CommitRecordBuilder contents,
      List<Change.Setting> settings,
      Command.Renewal renewal) {
    restart(
        requireStopped(replicas),
        renewal.mark().version(),
        new Command.Restore(
            renewal.mark().era(),
            layout,
            tails(replicas),
            contents.build(new WriteId(0, 0, 0)),
            settings,
            newestKeys(replicas),
            renewal));
  }

  /** The log gets a new name, so that a member that is absent cannot bring the old one back. */
  private String restart(List<MemberStatus> running, long leastLogName, Command command) {
    List<MemberStatus> byLog =
        running.stream().sorted(Comparator.comparing(MemberStatus::log).reversed()).toList();
    List<String> present = byLog.stream().map(MemberStatus::name).toList();
    Optional<MemberStatus> best =
        running.stream()
            .filter(member -> !member.log().equals(MemberStatus.LogEnd.EMPTY))
            .max(Comparator.comparingLong(MemberStatus::logName).thenComparing(MemberStatus::log));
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

  /**
   * Gives the members that run. Fails unless they are a majority, and yet do not work or lack what
   * these replicas have applied.
   */
  public List<MemberStatus> requireStopped(List<ReplicaReport> replicas) {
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

  private static List<Command.UsedKey> newestKeys(List<ReplicaReport> replicas) {
    return replicas.stream()
        .flatMap(replica -> replica.keys.stream())
        .distinct()
        .sorted(Comparator.comparingLong(Command.UsedKey::version).reversed())
        .limit(MOST_KEYS)
        .toList()
        .reversed();
  }

  /** A write that one shard has applied is committed on each shard that still has it staged. */
  public static List<Command.Tail> tails(List<ReplicaReport> replicas) {
    TreeMap<Long, WriteId> commits = new TreeMap<>();
    replicas.forEach(
        replica -> replica.recent.forEach(link -> commits.put(link.version(), link.id())));
    List<Command.Tail> tails = new ArrayList<>();
    replicas.stream()
        .collect(Collectors.groupingBy(ReplicaReport::shard, TreeMap::new, Collectors.toList()))
        .forEach(
            (shard, copies) -> {
              long base = copies.stream().mapToLong(ReplicaReport::applied).max().orElseThrow();
              List<Link> links = new ArrayList<>();
              commits
                  .tailMap(base, false)
                  .forEach(
                      (version, id) -> {
                        if (copies.stream().anyMatch(copy -> copy.staged.contains(id))) {
                          links.add(
                              new Link(
                                  version, links.isEmpty() ? base : links.getLast().version(), id));
                        }
                      });
              tails.add(new Command.Tail(shard, base, links));
            });
    return tails;
  }
}
