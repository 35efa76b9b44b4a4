package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Reads a shard as it was at an earlier version, from any copy that has kept it. */
record KeptReader(Network network, Shard shard, long version, long lastCommit, Runnable check) {
  /** A copy checks all its kept files before it gives the first page. */
  private static final long PAGE_MILLIS = 600_000;

  /** If a copy fails midway, the next starts afresh: a load does not mind repeats. It blocks. */
  void readInto(BulkLoad.Feed feed) {
    HindsightException failure = null;
    for (String node : shard.nodes()) {
      long reading = ThreadLocalRandom.current().nextLong();
      CompletableFuture<byte[]> next = ask(node, reading, 0);
      for (long page = 1; ; page++) {
        check.run();
        Decoder in;
        try {
          in = new Decoder(Fiber.await(next));
        } catch (HindsightException own) {
          // A copy that is down may have kept what the others lack.
          failure = failure == null || failure.code() == ErrorCode.NOT_FOUND ? own : failure;
          break;
        }
        boolean more = in.bool();
        next = more ? ask(node, reading, page) : next;
        Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
        while (in.hasMore()) {
          feed.add(in.slice(terms[0]), in.slice(terms[1]), in.slice(terms[2]), in.slice(terms[3]));
        }
        if (!more) {
          return;
        }
      }
    }
    throw Committer.notApplied(requireNonNull(failure));
  }

  private CompletableFuture<byte[]> ask(String node, long reading, long page) {
    return network.call(
        node,
        Service.REPLICA,
        new ReplicaRequest.ReadKept(reading, page, version, lastCommit).encode(shard.id()),
        PAGE_MILLIS);
  }
}
