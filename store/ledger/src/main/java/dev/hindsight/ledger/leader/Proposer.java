package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Packing;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.state.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts all waiting commands, and the newest mark, into one Raft entry at a time. An entry waits
 * until the one before it has settled, and so carries that one's mark: members and keepers then
 * sync once for both.
 */
final class Proposer {
  /** An entry that takes longer to settle no longer holds up the next. */
  private static final long SETTLING_MICROS = 20_000;

  /** What a command gave, and the index of its entry. */
  record Result(long index, Outcome outcome) {}

  private record Waiting(Command command, byte[] bytes, CompletableFuture<Result> result) {}

  private final Deque<Waiting> queue = new ArrayDeque<>();

  /** By the id of their proposal. */
  private final Map<Long, List<Waiting>> unexecuted = new LinkedHashMap<>();

  private final MemberContext context;
  private final GroupCommitWindow window;
  private final Function<Proposal, CompletableFuture<?>> raft;
  private final Runnable onDue;
  private final Consumer<Throwable> onFailure;
  private @Nullable CompletableFuture<Long> nextEntry;
  private CompletableFuture<Long> lastEntry = CompletableFuture.completedFuture(0L);
  private long lastId;

  private long lastMicros;
  private long queuedBytes;
  private int openWrites;
  private long alarmMicros = Long.MAX_VALUE;
  private @Nullable HindsightException closed;

  Proposer(
      MemberContext context,
      GroupCommitWindow window,
      Function<Proposal, CompletableFuture<?>> raft,
      Runnable onDue,
      Consumer<Throwable> onFailure) {
    this.context = context;
    this.window = window;
    this.raft = raft;
    this.onDue = onDue;
    this.onFailure = onFailure;
  }

  /** Completes once the command has been executed, and a majority of members knows that. */
  CompletableFuture<Result> propose(Command command, byte[] bytes) {
    if (closed != null) {
      return CompletableFuture.failedFuture(closed);
    }
    Waiting waiting = new Waiting(command, bytes, new CompletableFuture<>());
    queue.add(waiting);
    queuedBytes += bytes.length;
    if (command instanceof Command.Commit && ++openWrites > 1) {
      window.overlapped(context.home().nowMicros());
    }
    onDue.run();
    return waiting.result;
  }

  CompletableFuture<Result> propose(Command command) {
    return propose(command, Codec.command(new Encoder(), command).toBytes());
  }

  /** Gives the index of an entry that is made after the call, once it is committed. */
  CompletableFuture<Long> barrier() {
    if (nextEntry == null) {
      nextEntry = new CompletableFuture<>();
      onDue.run();
    }
    return nextEntry;
  }

  /** Whether an entry will soon be executed, if the stores keep up. */
  boolean isUnderWay() {
    return !unexecuted.isEmpty();
  }

  void advance(LogView view, long settled, int keepers) {
    if (!lastEntry.isDone()) {
      return;
    }
    long nowMicros = context.home().nowMicros();
    boolean markIsDue = settled >= view.firstDue();
    long dueMicros = dueMicros(!markIsDue && view.firstDue() <= view.lastIndex());
    if (nowMicros >= dueMicros) {
      List<Waiting> batch = nextBatch();
      window.made(
          batch.size(),
          keepers,
          context.safeguards().gateways().size(),
          context.home().coreUse(),
          nowMicros);
      commit(batch, view.layout(), settled);
    } else if (nextEntry != null
        || (markIsDue && (queue.isEmpty() || !window.holdsMark(nowMicros)))) {
      window.marked();
      commit(List.of(), view.layout(), settled);
    } else if (dueMicros < alarmMicros) {
      alarmMicros = dueMicros;
      context.home().afterMicros(dueMicros - nowMicros, () -> ring(dueMicros));
    }
  }

  /** When the waiting commands may go. A full entry gains nothing by waiting. */
  private long dueMicros(boolean isSettling) {
    if (queue.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (queuedBytes >= Limits.BATCH_BYTES) {
      return Long.MIN_VALUE;
    }
    return Math.max(window.dueMicros(), isSettling ? lastMicros + SETTLING_MICROS : Long.MIN_VALUE);
  }

  private void ring(long setMicros) {
    if (alarmMicros == setMicros) {
      alarmMicros = Long.MAX_VALUE;
      onDue.run();
    }
  }

  /**
   * What follows a change of keepers must be held by the new ones, so it goes in the next entry.
   */
  private List<Waiting> nextBatch() {
    List<Waiting> batch = new ArrayList<>();
    long bytes = 0;
    do {
      batch.add(queue.remove());
      bytes += batch.getLast().bytes.length;
    } while (!queue.isEmpty()
        && bytes < Limits.BATCH_BYTES
        && !batch.getLast().command.reconfigures());
    queuedBytes -= bytes;
    return batch;
  }

  private void commit(List<Waiting> batch, Layout layout, long settled) {
    Encoder commands = new Encoder();
    long stores = 0;
    boolean reconfigures = false;
    for (Waiting next : batch) {
      commands.raw(next.bytes, 0, next.bytes.length);
      stores |= next.command.stores(layout);
      reconfigures |= next.command.reconfigures();
    }
    lastId = context.random().nextLong();
    lastMicros = context.home().nowMicros();
    lastEntry = nextEntry == null ? new CompletableFuture<>() : nextEntry;
    nextEntry = null;
    if (!batch.isEmpty()) {
      unexecuted.put(lastId, batch);
    }

    context
        .atHome(
            raft.apply(
                new Proposal(
                    lastId,
                    settled,
                    context.timeOfDay().getAsLong(),
                    stores,
                    reconfigures,
                    Packing.pack(commands))))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                onFailure.accept(failure);
              }
            });
  }

  void committed(Entry entry) {
    if (entry.content().id() == lastId) {
      lastEntry.complete(entry.index());
    }
  }

  /** Answers an entry's commands, if it is one of this leader's. */
  void answer(LogStateMachine.Execution execution) {
    List<Waiting> batch =
        requireNonNullElse(unexecuted.remove(execution.entry().content().id()), List.of());
    for (int i = 0; i < batch.size(); i++) {
      openWrites -= batch.get(i).command instanceof Command.Commit ? 1 : 0;
      batch
          .get(i)
          .result
          .complete(new Result(execution.entry().index(), execution.outcomes().get(i)));
    }
  }

  void close(HindsightException cause) {
    closed = cause;
    Stream.concat(unexecuted.values().stream().flatMap(List::stream), queue.stream())
        .forEach(waiting -> waiting.result.completeExceptionally(cause));
    lastEntry.completeExceptionally(cause);
    barrier().completeExceptionally(cause);
  }
}
