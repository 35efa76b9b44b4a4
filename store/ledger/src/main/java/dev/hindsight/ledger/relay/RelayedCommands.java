package dev.hindsight.ledger.relay;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.client.CommandSender;
import dev.hindsight.ledger.client.CommandSenders;
import dev.hindsight.ledger.client.Relays;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges many nodes' bunches of commands, so that the leader handles the same few packets however
 * many writes and gateways there are. During an election the commands wait here. Thread-safe.
 */
public final class RelayedCommands implements Network.Handler {
  private static final long USUAL_GAP_MICROS = 32_000;

  /** Shorter than its clients' limit, so that they hear whether a command may have been taken. */
  public static final long LIMIT_MILLIS = 3_000;

  private final String self;
  private final CommandSenders senders;

  /**
   * @param count how many relays share the leader's time
   */
  public RelayedCommands(Network network, MemberCalls readers, int count) {
    self = network.self();
    Relays none = new Relays(network, new Scheduler.Loop(LoopTimers.current()), List.of());
    senders = new CommandSenders(network, readers, none, gapMicros(count), LIMIT_MILLIS);
  }

  /**
   * Up to sixteen relays together send the leader at most 500 bunches a second. More send up to
   * twice that, or writes would wait too long for the next.
   */
  public static long gapMicros(int count) {
    return Math.clamp(USUAL_GAP_MICROS, 1_000L * count, 2_000L * count);
  }

  /** Takes and answers a {@link LedgerRequest#SUBMIT} as the leader does. */
  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    if (kind != LedgerRequest.SUBMIT) {
      throw Decoder.malformed("a relay passes on only commands");
    }
    List<Command> commands = Codec.commands(in);
    return senders.with(sender -> passOn(self, sender, commands));
  }

  public static CompletableFuture<byte[]> passOn(
      String self, CommandSender sender, List<Command> commands) {
    if (sender.isLost()) {
      throw new HindsightException(ErrorCode.NOT_READY, self + " finds no leader of the ledger");
    }
    List<CompletableFuture<Outcome>> sent =
        commands.stream()
            .map(command -> sender.send(Codec.command(new Encoder(), command).toBytes()))
            .toList();
    return Codec.outcomes(sent)
        .handle(
            (reply, failure) -> {
              if (failure != null) {
                throw refusal(sent, HindsightException.of(failure));
              }
              return reply;
            });
  }

  /** One answer stands for the whole bunch, so it says "not taken" only if that is true of all. */
  private static HindsightException refusal(
      List<CompletableFuture<Outcome>> sent, HindsightException cause) {
    boolean noneTaken =
        sent.stream()
            .allMatch(
                outcome ->
                    outcome.isCompletedExceptionally()
                        && HindsightException.of(outcome.exceptionNow()).code()
                            != ErrorCode.WRITE_OUTCOME_UNKNOWN);
    if (!noneTaken) {
      return new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, cause.getMessage());
    }
    // The sender may reach members that this relay cannot.
    return cause.code() == ErrorCode.OVERLOADED
        ? cause
        : new HindsightException(ErrorCode.NOT_READY, cause.getMessage());
  }
}
