package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ServicesTest {
  @Test
  void aServiceWhoseThreadsHaveStoppedIsUnreachable() {
    ExecutorService threads = Executors.newSingleThreadExecutor();
    threads.close();
    Services services = new Services("node");
    services.put(Service.REPLICA, body -> CompletableFuture.supplyAsync(() -> body, threads));
    List<Frame> replies = new ArrayList<>();

    services.handle(
        new Frame(Frame.Kind.CALL, Service.REPLICA.ordinal(), 1, Frame.EMPTY),
        ImmediateEventExecutor.INSTANCE,
        replies::add);

    var expected = new HindsightException(ErrorCode.NODE_UNREACHABLE, "node is stopping");
    assertArrayEquals(Frame.failure(1, expected).body(), replies.getFirst().body());
  }
}
