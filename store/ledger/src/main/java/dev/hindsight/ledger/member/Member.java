package dev.hindsight.ledger.member;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.protocol.AnyMemberRequest;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.MemberStatus.LogEnd;
import dev.hindsight.ledger.protocol.News;
import dev.hindsight.ledger.protocol.Receipt;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.RestoreParts;
import dev.hindsight.ledger.state.Standing;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One life of a ledger member, from opening its folder until it stops. Requests come on event
 * loops; everything else is called by {@link LedgerServer}'s thread.
 */
final class Member implements AutoCloseable {
  /**
   * An operator's leave to start with these members alone.
   *
   * @param keptLog the {@link LogName} of the logs to go on from
   * @param newLog the name that they get
   */
  record Waiver(List<String> present, long keptLog, long newLog, Command command) {
    List<? extends Command> commands() {
      return command instanceof Command.Restore restore
          ? RestoreParts.of(restore)
          : List.of(command);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("hindsight-ledger".getBytes(UTF_8)));
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;
  private static final long BARRIER_PATIENCE_MILLIS = 150;
  private static final long BARRIER_LIMIT_MILLIS = 2_000;
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * After this long without a leader, or with its disk stalled while the others commit, a member
   * sends replicas on to one that may know more.
   */
  private static final long CUT_OFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A write waits for little more than one sync that takes so long. */
  private static final long FROZEN_MILLIS = 4_000;

  private final long life = ThreadLocalRandom.current().nextLong();
  private final RaftMachine machine;
  private final ReadService reads;
  private final MemberCalls members;
  private final MemberFolder folder;
  private final Layout firstLayout;
  private final List<? extends Command> restore;
  private final LongSupplier epochInUse;
  private final Notary notary;
  private final Doubts doubts;
  private final StartGate gate;
  private final RaftServer server;
  private final RaftServer.Division raft;
  private final RaftReceiver receiver;
  private final Proposer proposer;
  private final LeaderWatch watch;
  private final RaftVigil vigil;
  private final DiskPulse pulse;
  private final LeaseExpiry lease = new LeaseExpiry();
  private final RollCall rollCall;
  private final Absentees absentees;
  private final long eraAtStart;
  private volatile boolean damaged;
  private volatile boolean trusted;
  private volatile boolean cutOff;

  /** Why it takes no reads or writes yet, though it may be trusted. */
  private volatile @Nullable HindsightException unconfirmed =
      new HindsightException(ErrorCode.NOT_READY, "the replicas to confirm the ledger");

  private volatile boolean lostCommits;
  private volatile @Nullable String refusal;
  private @Nullable CompletableFuture<Receipt> barrier;
  private boolean missedColdStart;
  private long tickedNanos = System.nanoTime();
  private long ledNanos = System.nanoTime();

  Member(
      MemberCalls members,
      MemberFolder folder,
      Layout firstLayout,
      Witnesses witnesses,
      Courier courier,
      @Nullable Waiver waiver,
      LongSupplier epochInUse,
      long entriesPerSnapshot)
      throws IOException {
    this.members = members;
    this.folder = folder;
    damaged = folder.isDamaged();
    restore = waiver == null ? List.of() : waiver.commands();
    this.epochInUse = epochInUse;
    this.firstLayout = firstLayout;
    gate = new StartGate(members.names().size(), waiver == null ? null : waiver.present);
    gate.name(folder.logName().read());
    rollCall = new RollCall(witnesses, waiver == null ? witnesses.configured() : List.of());
    if (waiver != null && waiver.command instanceof Command.Restore) {
      rollCall.followRebuild();
    }
    absentees = new Absentees(rollCall, this::deliver, Absentees.PATIENCE_MILLIS);
    machine = new RaftMachine(folder, gate::logName, gate::fail);
    reads = new ReadService(machine);
    notary = new Notary(witnesses, machine);
    doubts = new Doubts(witnesses, machine, this::deliver);
    Parameters parameters = new Parameters();
    RaftSender sender = new RaftSender(members, gate);
    parameters.put(RaftOverWire.SENDER, sender, RaftSender.class);
    server =
        RaftVigil.start(
            RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(members.self()))
                .setGroup(
                    RaftGroup.valueOf(
                        GROUP,
                        members.names().stream()
                            .map(name -> RaftPeer.newBuilder().setId(name).setAddress(name).build())
                            .toList()))
                .setProperties(RaftSettings.of(folder.raft(), entriesPerSnapshot))
                .setParameters(parameters)
                .setStateMachine(machine)
                .setOption(RaftStorage.StartupOption.RECOVER));
    try {
      raft = server.getDivision(GROUP);
      requireNoGap();
      eraAtStart = LoggedEra.of(raft.getRaftLog(), machine);
      folder.syncNames();
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    receiver = new RaftReceiver(server, machine, folder, gate, this::status);
    proposer = new Proposer(raft, members, machine, courier, notary);
    watch = new LeaderWatch(raft, members, gate, receiver, sender.election());
    sender.follow(watch);
    vigil = new RaftVigil(raft, machine, RaftVigil.STEP_MILLIS);
    pulse = new DiskPulse(folder::isWritable, raft.getRaftLog()::getFlushIndex);
  }

