package dev.hindsight.learning.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.LogBatch;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's end of the statistics log: it appends samples and decisions, and hears what the
 * predictor publishes. All calls, and all callbacks, are on the one thread that it is given.
 */
public final class LogClient {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_NANOS = 2_000_000_000;

  /**
   * Runs by what has become of their samples.
   *
   * @param shedWhole those of the shed that were not in a fold
   */
  public record Counts(long logged, long shed, long shedWhole, long waiting) {}

  private final Network network;
  private final Executor thread;
  private final Partitions partitions;
  private final Consumer<Decision> listener;
  private final List<Link> links;
  private volatile SharedFanOuts fanOuts = SharedFanOuts.NONE;

  public LogClient(
      List<String> planners, Network network, Executor thread, Consumer<Decision> listener) {
    this.network = network;
    this.thread = thread;
    this.listener = listener;
    partitions = new Partitions(planners);
    links = IntStream.range(0, partitions.count()).mapToObj(Link::new).toList();
  }

  public void append(Sample sample) {
    links.get(partitions.of(sample.shape())).outbox.offer(sample);
  }

  public void append(Decision decision) {
    links.get(partitions.of(decision.shape())).outbox.offer(decision);
  }

  /** Hears all that a shape's planners have decided. False if it has some, and none answers. */
  public CompletableFuture<Boolean> catchUp(String shape) {
    Link link = links.get(partitions.of(shape));
    return link.tellAll(
        link.fetchRequest(0),
        reply -> Publication.read(new Decoder(reply)).decisions().forEach(listener));
  }

  /** Appends a shape's decisions at once. False if it has planners, and none has them on disk. */
  public CompletableFuture<Boolean> store(String shape, List<Decision> decisions) {
    LogBatch batch = new LogBatch(ThreadLocalRandom.current().nextLong(), 1, decisions, List.of());
    return links.get(partitions.of(shape)).tellAll(appendRequest(batch), _ -> {});
  }

  private static byte[] appendRequest(LogBatch batch) {
    Encoder request = PlannerRequest.APPEND.start();
    batch.write(request);
    return request.toBytes();
  }

  /** Sends what waits, and asks for news when it is time to. */
  public void exchange(long nowNanos) {
    for (Link link : links) {
      if (!link.failing || nowNanos - link.sentAtNanos >= RETRY_NANOS) {
        link.sentAtNanos = nowNanos;
        link.send();
      }
      link.fetch(nowNanos);
    }
  }

  /** Whether all has been sent, and every partition has been heard from. */
  public boolean isSettled() {
    return links.stream()
        .allMatch(link -> link.holders.isEmpty() || (link.outbox.isEmpty() && link.cursor != 0));
  }

  /** The predictor's latest word. Any thread may ask. */
  public SharedFanOuts fanOuts() {
    return fanOuts;
  }

  public Counts counts() {
    return links.stream()
        .map(link -> link.outbox.counts())
        .reduce(
            new Counts(0, 0, 0, 0),
            (a, b) ->
                new Counts(
                    a.logged + b.logged,
                    a.shed + b.shed,
                    a.shedWhole + b.shedWhole,
                    a.waiting + b.waiting));
  }

  private final class Link {
    final int partition;
    final List<String> holders;
    final UnsentRecords outbox = new UnsentRecords();
    SharedFanOuts heard = SharedFanOuts.NONE;
    @Nullable LogBatch sending;
    boolean failing;
    long sentAtNanos;
    boolean fetching;
    int source;
    long cursor;
    long fetchedAtNanos;

    Link(int partition) {
      this.partition = partition;
      holders = partitions.holders(partition);
      source = network.self().hashCode();
    }

    void send() {
      LogBatch batch = sending != null || holders.isEmpty() ? null : outbox.next();
      if (batch == null) {
        return;
      }
      sending = batch;
      byte[] bytes = appendRequest(batch);
      CompletableFuture.allOf(
              holders.stream()
                  .map(
                      holder -> call(holder, bytes).thenRunAsync(() -> acknowledged(batch), thread))
                  .toArray(CompletableFuture[]::new))
          .whenCompleteAsync((_, _) -> finished(batch), thread);
    }

    void acknowledged(LogBatch batch) {
      if (sending == batch) {
        outbox.acknowledge(batch);
        failing = false;
        sending = null;
        if (outbox.hasBacklog()) {
          send();
        }
      }
    }

    void finished(LogBatch batch) {
      if (sending == batch) {
        failing = true;
        sending = null;
      }
    }

    void fetch(long nowNanos) {

      if (fetching
          || holders.isEmpty()
          || (cursor != 0 && nowNanos - fetchedAtNanos < heard.freshNanos())) {
        return;
      }
      fetching = true;
      fetchedAtNanos = nowNanos;
      call(holders.get(Math.floorMod(source, holders.size())), fetchRequest(cursor))
          .thenAcceptAsync(reply -> hear(Publication.read(new Decoder(reply))), thread)
          .whenCompleteAsync(
              (_, failure) -> {
                fetching = false;
                source += failure == null ? 0 : 1;
              },
              thread);
    }

    void hear(Publication publication) {
      cursor = publication.cursor();
      heard = publication.fanOuts();
      fanOuts = links.stream().map(link -> link.heard).reduce(SharedFanOuts::plus).orElseThrow();
      publication.decisions().forEach(listener);
    }

    byte[] fetchRequest(long since) {
      return PlannerRequest.FETCH.start().number(partition).fixed(since).toBytes();
    }

    /** Waits for every holder, and says whether any answered, or there are none. */
    CompletableFuture<Boolean> tellAll(byte[] request, Consumer<byte[]> reader) {
      return holders.stream()
          .map(holder -> call(holder, request).thenAcceptAsync(reader, thread))
          .map(reply -> reply.handle((_, failure) -> failure == null))
          .reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
          .orElseGet(() -> CompletableFuture.completedFuture(true));
    }

    CompletableFuture<byte[]> call(String planner, byte[] request) {
      return network.call(planner, Service.PLANNER, request, TIMEOUT_MILLIS);
    }
  }
}
