package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadsTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter"))));

  @TempDir Path folder;

  private record Voter(Supplier<CompletableFuture<byte[]>> answer) implements Network {
    @Override
    public String self() {
      return "gateway";
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return answer.get();
    }
  }

  private Path segment() {
    SegmentBuilder builder = new SegmentBuilder(folder, 1 << 20);
    Term term = Term.iri("urn:store:a");
    builder.add(new Quad(term, term, term, term));
    return builder.finish().files().getFirst();
  }

  private static void damage(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    } catch (IOException failure) {
      throw new AssertionError(failure);
    }
  }

  private static SegmentFile send(Path file, Voter voter) {
    return new Uploads(voter, Runnable::run, () -> LAYOUT, new SlowVoters(), _ -> Long.MAX_VALUE, 1)
        .send(0, false, file);
  }

  private static void assertBlamesTheGateway(Path file, Voter voter) {
    RuntimeException failure = assertThrows(RuntimeException.class, () -> send(file, voter));
    assertEquals(
        "the write was not applied: the gateway's scratch file "
            + file.getFileName()
            + " was damaged",
        Committer.notApplied(failure).getMessage());
  }

  @Test
  void aSegmentThatIsDamagedBeforeItIsSentFailsTheLoadAtOnce() {
    Voter willing = new Voter(() -> CompletableFuture.completedFuture(new byte[0]));
    assertTrue(send(segment(), willing).isSound());

    Path file = segment();
    damage(file);
    assertBlamesTheGateway(file, willing);
  }

  @Test
  void aFileThatTheGatewayHasNoRoomToKeepFirstGoesToANodeThatHasJustJoined() {
    AtomicReference<Layout> layout = new AtomicReference<>(LAYOUT);
    Uploads.Layouts lagging =
        new Uploads.Layouts() {
          @Override
          public Layout layout() {
            return layout.get();
          }

          @Override
          public void awaitLayout() {
            layout.set(LAYOUT.with(new LayoutChange.AddFollower(0, "heir")));
          }
        };
    AtomicInteger calls = new AtomicInteger();
    Voter any =
        new Voter(
            () -> {
              calls.incrementAndGet();
              return CompletableFuture.completedFuture(new byte[0]);
            });
    Path file = segment();

    new Uploads(any, Runnable::run, lagging, new SlowVoters(), _ -> 0, 1).send(0, false, file);

    assertEquals(2, calls.get());
    assertTrue(Files.notExists(file));
  }

  @Test
  void aFileThatTheGatewayDidNotKeepComesBackFromTheSplitShard() throws IOException {
    SegmentBuilder builder = new SegmentBuilder(folder, 1 << 20);
    Term graph = Term.iri("urn:store:a");
    Set<Quad> quads =
        IntStream.range(0, 100)
            .mapToObj(i -> new Quad(Term.iri("urn:s" + i), graph, graph, graph))
            .collect(Collectors.toSet());
    quads.forEach(builder::add);
    Map<Integer, byte[]> shelves = new HashMap<>();
    Network shelving =
        new Network() {
          @Override
          public String self() {
            return "gateway";
          }

          @Override
          public CompletableFuture<byte[]> call(
              String node, Service service, byte[] request, long timeoutMillis) {
            Decoder in = new Decoder(request);
            int shard = in.natural();
            if (ReplicaRequest.decode(in) instanceof ReplicaRequest.Upload upload) {
              shelves.put(shard, upload.chunk());
            }
            return CompletableFuture.completedFuture(shelves.get(shard));
          }
        };
    AtomicReference<Layout> layout = new AtomicReference<>(LAYOUT);
    Uploads uploads =
        new Uploads(shelving, Runnable::run, layout::get, new SlowVoters(), _ -> 0, 1);
    Path file = builder.finish().files().getFirst();
    uploads.send(0, false, file);
    assertTrue(Files.notExists(file));
    layout.set(LAYOUT.with(new LayoutChange.SplitShard(0)));
    uploads.follow(layout.get());
    for (Shard half : layout.get().shardsOf(0)) {
      SegmentQuads.read(
          Files.write(folder.resolve("half-" + half.id()), shelves.get(half.id())),
          quad -> assertTrue(half.owns(quad.subject().hash()) && quads.remove(quad)));
    }
    assertEquals(Set.of(), quads);
  }

  @Test
  void soDoesOneThatIsDamagedMeanwhile() {
    Path file = segment();
    assertBlamesTheGateway(
        file,
        new Voter(
            () -> {
              damage(file);
              return CompletableFuture.failedFuture(
                  new HindsightException(ErrorCode.NOT_READY, "a segment arrived damaged"));
            }));
  }
}