  /** Ratis starts with a log that does not meet its snapshot, and then never catches up. */
  private void requireNoGap() throws IOException {
    long applied = machine.getLastAppliedTermIndex().getIndex();
    TermIndex last = raft.getRaftLog().getLastEntryTermIndex();
    if (last != null
        && (raft.getRaftLog().getStartIndex() > applied + 1 || last.getIndex() < applied)) {
      throw new IOException("the log does not meet the snapshot, which ends at entry " + applied);
    }
  }

  CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in, byte[] request) {
    return switch (kind) {
      case READ -> confirmed().read(in);
      // Replicas drop staged writes on this answer, so it must be of the true history.
      case COMMITS -> answering(!cutOff && isReady()).commits(in);
      case KEYS -> confirmed().keys(in.number());
      case DOSSIER -> dossier(Dossier.Request.decode(in));
      case LAYOUT -> answering(!cutOff).layout(in);
      case LEARN -> {
        reads.learn(News.decode(in));
        yield CompletableFuture.completedFuture(new byte[0]);
      }
      case SUBMIT, SUBMIT_PATIENTLY -> submit(in, request, kind == LedgerRequest.SUBMIT_PATIENTLY);
      case PASS_ON -> Forwarding.toLeader(members, raft.getInfo().getLeaderId(), request);
      case HEALTH -> CompletableFuture.completedFuture(watch.health().toBytes());
      case REMAINS ->
          CompletableFuture.completedFuture(
              machine.read(LedgerState::remains).encode(new Encoder()).toBytes());
      case CAN_SYNC ->
          CompletableFuture.completedFuture(
              new Encoder().bool(!isFrozen() && !hasFailed()).toBytes());
      default -> receiver.handle(kind, in);
    };
  }

  private CompletableFuture<byte[]> dossier(Dossier.Request request) {
    if (trusted) {
      doubts.weigh(request.node(), request.testimony());
    }
    return answering(!cutOff && isReady()).dossier(request);
  }

  private ReadService answering(boolean able) {
    if (!trusted || !able) {
      throw notReady("is " + state());
    }
    return reads;
  }

  private ReadService confirmed() {
    HindsightException objection = unconfirmed;
    if (trusted
        && machine.objector().isEmpty()
        && objection != null
        && objection.code() == ErrorCode.STORE_UNREACHABLE) {
      throw new HindsightException(
          objection.code(),
          "the ledger has started again, and is waiting for " + objection.getMessage());
    }
    return answering(isReady());
  }

  private CompletableFuture<byte[]> submit(Decoder in, byte[] request, boolean patient) {
    if (!raft.getInfo().isLeaderReady() || hasFailed() || watch.isHandingOver()) {
      throw notReady(trusted ? "does not lead the ledger" : "is " + state());
    }
    // Decoding it here keeps out of the log anything that members could not apply.
    List<Command> commands = Codec.commands(in);
    if (request.length > Limits.MAX_COMMAND_BYTES) {
      throw Decoder.malformed("a command is too long");
    }
    if ((!trusted || unconfirmed != null || !machine.objector().isEmpty())
        && !isBarrier(commands)) {
      throw notReady("is " + state());
    }
    if (gate.stage() == StartGate.Stage.COLD && commands.getFirst() instanceof Command.Open) {
      // No member is trusted before its barrier, so each then knows of the new era.
      List<Command> both = List.of(commands.getFirst(), new Command.Begin(life));
      Encoder encoded = new Encoder();
      both.forEach(command -> Codec.command(encoded, command));
      return proposer.propose(encoded.toBytes(), both, false);
    }
    return commands.isEmpty()
        ? CompletableFuture.completedFuture(new byte[0])
        : proposer.propose(Arrays.copyOfRange(request, 1, request.length), commands, patient);
  }

