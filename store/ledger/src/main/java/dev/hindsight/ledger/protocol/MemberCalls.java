package dev.hindsight.ledger.protocol;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The ledger's nodes as one caller reaches them. Thread-safe. */
public final class MemberCalls {
  private static final long SYNC_QUESTION_MILLIS = 1_000;
  private static final long SPARE_AGAIN_NANOS = 1_000_000_000;

  /** A node has three rounds out at most, so a member that owes more has been slower than most. */
  private static final int MOST_OWED = 3;

  private final Network network;
  private final Map<String, AtomicInteger> owed;
  private final List<String> names;
  private volatile List<String> preferred;
  private volatile long sparedNanos = Time.nanos() - SPARE_AGAIN_NANOS;

  public MemberCalls(Network network, List<String> names) {
    if (names.isEmpty() || Set.copyOf(names).size() != names.size()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the ledger needs distinct members, not " + names);
    }
    this.network = network;
    this.names = List.copyOf(names);
    owed = names.stream().collect(Collectors.toMap(name -> name, _ -> new AtomicInteger()));
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled);
    preferred = List.copyOf(shuffled);
  }

  public Network network() {
    return network;
  }

  public String self() {
    return network.self();
  }

  public @Nullable ScheduledExecutorService sideLoop() {
    return network.sideLoop();
  }

  public List<String> names() {
    return names;
  }

  public int majority() {
    return names.size() / 2 + 1;
  }

  /** All members, those most likely to answer first. */
  public List<String> preferred() {
    return preferred;
  }

  public void prefer(Collection<String> first) {
    List<String> order = preferred;
    if (!first.containsAll(order.subList(0, first.size()))) {
      preferred =
          order.stream().sorted(Comparator.comparing(name -> !first.contains(name))).toList();
    }
  }

  /** Puts the leader last, once a second at most: if it is needed, one request finds that out. */
  public void spare(String leader) {
    long nowNanos = Time.nanos();
    if (nowNanos - sparedNanos >= SPARE_AGAIN_NANOS) {
      sparedNanos = nowNanos;
      putLast(leader);
    }
  }

  private void putLast(String member) {
    prefer(names.stream().filter(name -> !name.equals(member)).toList());
  }

  /** Asks for a round. A member that fails, or falls behind with its answers, is put last. */
  public CompletableFuture<byte[]> callInRound(String member, byte[] request, long timeoutMillis) {
    AtomicInteger open = requireNonNull(owed.get(member));
    if (open.incrementAndGet() > MOST_OWED) {
      putLast(member);
    }
    return call(member, request, timeoutMillis)
        .whenComplete(
            (_, failure) -> {
              open.decrementAndGet();
              if (failure != null) {
                putLast(member);
              }
            });
  }

  public CompletableFuture<byte[]> call(String member, byte[] request, long timeoutMillis) {
    return network.call(member, Service.LEDGER, request, timeoutMillis);
  }

  /**
   * Asks every member. Silence alone is no objection, since the leader may hear what this node
   * cannot.
   */
  public CompletableFuture<Boolean> majoritySyncs() {
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    AtomicInteger able = new AtomicInteger();
    AtomicInteger unable = new AtomicInteger();
    byte[] question = LedgerRequest.CAN_SYNC.begin().toBytes();
    CompletableFuture.allOf(
            names().stream()
                .map(member -> call(member, question, SYNC_QUESTION_MILLIS))
                .map(
                    reply ->
                        reply.thenAccept(
                            bytes -> {
                              (new Decoder(bytes).bool() ? able : unable).incrementAndGet();
                              if (able.get() >= majority()) {
                                verdict.complete(true);
                              }
                            }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> verdict.complete(unable.get() == 0));
    return verdict;
  }

  /** Asks at once and waits. Those that do not answer are left out. */
  public List<MemberStatus> statuses(List<String> asked, long timeoutMillis) {
    return List.copyOf(
        Fiber.await(
                LogOwner.askAll(
                    network,
                    asked.stream().map(LogOwner::member),
                    LedgerRequest.STATUS.begin(),
                    timeoutMillis,
                    MemberStatus::decode))
            .values());
  }
}
