package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Names where a drain is moving a copy, so that a run after an interruption adds no second one. */
record MoveNote(Path folder, String drained) {
  private static final String VOTING = " votes";

  /** The node that this drain has given the shard, or else the empty string. */
  String target(Shard shard, Layout layout) throws IOException {
    for (Shard line = shard; ; line = layout.shard(line.parent())) {
      if (Files.exists(file(line.id()))) {
        String note = TextFiles.read(file(line.id()));
        String node = note.replace(VOTING, "");
        // A voter that another command made takes another's place, or is meant as one more.
        List<String> foreign = note.endsWith(VOTING) ? List.of() : shard.voters();
        return shard.nodes().contains(node) && !foreign.contains(node) ? node : "";
      }
      if (line.parent() == Shard.NO_PARENT) {
        return "";
      }
    }
  }

  void begin(Shard shard, String node) throws IOException {
    TextFiles.writePrivate(file(shard.id()), node);
  }

  void beforeItVotes(Shard shard, String node) throws IOException {
    TextFiles.writePrivate(file(shard.id()), node + VOTING);
  }

  void end(Shard shard) throws IOException {
    Files.deleteIfExists(file(shard.id()));
  }

  private Path file(int shard) {
    return folder.resolve("draining-%s-%d".formatted(drained, shard));
  }
}
