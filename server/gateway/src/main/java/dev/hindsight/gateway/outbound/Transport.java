package dev.hindsight.gateway.outbound;

import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Deadline;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends single requests, and follows no redirect. It blocks.
 *
 * @param address what its failures name
 */
record Transport(String address, Deadline deadline) {
  static final int CANCEL_CHECK_MILLIS = 100;

  /** Made on first use, since most gateways never fetch anything. */
  private static final class Client {
    static final HttpClient SHARED = create();

    static HttpClient create() {
      return HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(10))
          .build();
    }
  }

  /**
   * A server may close a kept connection just as it is used again. Every request here only reads,
   * so one that got no answer is repeated, by a client that has kept no connection.
   */
  <T> HttpResponse<T> send(HttpRequest request, HttpResponse.BodyHandler<T> reader) {
    AtomicBoolean answered = new AtomicBoolean();
    try {
      try {
        return await(
            Client.SHARED.sendAsync(
                request,
                head -> {
                  answered.set(true);
                  return reader.apply(head);
                }));
      } catch (ExecutionException failure) {
        if (answered.get() || isUnreachable(failure.getCause())) {
          throw failure;
        }
      }
      HttpClient fresh = Client.create();
      try {
        return await(fresh.sendAsync(request, reader));
      } finally {
        // It ends once the body has been read or closed.
        fresh.shutdown();
      }
    } catch (ExecutionException failure) {
      throw explain(request, Objects.requireNonNullElse(failure.getCause(), failure));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw ServerFailure.of(address, "the gateway is stopping");
    }
  }

  private <T> T await(CompletableFuture<T> response)
      throws ExecutionException, InterruptedException {
    try {
      while (true) {
        deadline.check();
        try {
          return response.get(CANCEL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // Look at the deadline again.
        }
      }
    } finally {
      if (!response.isDone()) {
        response.cancel(true);
      }
    }
  }

  private static boolean isUnreachable(@Nullable Throwable cause) {
    return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
  }

  private HindsightException explain(HttpRequest request, Throwable cause) {
    if (cause instanceof HindsightException noRoom) {
      return noRoom;
    }
    if (!isUnreachable(cause)) {
      return ServerFailure.of(address, "the connection broke")
          .quoting(Objects.requireNonNullElse(cause.getMessage(), ""));
    }
    return request.uri().toString().equals(address)
        ? ServerFailure.of(address, "it cannot be reached")
        : ServerFailure.of(address, "it redirects to a server that cannot be reached")
            .quoting(request.uri().getRawAuthority());
  }
}
