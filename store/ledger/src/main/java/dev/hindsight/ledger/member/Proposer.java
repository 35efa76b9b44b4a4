package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.UsualTime;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.News;
import dev.hindsight.ledger.protocol.Receipt;
import dev.hindsight.ledger.state.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * The leader's queue of commands. Its thread puts all that wait into one Raft entry, one entry at a
 * time, and answers them once a majority of members know the version that the entry led to.
 */
final class Proposer implements AutoCloseable {

  private static final int MAX_QUEUED_BUNCHES = 20_000;
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final long LEARN_TIMEOUT_MILLIS = 2_000;

  /**
   * An entry costs a hundred times what a command does, so the more commands the last one held, the
   * longer the next one waits. A lone writer never waits.
   */
  private static final long PACE_NANOS_PER_COMMAND = 1_500_000;

  private static final long MAX_PACE_NANOS = 8_000_000;

  /** While only patient commands wait, entries are this far apart. */
  private static final long PATIENT_PACE_NANOS = 20_000_000;

  /** So many commands pay for an entry, so the next waits no longer than they take to come. */
  private static final int ENOUGH_COMMANDS = 32;

  /**
   * A write takes about this many round trips anyway. Where those are slow, because members are far
   * apart or busy, entries are spaced as widely.
   */
  private static final int ROUND_TRIPS_PER_ENTRY = 4;

  private static final long MAX_FAR_PACE_NANOS = 30_000_000;

  /** A bunch of commands, end to end, and the loop that read it. */
  private record Waiting(
      byte[] commands,
      List<Command> decoded,
      ScheduledExecutorService loop,
      CompletableFuture<byte[]> receipts) {
    int count() {
      return decoded.size();
    }
  }

  private final BlockingQueue<Waiting> queue = new LinkedBlockingQueue<>(MAX_QUEUED_BUNCHES);

  /** Has a permit if a command that should not wait has come since the last entry began. */
  private final Semaphore haste = new Semaphore(0);

  private final AtomicLong queuedBytes = new AtomicLong();
  private final ClientId clientId = ClientId.randomId();
  private final UsualTime roundTrip = new UsualTime(0);
  private final RaftServer.Division raft;
  private final MemberCalls members;
  private final RaftMachine machine;
  private final Courier courier;
  private final Notary notary;
  private final Thread thread =
      Thread.ofPlatform().name("ledger-proposer").daemon().unstarted(this::run);
  private volatile boolean closed;
  private long callId;

  Proposer(
      RaftServer.Division raft,
      MemberCalls members,
      RaftMachine machine,
      Courier courier,
      Notary notary) {
    this.notary = notary;
    this.raft = raft;
    this.members = members;
    this.machine = machine;
    this.courier = courier;
    thread.start();
  }

  /**
   * Takes encoded commands, which go into one entry, and gives an encoded {@link Receipt} for each.
   */
  CompletableFuture<byte[]> propose(byte[] commands, List<Command> decoded, boolean patient) {
    Waiting waiting =
        new Waiting(commands, decoded, LoopTimers.current(), new CompletableFuture<>());
    if (queuedBytes.addAndGet(commands.length) > MAX_QUEUED_BYTES || !queue.offer(waiting)) {
      queuedBytes.addAndGet(-commands.length);
      waiting.receipts.completeExceptionally(
          new HindsightException(
              ErrorCode.OVERLOADED, "too many writes are waiting for the ledger"));
    } else if (!patient || queuedBytes.get() >= Limits.BATCH_BYTES) {
      haste.release();
    }
    return waiting.receipts;
  }

  private void run() {
    long lastBeganNanos = System.nanoTime();
    while (!closed) {
      List<Waiting> batch = new ArrayList<>();
      try {
        batch.add(queue.take());
        awaitOthers(lastBeganNanos);
        long beganNanos = System.nanoTime();
        int bytes = batch.getFirst().commands.length;
        for (Waiting next;
            bytes < Limits.BATCH_BYTES && (next = queue.poll()) != null;
            bytes += next.commands.length) {
          batch.add(next);
        }
        queuedBytes.addAndGet(-bytes);
        int count = batch.stream().mapToInt(Waiting::count).sum();
        commit(batch, count, bytes);
        if (bytes < Limits.BATCH_BYTES) {
          long paceNanos = paceNanos(count, beganNanos - lastBeganNanos);
          LockSupport.parkNanos(beganNanos + paceNanos - System.nanoTime());
        }
        lastBeganNanos = beganNanos;
      } catch (InterruptedException | ExecutionException | IOException | RuntimeException failure) {
        fail(batch, failure.toString());
      }
    }
    queue.forEach(
        waiting ->
            waiting.receipts.completeExceptionally(
                new HindsightException(ErrorCode.NOT_READY, members.self() + " is stopping")));
  }

