package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.StringUtils;

/**
 * Reads the start of a body that is not wanted, as one line, and drops the connection if more
 * comes.
 */
final class Excerpt implements HttpResponse.BodySubscriber<String> {
  private static final int MOST_BYTES = 4 << 10;
  private static final int MOST_CHARACTERS = 300;
  private static final int PATIENCE_SECONDS = 2;

  private final ByteBuffer start = ByteBuffer.allocate(MOST_BYTES);
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  @Override
  public CompletionStage<String> getBody() {
    return ended.thenApply(_ -> text());
  }

  private synchronized String text() {
    String text = new String(start.array(), 0, start.position(), UTF_8);
    return StringUtils.abbreviate(StringUtils.normalizeSpace(text), MOST_CHARACTERS);
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    var _ =
        ended
            .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS)
            .thenAccept(
                whole -> {
                  if (!whole) {
                    subscription.cancel();
                  }
                });
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public synchronized void onNext(List<ByteBuffer> pieces) {
    for (ByteBuffer piece : pieces) {
      start.put(piece.slice(piece.position(), Math.min(piece.remaining(), start.remaining())));
    }
    if (!start.hasRemaining()) {
      ended.complete(false);
    }
  }

  @Override
  public void onError(Throwable failure) {
    ended.complete(false);
  }

  @Override
  public void onComplete() {
    ended.complete(true);
  }
}
