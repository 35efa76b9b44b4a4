package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RandomFile;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** Fetches a shard as it was at an earlier version, from any replica that has kept it. */
record CheckpointReader(Network network, Shard shard, long version, Catalog now, Runnable check) {
  /** Leaves a segment in the file, or says false for an empty shard. It blocks. */
  boolean fetchInto(Path file) throws IOException {
    ReplicaWait waiting = new ReplicaWait(shard);
    HindsightException failure;
    do {
      failure = null;
      for (String node : shard.nodes()) {
        try {
          return fetch(node, file);
        } catch (HindsightException own) {
          check.run();
          waiting.heard(node, own);
          // A replica that is down may have kept what the others lack.
          failure = failure == null || failure.code() == ErrorCode.NOT_FOUND ? own : failure;
        }
      }
    } while (waiting.pause());
    throw Committer.notApplied(requireNonNull(failure));
  }

  private boolean fetch(String node, Path file) throws IOException {
    long reading = ThreadLocalRandom.current().nextLong();
    try (RandomFile out = RandomFile.toWrite(file)) {
      out.clear();
      boolean more = true;
      for (long page = 0; more; page++) {
        check.run();
        byte[] request =
            new ReplicaRequest.ReadKept(
                    now.timeline().name(), reading, page, version, now.lastCommit(shard.id()))
                .encode(shard.id());
        Decoder in =
            new Decoder(
                Fiber.await(
                    network.call(
                        node, Service.REPLICA, request, ReplicaRequest.ReadKept.PATIENCE_MILLIS)));
        more = in.bool();
        byte[] bytes = in.bytes();
        out.write(out.size(), bytes, 0, bytes.length);
      }
      return out.size() > 0;
    }
  }
}
