package dev.hindsight.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class JointRepliesTest {
  private final Simulator simulator = new Simulator(1);
  private final Simulator.Host host = simulator.boot("node");
  private final Executor loop = task -> host.after(0, task);
  private final JointReplies replies = new JointReplies(host);
  private final CompletableFuture<String> slow = new CompletableFuture<>();

  @Test
  void aReplyWaitsForTheOthersOfItsTurnOnly() {
    CompletableFuture<String> first = replies.join(loop, completedFuture("first"));
    CompletableFuture<String> second = replies.join(loop, slow);
    simulator.run(1);
    CompletableFuture<String> later = replies.join(loop, completedFuture("later"));
    simulator.run(1);
    assertEquals("later", later.resultNow());
    assertFalse(first.isDone());

    slow.completeExceptionally(new IllegalStateException());
    simulator.run(0);
    assertEquals("first", first.resultNow());
    assertTrue(second.isCompletedExceptionally());
  }

  @Test
  void aStuckShardHoldsUpTheOthersOnlyBriefly() {
    CompletableFuture<String> first = replies.join(loop, completedFuture("first"));
    CompletableFuture<String> second = replies.join(loop, slow);

    simulator.run(JointReplies.LONGEST_WAIT_MILLIS);

    assertEquals("first", first.resultNow());
    assertFalse(second.isDone());
  }
}
