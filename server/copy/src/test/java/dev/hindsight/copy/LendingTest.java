package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway in the middle of a chain, and the one after it. */
@Timeout(30)
class LendingTest implements Network {
  private static final CopyScope SCOPE = CopyScope.whole(1);
  private static final int CHUNKS = 12;

  private final ExecutorService threads = BlockingWork.threads("test");
  private final Lending middle = new Lending();
  private final byte[] content = new byte[CHUNKS * LentFiles.CHUNK_BYTES - 5];
  private final CompletableFuture<Void> passedOn = new CompletableFuture<>();
  private final Path middleFolder;
  private final Arrival first;
  private final Arrival second;
  private final CompletableFuture<?> download;

  LendingTest(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(content);
    middleFolder = Files.createDirectory(folder.resolve("middle"));
    List<Loans.Item> files = List.of(new Loans.Item("file", content.length));
    first = new Arrival(new Loans.Offer(1, 1, true, new byte[0], files), middleFolder);
    middle.begin(new Lending.Incoming(SCOPE, new Position(1, new long[0]), first, middleFolder));
    Decoder answer = new Decoder(middle.passOn(SCOPE));
    assertEquals(Lending.Answer.YES, answer.oneOf(Lending.Answer.values()));
    Position.decode(answer);
    second = new Arrival(Loans.Offer.decode(answer.bytes()), folder);
    download =
        BlockingWork.call(
            threads,
            () -> {
              new LentFiles(new PatientCalls(this, "middle", Service.COPY, () -> {}))
                  .download(second);
              return second;
            });
  }

  @AfterEach
  void stop() {
    threads.close();
  }

  @Override
  public String self() {
    return "last";
  }

  @Override
  public CompletableFuture<byte[]> call(String node, Service service, byte[] request, long millis) {
    Decoder in = new Decoder(request);
    return in.natural() == LentFiles.RETURN
        ? CompletableFuture.completedFuture(middle.takeBack(in.fixed()))
        : BlockingWork.call(threads, () -> middle.read(LentFiles.Chunk.decode(in)))
            .whenComplete((_, _) -> passedOn.complete(null));
  }

  private void receive(IntConsumer beforeChunk) throws IOException {
    AtomicInteger next = new AtomicInteger();
    first.fill(
        () -> {
          beforeChunk.accept(next.get());
          int from = next.getAndIncrement() * LentFiles.CHUNK_BYTES;
          return Arrays.copyOfRange(
              content, from, Math.min(content.length, from + LentFiles.CHUNK_BYTES));
        });
  }

  @Test
  void filesArePassedOnBeforeTheyAreWholeAndGoOnceNobodyNeedsThem() throws IOException {
    receive(
        chunk -> {
          if (chunk == 1) {
            passedOn.join();
          }
        });
    middle.end();
    download.join();

    assertArrayEquals(content, Files.readAllBytes(second.files.getFirst()));
    assertFalse(Files.exists(middleFolder));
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
