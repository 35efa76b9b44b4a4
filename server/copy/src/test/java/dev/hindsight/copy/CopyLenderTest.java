package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A gateway in the middle of a chain, and the one after it. */
@Timeout(30)
class CopyLenderTest implements Network {
  private static final CopyScope SCOPE = CopyScope.whole(1);
  private static final int CHUNKS = 12;

  private final ExecutorService threads = BlockingWork.threads("test");
  private final CopyLender middle = new CopyLender();
  private final byte[] content = new byte[CHUNKS * LentImage.CHUNK_BYTES - 5];
  private final CompletableFuture<Void> passedOn = new CompletableFuture<>();
  private final AtomicInteger pauses = new AtomicInteger();
  private volatile boolean released;
  private volatile boolean damaging;
  private final IncomingImage first;
  private final IncomingImage second;
  private final CompletableFuture<?> download;

  CopyLenderTest() {
    new Random(1).nextBytes(content);
    Encoder outline = new Encoder().number(1).number(3);
    IntStream.of(100, LentImage.CHUNK_BYTES, content.length - LentImage.CHUNK_BYTES - 100)
        .forEach(bytes -> outline.number(bytes).fixed(bytes));
    first =
        new IncomingImage(
            SCOPE, new Position(1, new long[0]), Image.blank(new Decoder(outline.toBytes())), 0);
    first.image.releaseBy(
        () -> {
          first.image.allocator.close();
          released = true;
        });
    middle.begin(first);
    Decoder answer = new Decoder(middle.passOn(SCOPE));
    assertEquals(CopyLender.Answer.YES, answer.oneOf(CopyLender.Answer.values()));
    Position position = Position.decode(answer);
    LentImage lent =
        new LentImage(new RetryingCalls(this, "middle", Service.COPY, () -> {}), answer.fixed());
    second = new IncomingImage(SCOPE, position, Image.blank(answer), 0);
    download =
        BlockingWork.call(
            threads,
            () -> {
              try (lent) {
                lent.download(second, pauses::incrementAndGet);
              }
              return second;
            });
  }

  @AfterEach
  void stop() {
    threads.close();
    second.image.close();
  }

  @Override
  public String self() {
    return "last";
  }

  @Override
  public CompletableFuture<byte[]> call(String node, Service service, byte[] request, long millis) {
    Decoder in = new Decoder(request);
    return in.natural() == LentImage.RETURN
        ? CompletableFuture.completedFuture(middle.takeBack(in.fixed()))
        : BlockingWork.call(threads, () -> middle.read(LentImage.Chunk.decode(in)))
            .thenApply(
                reply -> {
                  if (damaging) {
                    reply[7]++;
                  }
                  return reply;
                })
            .whenComplete((_, _) -> passedOn.complete(null));
  }

  private void receive(IntConsumer beforeChunk) {
    AtomicInteger next = new AtomicInteger();
    first.fill(
        () -> {
          beforeChunk.accept(next.get());
          int from = next.getAndIncrement() * LentImage.CHUNK_BYTES;
          return ByteBuffer.wrap(
              content, from, Math.min(content.length - from, LentImage.CHUNK_BYTES));
        });
  }

  @Test
  void anImageIsPassedOnBeforeItIsWholeAndGoesOnceNobodyNeedsIt() {
    receive(
        chunk -> {
          if (chunk == 1) {
            passedOn.join();
          }
        });
    middle.end();
    first.image.close();
    download.join();
    byte[] arrived = new byte[content.length];
    second.image.read(0, ByteBuffer.wrap(arrived));
    assertArrayEquals(content, arrived);
    assertTrue(released);
    assertEquals(CHUNKS, pauses.get());
  }

  @Test
  void aChunkThatIsDamagedOnItsWayIsRefused() {
    damaging = true;
    receive(_ -> {});
    Throwable failure = assertThrows(CompletionException.class, download::join);
    assertEquals(ErrorCode.NOT_READY, HindsightException.of(failure).code());
  }

  @Test
  void aSourceThatFailsEndsTheTransfersAfterIt() {
    assertThrows(
        HindsightException.class,
        () ->
            receive(
                chunk -> {
                  if (chunk == CHUNKS / 2) {
                    throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "down");
                  }
                }));

    Throwable failure = assertThrows(CompletionException.class, download::join);
    assertEquals(ErrorCode.NOT_READY, HindsightException.of(failure).code());
  }
}
