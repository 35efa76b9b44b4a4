package dev.hindsight.copy;

import dev.hindsight.compact.memory.Helper;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The other gateways that take part in one build, each by its {@link BuildHelpService}. */
final class BuildHelpers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildHelpers.class);

  /** With more, taking in their results would keep a small builder busy by itself. */
  private static final int MOST_HELPERS = 15;

  /** Work is cut up for those that have not refused by then. They may still join later. */
  private static final long REFUSAL_MILLIS = 250;

  private static final long JOIN_MILLIS = 10_000;
  private static final long TASK_MILLIS = 60_000;
  private static final long LOOK_MILLIS = 250;

  private final Network network;
  private final Runnable checkCancelled;
  private final long build = ThreadLocalRandom.current().nextLong();
  private final List<Peer> peers;
  private final LongAdder answers = new LongAdder();
  private volatile boolean closed;

  /**
   * Invites some gateways.
   *
   * @param invitation see {@link BuildHelpService#invitation}
   */
  BuildHelpers(Network network, List<String> others, Encoder invitation, Runnable checkCancelled) {
    this.network = network;
    this.checkCancelled = checkCancelled;
    peers = others.stream().limit(MOST_HELPERS).map(Peer::new).toList();
    byte[] request = about(BuildHelpService.JOIN).followedBy(invitation);
    peers.forEach(peer -> peer.invite(request));
  }

  private Encoder about(int kind) {
    return new Encoder().number(kind).fixed(build);
  }

  /** Those that may take tasks. It blocks for a moment. */
  List<Helper> willing() {
    Fiber.await(
        CompletableFuture.allOf(
                peers.stream().map(peer -> peer.joined).toArray(CompletableFuture[]::new))
            .completeOnTimeout(null, REFUSAL_MILLIS, TimeUnit.MILLISECONDS));
    return peers.stream()
        .<Helper>mapMulti(
            (peer, into) -> {
              if (!peer.joined.isDone() || peer.threads > 0) {
                into.accept(peer);
              }
            })
        .toList();
  }

  /** How many requests they have answered. */
  long answers() {
    return answers.sum();
  }

  @Override
  public void close() {
    closed = true;
    peers.forEach(
        peer -> network.tell(peer.name, Service.COPY, about(BuildHelpService.LEAVE).toBytes()));
  }

  private final class Peer implements Helper {
    final String name;
    final CompletableFuture<Boolean> joined = new CompletableFuture<>();
    volatile int threads;

    Peer(String name) {
      this.name = name;
    }

    /** An empty answer says that it is still opening the segments. */
    void invite(byte[] request) {
      var _ =
          network
              .call(name, Service.COPY, request, JOIN_MILLIS)
              .whenComplete(
                  (reply, failure) -> {
                    if (failure == null && reply.length == 0 && !closed) {
                      invite(request);
                    } else {
                      threads = failure != null || closed ? 0 : new Decoder(reply).natural();
                      joined.complete(true);
                    }
                  });
    }

    @Override
    public int threads() {
      return threads;
    }

    @Override
    public byte[] ask(byte[] task) {
      if (threads == 0) {
        throw new HindsightException(ErrorCode.NODE_UNREACHABLE, name + " has left the build");
      }
      byte[] request = about(BuildHelpService.TASK).raw(task, 0, task.length).toBytes();
      try {
        CompletableFuture<byte[]> reply =
            network.callApart(name, Service.COPY, request, TASK_MILLIS);
        while (!Fiber.await(
            reply
                .thenApply(_ -> true)
                .completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS))) {
          checkCancelled.run();
          if (threads == 0 || network.isSilent(name)) {
            throw new HindsightException(ErrorCode.NODE_UNREACHABLE, "it has fallen silent");
          }
        }
        answers.increment();
        return reply.resultNow();
      } catch (HindsightException failure) {
        LOG.info("{} takes no further part in the build: {}", name, failure.getMessage());
        threads = 0;
        throw failure;
      }
    }
  }
}
