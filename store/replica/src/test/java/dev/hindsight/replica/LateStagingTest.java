package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.folder.ShardFolder;
import dev.hindsight.storage.SegmentBuilder;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateStagingTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("s", List.of(List.of("a", "b"))));

  @Test
  void aLoadThatIsDroppedWhileItsFilesAreFetchedDoesNotStayStagedInTheLog(@TempDir Path folder)
      throws IOException {
    SegmentBuilder builder = new SegmentBuilder(folder, 1 << 20);
    Term term = Term.iri("urn:x");
    builder.add(new Quad(term, term, term, term));
    Path file = builder.finish().files().getFirst();
    Encoder change = new Encoder();
    ShardChange.NONE.encode(change);
    WritePart batch =
        new WritePart(change.toBytes(), List.of(), List.of(SegmentFile.of(1, 1, file)));
    WriteId id = new WriteId(0, 1, 1);
    CompletableFuture<byte[]> segment = new CompletableFuture<>();
    try (LocalNetworks networks = new LocalNetworks();
        LocalShard disk =
            new LocalShard(folder.resolve("a"), LAYOUT.shard(0), 0, networks.start("a"))) {
      networks.start("b").serve(Service.REPLICA, _ -> segment);
      CompletableFuture<Void> staging = disk.stage(id, batch, List.of("b"));
      disk.drop(id);
      segment.complete(Files.readAllBytes(file));
      staging.join();
      disk.sync().join();

      Map<WriteId, WritePart> staged = new HashMap<>();
      new ShardFolder(folder.resolve("a")).readLog(entry -> entry.updateStaged(staged));
      assertEquals(Map.of(), staged);
    }
  }
}
