package dev.hindsight.copy;

import dev.hindsight.compact.BuildAssistant;
import dev.hindsight.compact.Part;
import dev.hindsight.copy.BorrowedSegments.Origin;
import dev.hindsight.core.Background;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Does tasks of one other gateway's build at a time, from level 3. It reads the segments that
 * replicas have lent to that gateway, and keeps nothing afterwards. For any thread.
 */
final class BuildHelpService implements AutoCloseable {
  static final int JOIN = 4;
  static final int TASK = 5;
  static final int LEAVE = 6;

  private static final long POLL_MILLIS = 1_000;

  /** A build that has asked for nothing for so long has lost its builder. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** After so long, another builder may have taken that one's place. */
  private static final long YIELD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Its ids and its cache of pages take up to one such part of the copy. */
  private static final int COPY_BYTES_PER_WORKING_BYTE = 4;

  private final Network network;
  private final HeldCopies held;
  private final Executor threads;
  private final LongAdder tasks = new LongAdder();
  private @Nullable Session session;

  BuildHelpService(Network network, HeldCopies held, Executor threads) {
    this.network = network;
    this.held = held;
    this.threads = threads;
  }

  /** What a helper must know of a build. */
  static Encoder invitation(CopyScope scope, long expectedBytes, List<Origin> parts) {
    return scope
        .encode(new Encoder())
        .number(expectedBytes)
        .list(parts, (out, origin) -> origin.encode(out));
  }

  /** Answers with how many tasks it takes at once, or with nothing while it gets ready. */
  synchronized CompletableFuture<byte[]> join(Decoder in) {
    long build = in.fixed();
    Session current = session;
    if (current == null || current.build != build) {
      CopyScope scope = CopyScope.decode(in);
      long expectedBytes = in.number();
      if ((current != null && !current.isIdleFor(YIELD_NANOS)) || !hasRoomFor(expectedBytes)) {
        return CompletableFuture.completedFuture(new Encoder().number(0).toBytes());
      }
      close();
      current = new Session(build, scope, expectedBytes, in.list(Origin::decode));
      session = current;
    }
    current.usedNanos = Time.nanos();
    return current
        .assistant
        .thenApply(_ -> new Encoder().number(BuildThreads.ofHelper()).toBytes())
        .completeOnTimeout(new byte[0], POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean hasRoomFor(long expectedBytes) {
    HeldCopies.Kept next = held.next();
    return (next == null || !next.builder().isMerging())
        && held.usedBytes() + expectedBytes / COPY_BYTES_PER_WORKING_BYTE <= held.limitBytes();
  }

  /** Beside a copy in service, a task gives way to queries. */
  synchronized CompletableFuture<byte[]> task(Decoder in) {
    Session current = session;
    if (current == null || current.build != in.fixed()) {
      throw notTakingPart();
    }
    boolean givesWay = held.current() != null && Background.canLower();
    current.running++;
    return current
        .assistant
        .thenApplyAsync(
            assistant -> {
              if (givesWay) {
                Background.lowerCaller();
              }
              return assistant.answer(in);
            },
            Thread.ofPlatform().daemon().name("build")::start)
        .whenComplete((_, _) -> ended(current));
  }

  private synchronized void ended(Session own) {
    own.running--;
    own.usedNanos = Time.nanos();
    tasks.increment();
  }

  private static HindsightException notTakingPart() {
    return new HindsightException(ErrorCode.NOT_READY, "this gateway has left that build");
  }

  /** How many requests of others' builds it has worked on. */
  long tasks() {
    return tasks.sum();
  }

  synchronized byte[] leave(long build) {
    if (session != null && session.build == build) {
      close();
    }
    return new byte[0];
  }

  /** Leaves a build whose builder has gone. */
  synchronized void expire() {
    if (session != null && session.isIdleFor(LEASE_NANOS)) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    Session left = session;
    session = null;
    if (left != null) {
      left.ended = true;
      // Freeing its memory stops all threads for a moment, so no event loop should wait for that.
      var _ =
          left.assistant.thenAcceptAsync(
              BuildAssistant::close, Thread.ofPlatform().daemon().name("build")::start);
    }
  }

  private final class Session {
    final long build;
    final CompletableFuture<BuildAssistant> assistant;
    volatile boolean ended;

    // Under the service's lock.
    long usedNanos = Time.nanos();
    int running;

    Session(long build, CopyScope scope, long expectedBytes, List<Origin> origins) {
      this.build = build;
      assistant = BlockingWork.call(threads, () -> open(scope, expectedBytes, origins));
    }

    private BuildAssistant open(CopyScope scope, long expectedBytes, List<Origin> origins) {
      BorrowedSegments segments =
          new BorrowedSegments(network, BuildThreads.ofHelper(), expectedBytes, this::checkOpen);
      try {
        List<Part> parts =
            BlockingWork.all(
                threads,
                origins,
                origin -> segments.open(origin, it -> scope.holds(origin.store(), it)));
        return new BuildAssistant(parts, this::checkOpen, segments::close);
      } catch (RuntimeException | Error failure) {
        segments.close();
        throw failure;
      }
    }

    private void checkOpen() {
      if (ended) {
        throw notTakingPart();
      }
    }

    boolean isIdleFor(long nanos) {
      return running == 0 && Time.nanos() - usedNanos > nanos;
    }
  }
}