  private void awaitOthers(long lastBeganNanos) throws InterruptedException {
    if (queuedBytes.get() < Limits.BATCH_BYTES) {
      haste.tryAcquire(
          lastBeganNanos + PATIENT_PACE_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    haste.drainPermits();
  }

  /** The time from one entry to the next, if the last gathered so many commands in so long. */
  private long paceNanos(int commands, long gatheredNanos) {
    long near =
        Math.min(
            Math.min(MAX_PACE_NANOS, (commands - 1) * PACE_NANOS_PER_COMMAND),
            gatheredNanos / commands * ENOUGH_COMMANDS);
    long far = Math.min(commands - 1, ROUND_TRIPS_PER_ENTRY) * roundTrip.nanos();
    return Math.max(near, Math.min(far, MAX_FAR_PACE_NANOS));
  }

  private void commit(List<Waiting> batch, int count, int bytes)
      throws IOException, InterruptedException, ExecutionException {
    Encoder entry = new Encoder(bytes + 16).number(count);
    batch.forEach(waiting -> entry.raw(waiting.commands, 0, waiting.commands.length));
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(raft.getId())
            .setGroupId(raft.getMemberId().getGroupId())
            .setCallId(++callId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(
                Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.array(), 0, entry.size())))
            .build();
    RaftClientReply reply = raft.getRaftServer().submitClientRequestAsync(request).get();
    if (!reply.isSuccess()) {
      throw reply.getException();
    }
    Decoder results = new Decoder(reply.getMessage().getContent().toByteArray());
    News news = machine.feed().after(results.number());
    List<Outcome> outcomes = results.list(in -> Codec.outcome(new Decoder(in.bytes())));
    LoopTimers.run(batch.getFirst().loop, () -> answer(batch, reply.getLogIndex(), news, outcomes));
  }

  /** On a loop, so that all that the courier sends to one node leaves in one packet. */
  private void answer(List<Waiting> batch, long index, News news, List<Outcome> outcomes) {
    CompletableFuture<Boolean> known = spread(news);
    List<CompletableFuture<Outcome>> delivered =
        deliver(batch.stream().flatMap(waiting -> waiting.decoded.stream()).toList(), outcomes);
    int from = 0;
    for (Waiting waiting : batch) {
      List<CompletableFuture<Outcome>> own = delivered.subList(from, from + waiting.count());
      from += waiting.count();
      known
          .thenCompose(_ -> CompletableFuture.allOf(own.toArray(CompletableFuture<?>[]::new)))
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  waiting.receipts.complete(Receipt.toBytes(index, own));
                } else {
                  fail(List.of(waiting), "no majority has heard of the commit");
                }
              });
    }
  }

  private List<CompletableFuture<Outcome>> deliver(List<Command> commands, List<Outcome> outcomes) {
    List<CompletableFuture<Outcome>> results = new ArrayList<>(outcomes.size());
    List<Courier.Parcel> parcels = new ArrayList<>();
    List<Integer> places = new ArrayList<>();
    for (int i = 0; i < outcomes.size(); i++) {
      results.add(CompletableFuture.completedFuture(outcomes.get(i)));
      if (commands.get(i) instanceof Command.Commit write
          && write.isUnstaged()
          && outcomes.get(i) instanceof Outcome.Committed commit
          && !commit.previous().isEmpty()) {
        parcels.add(
            new Courier.Parcel(write.record(), commit, Eras.of(machine.catalog()).current()));
        places.add(i);
      }
    }
    if (!parcels.isEmpty()) {
      Iterator<CompletableFuture<Outcome>> delivered =
          courier.deliver(machine.catalog().layout(), parcels).iterator();
      places.forEach(place -> results.set(place, delivered.next()));
    }
    for (int i = 0; i < outcomes.size(); i++) {
      results.set(i, notary.release(commands.get(i), results.get(i), outcomes.get(i)));
    }
    return results;
  }

  /** Even an entry with no new version needs this: it may answer a repeat of an earlier write. */
  private CompletableFuture<Boolean> spread(News news) {
    CompletableFuture<Boolean> known = new CompletableFuture<>();
    AtomicInteger missing = new AtomicInteger(members.majority() - 1);
    AtomicInteger spare = new AtomicInteger(members.names().size() - members.majority());
    if (missing.get() == 0) {
      known.complete(true);
    }
    long beganNanos = System.nanoTime();
    byte[] request = news.encode(LedgerRequest.LEARN.begin()).toBytes();
    for (String member : members.others()) {
      members
          .call(member, request, LEARN_TIMEOUT_MILLIS)
          .whenComplete(
              (_, failure) -> {
                if (failure == null && missing.decrementAndGet() == 0) {
                  roundTrip.add(System.nanoTime() - beganNanos);
                  known.complete(true);
                } else if (failure != null && spare.decrementAndGet() < 0) {
                  known.completeExceptionally(failure);
                }
              });
    }
    return known;
  }

  private void fail(List<Waiting> batch, String why) {
    HindsightException failure =
        new HindsightException(
            ErrorCode.WRITE_OUTCOME_UNKNOWN, members.self() + " lost the ledger's lead: " + why);
    batch.forEach(waiting -> waiting.receipts.completeExceptionally(failure));
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
