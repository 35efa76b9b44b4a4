package dev.hindsight.ledger.member;

import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.protocol.Receipt;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.Standing;
import dev.hindsight.writer.protocol.Timers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One life of a ledger without Raft: the real state, roll call, notary and doubts, put together as
 * {@link Member} does it. It begins with a cold start.
 */
public final class SimulatedMember implements AppliedState {

  /** Shorter than a member's, so that a storm sees skips before its operator steps in. */
  private static final long PATIENCE_MILLIS = 200;

  public final LedgerState state;
  private final Timers timers;
  private final Absentees absentees;
  private final Function<Command, Outcome> log;
  private final RollCall rollCall;
  private final Notary notary;
  private final Doubts doubts;
  private boolean confirmed;

  /** {@code log} executes a command on the state. */
  public SimulatedMember(
      LedgerState state,
      Function<Command, Outcome> log,
      Witnesses witnesses,
      Timers timers,
      @Nullable Command ofOperator) {
    this.state = state;
    this.log = log;
    rollCall = new RollCall(witnesses, ofOperator == null ? witnesses.configured() : List.of());
    this.timers = timers;
    absentees =
        new Absentees(
            rollCall,
            command -> CompletableFuture.completedFuture(log.apply(command)),
            PATIENCE_MILLIS);
    notary = new Notary(witnesses, this, task -> timers.after(250, task));
    doubts =
        new Doubts(
            witnesses,
            this,
            command -> CompletableFuture.completedFuture(new Receipt(0, log.apply(command))));
    if (ofOperator instanceof Command.Restore) {
      rollCall.followRebuild();
    }
  }

  @Override
  public <T> T read(Function<LedgerState, T> reader) {
    return reader.apply(state);
  }

  @Override
  public long index() {
    return 0;
  }

  public boolean isReady() {
    return confirmed && state.objector().isEmpty() && !state.hasLostCommits();
  }

  /** Its periodic duties. */
  public void step(boolean callsTheRoll) {
    Standing standing = state.standing();
    confirmed =
        confirmed
            || ((!callsTheRoll
                    || (rollCall.objection(standing, ~standing.waived()) == null
                        && absentees.areAllowedFor(standing, timers.nowMillis())))
                && doubts.mayProceed(standing));
    if (isReady()) {
      notary.catchUp();
      doubts.callWaivedStores();
    }
  }

  public void hear(String node, Testimony testimony) {
    doubts.weigh(node, testimony);
  }

  public CompletableFuture<Outcome> submit(Command command, boolean witnessed) {
    Outcome outcome = log.apply(command);
    CompletableFuture<Outcome> decided = CompletableFuture.completedFuture(outcome);
    return witnessed ? notary.release(command, decided, outcome) : decided;
  }
}
