package dev.hindsight.wire;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's handlers, and the turning of what they return into reply frames. */
final class Services {
  private static final Logger LOG = LoggerFactory.getLogger(Services.class);

  private final String self;
  private final AtomicReferenceArray<Network.@Nullable Handler> handlers =
      new AtomicReferenceArray<>(256);

  Services(String self) {
    this.self = self;
  }

  void put(Service service, Network.Handler handler) {
    handlers.set(service.ordinal(), handler);
  }

  /** Handles a call or a tell. A call's answer goes to the consumer, on the given loop. */
  void handle(Frame request, EventExecutor loop, Consumer<Frame> replies) {
    int id = request.id();
    boolean wantsAnswer = request.kind() == Frame.Kind.CALL;
    invoke(request)
        .whenComplete(
            (reply, failure) -> {
              Frame answer = answer(id, reply, failure);
              if (wantsAnswer && loop.inEventLoop()) {
                replies.accept(answer);
              } else if (wantsAnswer) {
                loop.execute(() -> replies.accept(answer));
              }
            });
  }

  private CompletableFuture<byte[]> invoke(Frame request) {
    Network.Handler handler = handlers.get(request.service());
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new HindsightException(ErrorCode.NOT_READY, self + " is not ready"));
    }
    try {
      return handler.handle(request.body());
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private Frame answer(int id, byte @Nullable [] reply, @Nullable Throwable failure) {
    if (failure != null) {
      HindsightException known = HindsightException.of(failure);
      if (known.code() == ErrorCode.INTERNAL) {
        if (known.getCause() instanceof RejectedExecutionException) {
          // Its threads end before the network does.
          return Frame.failure(id, stopping(self));
        }
        LOG.error("A request failed", known);
      }
      return Frame.failure(id, known);
    }
    byte[] body = reply == null ? Frame.EMPTY : reply;
    return body.length > Network.MAX_MESSAGE_BYTES
        ? Frame.failure(id, tooLarge(body))
        : new Frame(Frame.Kind.REPLY, 0, id, body);
  }

  static HindsightException stopping(String node) {
    return new HindsightException(ErrorCode.NODE_UNREACHABLE, node + " is stopping");
  }

  static HindsightException tooLarge(byte[] message) {
    return new HindsightException(
        ErrorCode.REQUEST_TOO_LARGE,
        "a message of %d bytes is over the limit of %d between nodes"
            .formatted(message.length, Network.MAX_MESSAGE_BYTES));
  }
}
