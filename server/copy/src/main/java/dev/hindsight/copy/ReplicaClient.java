package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a copy asks of replicas. Each request goes to a shard's nodes in turn, and blocks. */
final class ReplicaClient {
  private static final long ANSWER_MILLIS = 10_000;

  /** Failures that say more than another node's silence. */
  private static final Set<ErrorCode> TELLING =
      EnumSet.of(ErrorCode.VERSION_GONE, ErrorCode.OVERLOADED);

  private static final class Silent extends RuntimeException {
    Silent() {
      super(null, null, false, false);
    }
  }

  /** One node's turn to be asked. */
  record Turn(Network network, String node, boolean isLastResort) {
    /** Waits for the node's reply, unless it falls silent while others are left to ask. */
    byte[] await(CompletableFuture<byte[]> reply) {
      if (!isLastResort) {
        RetryingCalls.checkUntilDone(reply, this::checkHeard);
      }
      return Fiber.await(reply);
    }

    private void checkHeard() {
      if (!isLastResort && network.isSilent(node)) {
        throw new Silent();
      }
    }
  }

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
        network,
        shard,
        turn -> {
          ReplicaRequest pull = new ReplicaRequest.Pull(history, commit, List.of());
          List<Commit> commits = Commit.pulled(ask(turn, shard, pull));
          if (!commits.isEmpty()) {
            return commits;
          }
          long applied = new Decoder(ask(turn, shard, new ReplicaRequest.Probe())).number();
          commits = applied > commit ? Commit.pulled(ask(turn, shard, pull)) : commits;
          if (commits.isEmpty()) {
            throw applied > commit
                ? new HindsightException(
                    ErrorCode.VERSION_GONE, "replicas have forgotten some commits")
                : new HindsightException(ErrorCode.NOT_READY, turn.node + " has not caught up");
          }
          return commits;
        });
  }

  /**
   * Whether no replica has applied a commit, but one is there that is opening or catching up. It
   * asks those that are not silent.
   */
  boolean isCatchingUp(Shard shard, long commit) {
    boolean isComing = false;
    for (String node : shard.nodes()) {
      try {
        Turn turn = new Turn(network, node, false);
        if (new Decoder(ask(turn, shard, new ReplicaRequest.Probe())).number() >= commit) {
          return false;
        }
        isComing = true;
      } catch (HindsightException failure) {
        isComing |= failure.code() == ErrorCode.NOT_READY;
      } catch (Silent _) {
        // It may be gone for good.
      }
    }
    return isComing;
  }

  private byte[] ask(Turn turn, Shard shard, ReplicaRequest request) {
    return turn.await(
        network.call(turn.node, Service.REPLICA, request.encode(shard.id()), ANSWER_MILLIS));
  }

  /**
   * Tries a shard's nodes until one succeeds. One that is paused or cut off is passed over, and
   * waited for only if all the others fail.
   */
  static <T> T onSome(Network network, Shard shard, Function<Turn, T> attempt) {
    List<String> nodes = new ArrayList<>(shard.nodes());
    Collections.shuffle(nodes);
    Deque<Turn> turns = new ArrayDeque<>();
    nodes.forEach(node -> turns.add(new Turn(network, node, false)));
    HindsightException worst = null;
    for (Turn turn; (turn = turns.poll()) != null; ) {
      try {
        turn.checkHeard();
        return attempt.apply(turn);
      } catch (Silent _) {
        turns.add(new Turn(network, turn.node, true));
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
