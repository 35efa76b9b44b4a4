package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.leader.Leader;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.wire.Service;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's time in one era's Raft group. Requests come on event loops; everything else is for the
 * member's thread.
 */
final class EraState {
  private static final Logger LOG = LoggerFactory.getLogger(EraState.class);
  private static final long BARRIER_MILLIS = 5_000;
  private static final long PASS_ON_MILLIS = 3_000;

  /**
   * After this long without a leader, or with its disk stalled while the others commit, a member
   * sends replicas on to one that may know more.
   */
  private static final long CUT_OFF_MICROS = 2_000_000;

  private static final String UNCONFIRMED =
      "waiting for half of the stores to confirm that no other ledger has taken its place";

  final long era;
  final LogStateMachine machine;
  final Consensus.Group group;
  private final MemberContext context;
  private final ReadService reads;
  private final ReadLease readLease;
  private final Consumer<String> onOvertaken;
  private final LeaseExpiry lease = new LeaseExpiry();
  private @Nullable Leader leader;
  private @Nullable CompletableFuture<Long> barrier;
  private long ledMicros;
  private volatile boolean trusted;
  private volatile boolean cutOff;
  private volatile boolean closed;

  EraState(
      MemberContext context,
      long era,
      LogStateMachine machine,
      Consensus.Group group,
      boolean founder,
      Consumer<String> onOvertaken) {
    this.context = context;
    this.era = era;
    this.machine = machine;
    this.group = group;
    this.onOvertaken = onOvertaken;
    trusted = founder;
    reads = new ReadService(context, machine);
    readLease = new ReadLease(context, era);
    ledMicros = context.home().nowMicros();
  }

  CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in, byte[] request) {
    return switch (kind) {
      case READ -> {
        if (serves() && readLease.awaitsStores()) {
          throw new HindsightException(ErrorCode.STORE_UNREACHABLE, "the ledger is " + UNCONFIRMED);
        }
        yield answering(readLease.isHeld()).read(in);
      }
      case FEED -> answering(true).blocks(in);
      case KEYS -> answering(true).keys(in.number(), LedgerState::keysToSave);
      case EXPIRED_KEYS -> answering(true).keys(in.number(), LedgerState::expiredKeysToSave);
      case NOTES -> answering(true).notes(in.number(), in.number(), in.number());
      case UNPLACED_DELETES ->
          answering(true).unplacedDeletes(in.number(), in.natural(), in.number(), in.number());
      case COMMITS -> answering(!cutOff).commits(in);
      case HELD -> answering(!cutOff).held();
      case LAYOUT -> answering(!cutOff).layout(in);
      case LEARN -> {
        requireEra(in.number());
        reads.learn(in);
        yield CompletableFuture.completedFuture(new byte[0]);
      }
      case SUBMIT -> {
        if (request.length > Limits.MAX_COMMAND_BYTES) {
          throw Decoder.malformed("a command is too long");
        }
        answering(true);
        List<Leader.Submitted> commands = Leader.Submitted.allIn(request, in);
        yield asLeader(leading -> leading.submit(commands));
      }
      case BARRIER -> {
        requireEra(in.number());
        yield asLeader(
            leading -> leading.barrier().thenApply(index -> new Encoder().number(index).toBytes()));
      }
      case GUARDED -> machine.guard().answer(in, this::handleGuarded);
      case ENROL -> {
        requireEra(in.number());
        yield Enrolment.answer(context, this, in);
      }
      case PASS_ON -> passOn(Arrays.copyOfRange(request, 1, request.length));
      case CAN_SYNC -> CompletableFuture.completedFuture(new Encoder().bool(canSync()).toBytes());
      default -> group.handle(kind, in);
    };
  }

  private CompletableFuture<byte[]> handleGuarded(byte[] request) {
    Decoder in = new Decoder(request);
    return handle(LedgerRequest.of(in), in, request);
  }

  private void requireEra(long other) {
    if (other != era) {
      throw context.notReady("is in another era");
    }
  }

  private ReadService answering(boolean able) {
    if (!serves() || !able) {
      throw context.notReady("is " + state());
    }
    return reads;
  }

  private CompletableFuture<byte[]> asLeader(Function<Leader, CompletableFuture<byte[]>> work) {
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(
            _ ->
                work.apply(
                    leader().orElseThrow(() -> context.notReady("does not lead the ledger"))),
            context::post);
  }

  /**
   * Hands a bunch on once, and answers as the leader does. So a failure says whether the commands
   * may have been taken, as if the node had called the leader itself.
   */
  private CompletableFuture<byte[]> passOn(byte[] bunch) {
    if (LedgerRequest.of(new Decoder(bunch)) != LedgerRequest.SUBMIT) {
      throw Decoder.malformed("a member passes on only commands");
    }
    String target = group.leader();
    if (target.isEmpty()) {
      throw context.notReady("knows no leader of the ledger");
    }
    return context.network().call(target, Service.LEDGER, bunch, PASS_ON_MILLIS);
  }

  private Optional<Leader> leader() {
    if (leader != null && !leader.isOpen()) {
      leader = null;
    }
    long term = group.term();
    if (leader == null && !closed && group.leads() && !readLease.awaitsEarlier(machine.view())) {
      leader =
          new Leader(
              context,
              machine,
              group::propose,
              () -> !closed && group.leads() && group.term() == term,
              onOvertaken);
    }
    return Optional.ofNullable(leader);
  }

  boolean votes() {
    return trusted && !closed && group.condition().compareTo(Consensus.Condition.FAILED) < 0;
  }

  boolean isTrusted() {
    return trusted;
  }

  /** Whether it answers readers. */
  boolean serves() {
    return trusted && !closed && machine.view().hasBegun();
  }

  /** Whether it also leads or follows a leader, and can write its log. */
  boolean isSound() {
    return serves() && !cutOff && canSync();
  }

  private boolean canSync() {
    return group.condition().compareTo(Consensus.Condition.FROZEN) < 0;
  }

  String state() {
    if (group.condition() == Consensus.Condition.FAILED) {
      return Member.AWAITS_DISK;
    }
    if (!trusted) {
      return "waiting for a leader to bring it up to date";
    }
    if (cutOff) {
      return group.leader().isEmpty() ? "without a leader" : "falling behind";
    }
    if (!serves()) {
      return readLease.awaitsEarlier(machine.view())
          ? "waiting some seconds for any earlier ledger to stop answering"
          : "waiting for half of the stores to take its log";
    }
    if (!readLease.isHeld()) {
      return UNCONFIRMED;
    }
    if (!canSync()) {
      return "waiting for its disk";
    }
    return group.leader().equals(context.self()) ? "leader" : "follower";
  }

  void tend() {
    long nowMicros = context.home().nowMicros();
    Consensus.Condition condition = group.condition();
    boolean stuck =
        condition == Consensus.Condition.FAILED
            || (condition != Consensus.Condition.SOUND
                && machine.feed().known() > machine.catalog().version());
    if (!trusted || (!group.leader().isEmpty() && !stuck)) {
      ledMicros = nowMicros;
    }
    cutOff = nowMicros - ledMicros > CUT_OFF_MICROS;
    if (!trusted) {
      catchUp();
    }
    readLease.tend(machine.view());
    Optional<Leader> leading = leader().filter(_ -> serves());
    lease
        .due(machine.catalog(), TimeUnit.MICROSECONDS.toNanos(nowMicros))
        .ifPresent(removal -> leading.ifPresent(it -> it.offer(removal)));
  }

  /**
   * It has caught up once it has an entry that was made after it joined, and all that this marks.
   */
  private void catchUp() {
    String target = group.leader();
    if (barrier == null || barrier.isCompletedExceptionally()) {
      barrier =
          target.isEmpty()
              ? null
              : LogOwner.member(target)
                  .call(
                      context.network(),
                      LedgerRequest.BARRIER.begin().number(era),
                      BARRIER_MILLIS,
                      Decoder::number);
    } else if (barrier.isDone() && machine.view().lastIndex() >= barrier.getNow(0L)) {
      group.trust();
      trusted = true;
      LOG.info("The ledger member has caught up to version {}", machine.catalog().version());
    }
  }

  CompletableFuture<?> close() {
    closed = true;
    reads.close();
    if (leader != null) {
      leader.close("it is leaving");
    }
    return group.close();
  }
}
