package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.Commit;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** What a copy asks of replicas. Each request goes to a shard's nodes in turn, and blocks. */
final class ReplicaClient {
  private static final long ANSWER_MILLIS = 10_000;

  /** Failures that say more than another node's silence. */
  private static final Set<ErrorCode> TELLING =
      EnumSet.of(ErrorCode.VERSION_GONE, ErrorCode.OVERLOADED);

  private final Network network;

  ReplicaClient(Network network) {
    this.network = network;
  }

  /**
   * Some of the commits that follow one in a shard. It fails as {@code VERSION_GONE} if a replica
   * that has applied them no longer has them in its log, and no other has.
   */
  List<Commit> commitsAfter(Shard shard, long history, long commit) {
    return onSome(
        shard,
        node -> {
          ReplicaRequest pull = new ReplicaRequest.Pull(history, commit, List.of());
          List<Commit> commits = Commit.pulled(ask(node, shard, pull));
          if (!commits.isEmpty()) {
            return commits;
          }
          long applied = new Decoder(ask(node, shard, new ReplicaRequest.Probe())).number();
          commits = applied > commit ? Commit.pulled(ask(node, shard, pull)) : commits;
          if (commits.isEmpty()) {
            throw applied > commit
                ? new HindsightException(
                    ErrorCode.VERSION_GONE, "replicas have forgotten some commits")
                : new HindsightException(ErrorCode.NOT_READY, node + " has not caught up");
          }
          return commits;
        });
  }

  private byte[] ask(String node, Shard shard, ReplicaRequest request) {
    return Fiber.await(
        network.call(node, Service.REPLICA, request.encode(shard.id()), ANSWER_MILLIS));
  }

  static <T> T onSome(Shard shard, Function<String, T> attempt) {
    List<String> nodes = new ArrayList<>(shard.nodes());
    Collections.shuffle(nodes);
    HindsightException worst = null;
    for (String node : nodes) {
      try {
        return attempt.apply(node);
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
