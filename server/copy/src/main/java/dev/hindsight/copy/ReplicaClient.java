package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Commit;
import dev.hindsight.replica.Loans;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/** What a copy asks of replicas. Each request goes to a shard's nodes in turn, and blocks. */
final class ReplicaClient {
  private static final long ANSWER_MILLIS = 10_000;

  /** Failures that say more than another node's silence. */
  private static final Set<ErrorCode> TELLING =
      EnumSet.of(ErrorCode.VERSION_GONE, ErrorCode.OVERLOADED);

  private interface Attempt<T> {
    T on(String node) throws IOException;
  }

  private final Network network;

  ReplicaClient(Network network) {
    this.network = network;
  }

  /** Has a replica write what a scope holds of a shard, and copies that into a folder. */
  List<Path> extract(
      Catalog catalog,
      Shard shard,
      CopyScope scope,
      Path folder,
      LongConsumer checkSize,
      Runnable checkCancelled)
      throws IOException {
    return onSome(
        shard,
        node -> {
          byte[] request =
              ExtractService.request(ThreadLocalRandom.current().nextLong(), catalog, shard, scope);
          byte[] reply = Fiber.await(network.call(node, Service.EXTRACT, request, ANSWER_MILLIS));
          LentFiles lent = new LentFiles(network, node, Service.EXTRACT, checkCancelled);
          while (reply.length == 0) {
            reply = lent.insist(request);
          }
          Loans.Offer offer = Loans.Offer.decode(reply);
          checkSize.accept(offer.files().stream().mapToLong(Loans.Item::length).sum());
          Arrival arrival = new Arrival(offer, folder);
          lent.download(arrival);
          return arrival.files;
        });
  }

  /**
   * Some of the commits that follow one in a shard. It fails as {@code VERSION_GONE} if a replica
   * that has applied them no longer has them in its log, and no other has.
   */
  List<Commit> commitsAfter(Shard shard, long history, long commit) throws IOException {
    return onSome(
        shard,
        node -> {
          long applied = new Decoder(ask(node, shard, new ReplicaRequest.Probe())).number();
          List<Commit> commits =
              Commit.pulled(ask(node, shard, new ReplicaRequest.Pull(history, commit, List.of())));
          if (commits.isEmpty()) {
            throw applied > commit
                ? new HindsightException(
                    ErrorCode.VERSION_GONE, "replicas have forgotten some commits")
                : new HindsightException(ErrorCode.NOT_READY, node + " has not caught up");
          }
          return commits;
        });
  }

  /** Copies one file of a load into a folder. */
  Path loadFile(Layout layout, ShardBatch part, SegmentFile file, Path folder) throws IOException {
    Shard shard = layout.shard(part.shard());
    Path target = folder.resolve(Integer.toString(file.number()));
    return onSome(
        shard,
        node -> {
          Files.deleteIfExists(target);
          SegmentFile.download(
              offset -> ask(node, shard, new ReplicaRequest.ReadSegment(file, offset)),
              file.length(),
              target);
          if (!SegmentFile.of(file.load(), file.number(), target).equals(file)) {
            throw new HindsightException(ErrorCode.NOT_READY, "a load's file arrived damaged");
          }
          return target;
        });
  }

  private byte[] ask(String node, Shard shard, ReplicaRequest request) {
    return Fiber.await(
        network.call(node, Service.REPLICA, request.encode(shard.id()), ANSWER_MILLIS));
  }

  private <T> T onSome(Shard shard, Attempt<T> attempt) throws IOException {
    List<String> nodes = new ArrayList<>(shard.nodes());
    Collections.shuffle(nodes);
    HindsightException worst = null;
    for (String node : nodes) {
      try {
        return attempt.on(node);
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.CANCELLED) {
          throw failure;
        }
        worst = worst != null && TELLING.contains(worst.code()) ? worst : failure;
      }
    }
    throw requireNonNull(worst);
  }
}