  private static boolean isBarrier(List<Command> commands) {
    return commands.size() == 1
        && switch (commands.getFirst()) {
          case Command.Open _,
              Command.RestorePart _,
              Command.Resume _,
              Command.Skip _,
              Command.Proceed _,
              Command.Objection _ ->
              true;
          default -> false;
        };
  }

  private HindsightException notReady(String why) {
    return new HindsightException(ErrorCode.NOT_READY, members.self() + " " + why);
  }

  /** One whose log has failed goes on answering readers for as long as it could not start again. */
  boolean isAlive() throws IOException {
    vigil.check();
    return hasFailed() ? !folder.isWritable() : raft.getInfo().isAlive();
  }

  private boolean hasFailed() {
    return gate.stage() == StartGate.Stage.FAILED;
  }

  private boolean isFrozen() {
    return Math.max(watch.diskWaitMillis(), pulse.waitMillis()) > FROZEN_MILLIS;
  }

  boolean isTrusted() {
    return trusted;
  }

  boolean isReady() {
    return trusted && unconfirmed == null && !lostCommits && machine.objector().isEmpty();
  }

  boolean isServing() {
    return isReady() && !cutOff && !hasFailed() && !isFrozen();
  }

  String state() {
    if (refusal != null) {
      return MemberStatus.NOT_RESTORED + refusal;
    }
    if (!trusted || hasFailed()) {
      return "waiting for " + gate.waitingFor();
    }
    if (!machine.objector().isEmpty()) {
      return "waiting for " + RollCall.lostTo(List.of(machine.objector()));
    }
    HindsightException objection = unconfirmed;
    if (objection != null) {
      return "waiting for " + objection.getMessage();
    }
    if (lostCommits) {
      return "waiting for a rebuild: replicas hold commits that the ledger has lost";
    }
    if (cutOff) {
      return raft.getInfo().getLeaderId() == null ? "without a leader" : "falling behind";
    }
    if (isFrozen()) {
      return "waiting for its disk";
    }
    return raft.getInfo().isLeader() ? "leader" : "follower";
  }

