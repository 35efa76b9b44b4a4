package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.writer.protocol.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Lets the replies to requests that came in one packet leave in one. Each shard of a node syncs by
 * itself, so their confirmations would each wake the loop and take a packet. Thread-safe.
 */
final class JointReplies {
  /** A shard that is slow holds up the others' replies for no longer than this. */
  static final long LONGEST_WAIT_MILLIS = 5;

  private record Turn(List<CompletableFuture<?>> replies, CompletableFuture<Boolean> released) {}

  private final Map<Executor, Turn> turns = new ConcurrentHashMap<>();
  private final Timers timers;

  JointReplies(Timers timers) {
    this.timers = timers;
  }

  /** Call it on the loop that read the request. */
  <T> CompletableFuture<T> join(Executor loop, CompletableFuture<T> reply) {
    Turn turn = turns.get(loop);
    if (turn == null) {
      turn = new Turn(new ArrayList<>(), new CompletableFuture<>());
      turns.put(loop, turn);
      loop.execute(() -> end(loop));
    }
    turn.replies.add(reply);
    return turn.released.thenCompose(_ -> reply);
  }

  private void end(Executor loop) {
    Turn turn = requireNonNull(turns.remove(loop));
    if (turn.replies.size() == 1) {
      turn.released.complete(true);
      return;
    }
    turn.released.thenRun(timers.after(LONGEST_WAIT_MILLIS, () -> turn.released.complete(true)));
    CompletableFuture.allOf(turn.replies.toArray(CompletableFuture<?>[]::new))
        .whenCompleteAsync((_, _) -> turn.released.complete(true), loop);
  }
}
