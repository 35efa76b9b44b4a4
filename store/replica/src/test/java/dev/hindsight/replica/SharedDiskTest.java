package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedDiskTest {
  private static final Network ALONE =
      new Network() {
        @Override
        public String self() {
          return "one";
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          throw new AssertionError();
        }
      };

  @TempDir Path nodes;

  @Test
  void aShardSeesTheStoresOfItsNodeAndOfThoseBesideIt() throws IOException {
    Set<Path> stores =
        Set.of(
            nodes.resolve("one/replica/shard-0/data-0"),
            nodes.resolve("one/replica/shard-1/data-3"),
            nodes.resolve("other/replica/shard-0/data-1"));
    for (Path store : stores) {
      Files.createDirectories(store.resolveSibling("log"));
      Files.createDirectories(store);
    }
    Files.createDirectories(nodes.resolve("gateway/copy"));

    List<Path> seen = new SharedDisk(nodes.resolve("one/replica/shard-0")).stores();

    assertEquals(stores.stream().sorted().toList(), seen.stream().sorted().toList());
  }

  @ParameterizedTest
  @CsvSource({"10000, 1000", "1500, 0"})
  void finishedLoadsGiveWayOnAShortDiskAndRunningOnesDoNot(long free, long left)
      throws IOException {
    Path shard = nodes.resolve("one/replica/shard-0");
    StagedSegments shelf =
        new StagedSegments(shard.resolve(StagedSegments.FOLDER), 0, new PeerFiles(ALONE));
    SegmentFile finished = SegmentFile.sound(1, 0, 1000);
    SegmentFile running = SegmentFile.sound(2, 0, 1000);
    for (SegmentFile file : List.of(finished, running)) {
      Files.createDirectories(shelf.path(file).resolveSibling(""));
      Files.write(shelf.path(file), new byte[1000]);
      shelf.keep(file.load(), true);
    }
    shelf.committed(List.of(finished));

    shelf.noteFinished(() -> free);
    shelf.sweep(() -> {});

    assertEquals(left, new SharedDisk(shard).passingBytes());
    assertEquals(left, shelf.path(finished).toFile().length());
    assertEquals(1000, Files.size(shelf.path(running)));
  }
}