  MemberStatus status() {
    TermIndex last = raft.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
      last = snapshot.getTermIndex();
    }
    return new MemberStatus(
        members.self(),
        life,
        trusted && !hasFailed(),
        isReady(),
        damaged,
        Objects.toString(raft.getInfo().getLeaderId(), ""),
        raft.getInfo().getCurrentTerm(),
        last == null ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex()),
        gate.logName(),
        trusted ? Eras.of(machine.catalog()).current() : eraAtStart,
        machine.catalog().version(),
        state());
  }

  /** One step towards being trusted: ask the others, write a barrier, see whether it is applied. */
  void join() throws IOException {
    if (barrier != null && barrier.isDone() && !barrier.isCompletedExceptionally()) {
      if (barrier.join().outcome() instanceof Outcome.Refused refused) {
        refusal = refused.message();
        return;
      }
      if (machine.getLastAppliedTermIndex().getIndex() >= barrier.join().index()) {
        folder.repaired();
        damaged = false;
        gate.trust();
        ledNanos = System.nanoTime();
        tend();
        trusted = true;
        LOG.info("The ledger member has caught up to version {}", machine.catalog().version());
        return;
      }
    }
    List<MemberStatus> others = kin(false);
    missedColdStart = gate.hasMissedColdStart(status(), others);
    if (missedColdStart) {
      return;
    }
    if (gate.hear(status(), others, false)) {
      gate.fence(status().term());
      gate.hear(status(), kin(true), true);
    }
    if (gate.takesAppends() && (barrier == null || barrier.isCompletedExceptionally())) {
      CompletableFuture<Receipt> sent = deliver(new Command.Open(firstLayout));
      for (Command part : restore) {
        sent = sent.thenCompose(_ -> deliver(part));
      }
      barrier = sent;
    }
  }

  /**
   * The others as they count for this member. With no log of its own, it takes the name of theirs.
   * Under an operator's command, those of another name have yet to get that command.
   */
  private List<MemberStatus> kin(boolean fence) throws IOException {
    List<MemberStatus> others = members.statuses(members.others(), fence, PROBE_TIMEOUT_MILLIS);
    if (!restore.isEmpty()) {
      return others.stream().filter(other -> other.logName() == gate.logName()).toList();
    }
    if (status().log().equals(LogEnd.EMPTY)) {
      long name =
          others.stream()
              .filter(other -> !other.log().equals(LogEnd.EMPTY))
              .mapToLong(MemberStatus::logName)
              .max()
              .orElse(gate.logName());
      name = workingLog(others).orElse(name);
      if (name != gate.logName()) {
        folder.logName().write(name);
        gate.name(name);
      }
    }
    return others.stream().map(other -> other.seenFrom(gate.logName())).toList();
  }

  /** The name of the log with which a majority works. */
  private Optional<Long> workingLog(List<MemberStatus> others) {
    List<Long> names =
        others.stream()
            .filter(other -> other.trusted() && other.confirmed())
            .map(MemberStatus::logName)
            .toList();
    return names.stream()
        .filter(name -> Collections.frequency(names, name) >= members.majority())
        .findAny();
  }

  /** Whether the others began anew without this member, whose log is of no more use. */
  boolean isSuperseded() {
    return missedColdStart
        || ((!trusted || cutOff)
            && !status().log().equals(LogEnd.EMPTY)
            && workingLog(members.statuses(members.others(), false, PROBE_TIMEOUT_MILLIS))
                .filter(name -> name != gate.logName())
                .isPresent());
  }

  private CompletableFuture<Receipt> deliver(Command command) {
    return new AnyMemberRequest<>(
            members,
            Codec.command(LedgerRequest.SUBMIT.begin(), command).toBytes(),
            BARRIER_PATIENCE_MILLIS,
            BARRIER_LIMIT_MILLIS,
            Receipt::decode)
        .run();
  }

  /**
   * One step towards taking reads and writes. A majority that has run on without this member has
   * brought it up to date, and only after a cold start are the replicas asked.
   */
  void confirm() {
    if (unconfirmed != null) {
      boolean vouched =
          workingLog(members.statuses(members.others(), false, PROBE_TIMEOUT_MILLIS))
              .filter(name -> name == gate.logName())
              .isPresent();
      unconfirmed = vouched ? null : objection();
    }
  }

  private @Nullable HindsightException objection() {
    Standing standing = machine.read(LedgerState::standing);
    HindsightException objection = rollCall.objection(standing, ~standing.waived());
    if (objection == null
        && !absentees.areAllowedFor(standing, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))) {
      objection =
          new HindsightException(ErrorCode.NOT_READY, "the last replicas, for a few seconds");
    }
    if (objection == null && !doubts.mayProceed(standing)) {
      objection =
          new HindsightException(
              ErrorCode.NOT_READY, "the writes that other stores share with the waived ones");
    }
    String user = "a node that follows the layout";
    return doubts.weigh(user, new Testimony(epochInUse.getAsLong(), Mark.NONE))
        ? new HindsightException(ErrorCode.NOT_READY, RollCall.lostTo(List.of(user)))
        : objection;
  }

  /** A trusted member's chores. */
  void tend() {
    long nowNanos = System.nanoTime();
    boolean stuck = watch.isStalled() && machine.feed().known() > machine.catalog().version();
    if (raft.getInfo().getLeaderId() != null && !hasFailed() && !stuck) {
      ledNanos = nowNanos;
    }
    cutOff = nowNanos - ledNanos > CUT_OFF_NANOS;
    lostCommits = machine.read(LedgerState::hasLostCommits);
    if (isReady() && raft.getInfo().isLeaderReady()) {
      notary.catchUp();
      doubts.callWaivedStores();
    }
    lease
        .due(machine.catalog(), nowNanos)
        .filter(_ -> isReady() && raft.getInfo().isLeaderReady())
        .ifPresent(this::deliver);
    if (nowNanos - tickedNanos > TICK_NANOS
        && raft.getInfo().isLeaderReady()
        && machine.read(LedgerState::floor) < machine.catalog().version()) {
      tickedNanos = nowNanos;
      Command tick = new Command.Tick();
      proposer.propose(Codec.command(new Encoder(), tick).toBytes(), List.of(tick), true);
    }
  }

  @Override
  public void close() throws IOException {
    vigil.close();
    pulse.close();
    watch.close();
    proposer.close();
    receiver.close();
    server.close();
  }
}
