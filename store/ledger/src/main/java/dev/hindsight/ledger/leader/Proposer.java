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

/** Puts all waiting commands, and the newest mark, into one Raft entry at a time. */
final class Proposer {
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

  private boolean timing;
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

  /** A mark does not wait for the tick: it is not sent to keepers by itself, so it costs little. */
  void advance(LogView view, long settled, int keepers) {
    if (!lastEntry.isDone()) {
      return;
    }
    long nowMicros = context.home().nowMicros();
    if (!queue.isEmpty() && nowMicros >= window.dueMicros()) {
      List<Waiting> batch = nextBatch();
      int writes =
          (int) batch.stream().filter(one -> one.command instanceof Command.Commit).count();
      window.made(
          queue.isEmpty() ? batch.size() : 0, writes, keepers, context.home().coreUse(), nowMicros);
      commit(batch, view.layout(), settled);
    } else if (nextEntry != null || settled >= view.firstDue()) {
      commit(List.of(), view.layout(), settled);
    } else if (!queue.isEmpty() && !timing) {
      timing = true;
      context
          .home()
          .afterMicros(
              window.dueMicros() - nowMicros,
              () -> {
                timing = false;
                onDue.run();
              });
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
