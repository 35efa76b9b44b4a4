package dev.hindsight.gateway.outbound;

import dev.hindsight.core.MemoryAccount;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Reads a body into an array, and is charged for it while it arrives. For one fetch. */
final class ChargedBodies implements HttpResponse.BodyHandler<byte[]>, AutoCloseable {
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private boolean closed;

  /** The pieces are held, and then the array that joins them. */
  private synchronized boolean admit(List<ByteBuffer> pieces) {
    long bytes = pieces.stream().mapToLong(ByteBuffer::remaining).sum();
    return !closed && memory.tryResize(memory.bytes() + 2 * bytes);
  }

  @Override
  public synchronized void close() {
    closed = true;
    memory.close();
  }

  @Override
  public HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo head) {
    return new HttpResponse.BodySubscriber<>() {
      private final HttpResponse.BodySubscriber<byte[]> array =
          HttpResponse.BodySubscribers.ofByteArray();
      private Runnable cancel = () -> {};

      @Override
      public CompletionStage<byte[]> getBody() {
        return array.getBody();
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        cancel = subscription::cancel;
        array.onSubscribe(subscription);
      }

      @Override
      public void onNext(List<ByteBuffer> pieces) {
        if (admit(pieces)) {
          array.onNext(pieces);
        } else {
          array.onError(MemoryAccount.spent());
          cancel.run();
        }
      }

      @Override
      public void onError(Throwable failure) {
        array.onError(failure);
      }

      @Override
      public void onComplete() {
        array.onComplete();
      }
    };
  }
}
