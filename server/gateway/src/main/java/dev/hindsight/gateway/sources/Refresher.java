package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FollowedStores;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.gateway.audit.AuditLog;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that sources are refreshed: by this gateway if they name it, and else by the one that
 * they name, or by this one in its place.
 */
public final class Refresher implements Network.Handler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Refresher.class);
  private static final long ROUND_MILLIS = 1000;

  /** A gateway that has been silent for so long loses a source that is to be refreshed. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Patience doubles, up to so many times, with each takeover that leads to no outcome. */
  private static final int MOST_DOUBLINGS = 10;

  private static final long POLL_MILLIS = 1000;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MOST_TICKETS = 10_000;

  /** The tag of a request for a refresh, or for its outcome. */
  private static final int REFRESH = 1;

  /** Ordinals are sent: only append. */
  private enum Reply {
    RUNNING,
    DONE,
    FAILED,
    SUPERSEDED
  }

  /** How often this gateway has taken a source over while its status had this sequence. */
  private record Takeovers(long sequence, int count) {}

  /** A refresh that has succeeded, and its source as JSON. */
  @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
  public record Done(byte[] description, long version) {}

  private final Network network;
  private final LedgerClient ledger;
  private final StatusBoard board;
  private final RefreshQueue queue;
  private final ScheduledExecutorService rounds =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("gateway-sources").daemon().factory());
  private final Cache<Long, CompletableFuture<Map<String, Object>>> tickets =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_TICKETS).build();

  /** By store. Two gateways that cannot reach each other thus come to let one of them finish. */
  private final Map<String, Takeovers> takeovers = new ConcurrentHashMap<>();

  /**
   * @param confined gives the mask of the stores whose data no gateway may keep
   */
  public Refresher(
      Backend backend, StatusBoard board, AuditLog audit, ToLongFunction<Catalog> confined) {
    network = backend.network();
    this.board = board;
    ledger = backend.ledger();
    queue = new RefreshQueue(backend, board, audit, confined, network.self());
  }

  public void start() {
    rounds.scheduleWithFixedDelay(this::round, 0, ROUND_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void round() {
    Catalog latest = ledger.latest();
    if (latest == null) {
      return;
    }
    try {
      queue.running().forEach(refresh -> refresh.review(latest));
      if (FollowedStores.hasAny(latest)) {
        Fiber.await(board.exchange(latest));
        Set<Long> known = board.ids();
        startDue(
            Fiber.await(
                ledger.snapshot().whenComplete((now, _) -> board.reachesLedger(now != null))),
            known);
      }
    } catch (RuntimeException failure) {
      LOG.debug("No refresh was begun in this round: {}", failure.getMessage());
    }
  }

  private void startDue(Catalog snapshot, Set<Long> before) {
    List<Source> sources = Source.allIn(snapshot);
    board.keep(sources, before);
    for (Source source : Standby.isFollowing(snapshot) ? List.<Source>of() : sources) {
      Duration interval = source.order().interval();
      BooleanSupplier due =
          () -> interval != null && board.of(source).isDue(interval, ScaledTime.nanos());
      if (source.gateway().equals(network.self())) {
        queue.nextIf(source.store(), due);
      } else if (due.getAsBoolean() && Fiber.await(board.lookAfter(source.gateway()))) {
        Fiber.await(takeOverIfSilent(source, snapshot));
      }
    }
  }

  /** It never fails, and the next snapshot shows who has won. */
  private CompletableFuture<?> takeOverIfSilent(Source source, Catalog snapshot) {
    long sequence = board.of(source).sequence();
    Takeovers own = takeovers.get(source.store());
    int earlier = own == null || own.sequence != sequence ? 0 : own.count;
    if (!board.isSilentFor(
        source.gateway(), PATIENCE.multipliedBy(1L << Math.min(earlier, MOST_DOUBLINGS)))) {
      return CompletableFuture.completedFuture(true);
    }
    return ledger
        .amendAtOnce(source.takeover(network.self(), snapshot))
        .thenRun(
            () -> {
              takeovers.put(source.store(), new Takeovers(sequence, earlier + 1));
              LOG.info(
                  "This gateway now refreshes store {}, since {} is silent",
                  source.store(),
                  source.gateway());
            })
        .handle((_, _) -> true);
  }

  /**
   * Has a store refreshed by a fetch that begins after this call, and gives its source's
   * description. For the call's fiber.
   */
  public Done refresh(Call call, String store) {
    Exchange exchange = call.exchange();
    long ticket = ThreadLocalRandom.current().nextLong();
    // A gateway that has not answered may have committed before it fell silent.
    boolean unanswered = false;
    for (Catalog snapshot = call.catalog(); ; snapshot = call.renewCatalog()) {
      Source source = Source.required(snapshot, store);
      call.rights().writableStore(snapshot.layout(), store);
      Mandate mandate = new Mandate(call.backend().callers().grounds(call.caller(), snapshot));
      exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
      byte[] bytes = exchange.await(poll(source, ticket, mandate));
      Decoder in = new Decoder(bytes);
      switch (bytes.length == 0 ? null : in.oneOf(Reply.values())) {
        case RUNNING -> {}
        case DONE -> {
          exchange.await(board.ask(source.gateway()));
          return new Done(in.bytes(), in.number());
        }
        case FAILED -> {
          if (!unanswered) {
            exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
          }
          throw new HindsightException(ErrorCode.valueOf(in.string()), in.string());
        }
        case SUPERSEDED -> {
          ticket = ThreadLocalRandom.current().nextLong();
          Fiber.sleepNanos(PAUSE_NANOS);
        }
        case null -> {
          unanswered = true;
          if (!board.watches(source.gateway())) {
            exchange.await(board.ask(source.gateway()));
          }
          exchange.await(takeOverIfSilent(source, snapshot));
          Fiber.sleepNanos(PAUSE_NANOS);
        }
      }
    }
  }

  /** Gives no bytes if the source's gateway does not answer. */
  private CompletableFuture<byte[]> poll(Source source, long ticket, Mandate mandate) {
    byte[] request =
        mandate
            .encode(new Encoder().number(REFRESH).string(source.store()).fixed(ticket))
            .toBytes();
    return source.gateway().equals(network.self())
        ? handle(request)
        : network
            .call(source.gateway(), Service.SOURCES, request, 3 * POLL_MILLIS)
            .exceptionally(_ -> new byte[0]);
  }

  /** Serves the {@code SOURCES} service. */
  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    if (in.natural() == StatusBoard.STATUSES) {
      return CompletableFuture.completedFuture(board.answer());
    }
    String store = in.string();
    return requireNonNull(tickets.get(in.fixed(), _ -> queue.next(store, Mandate.decode(in))))
        .handle(Refresher::replyOf)
        .completeOnTimeout(begin(Reply.RUNNING).toBytes(), POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static byte[] replyOf(
      @Nullable Map<String, Object> description, @Nullable Throwable thrown) {
    if (description != null) {
      return begin(Reply.DONE)
          .bytes(Json.write(description))
          .number((Long) requireNonNull(description.get("version")))
          .toBytes();
    }
    HindsightException failure = HindsightException.of(requireNonNull(thrown));
    return failure instanceof Refresh.Superseded
        ? begin(Reply.SUPERSEDED).toBytes()
        : begin(Reply.FAILED).string(failure.code().name()).string(failure.getMessage()).toBytes();
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the protocol.
  private static Encoder begin(Reply reply) {
    return new Encoder().number(reply.ordinal());
  }

  @Override
  public void close() {
    rounds.shutdown();
    queue.close();
  }
}
