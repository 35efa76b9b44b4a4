package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.SealedFile;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest status of each source that this gateway has heard of, and when it last heard from each
 * other gateway. A file keeps the statuses through a restart. For any thread.
 */
public final class StatusBoard {
  private static final Logger LOG = LoggerFactory.getLogger(StatusBoard.class);
  private static final SealedFile FILE = new SealedFile("source statuses", 1);
  private static final long ASK_MILLIS = 1000;

  private static final int MOST_ALL_ASKED = 16;

  /** The tag of its request to the {@code SOURCES} service. */
  static final int STATUSES = 0;

  private final Network network;
  private final Supplier<List<String>> gateways;
  private final Path file;
  private final Map<Long, SourceStatus> byId = new ConcurrentHashMap<>();

  /** Since when each gateway has not answered, or has said that it cannot reach the ledger. */
  private final Map<String, Long> silentSince = new ConcurrentHashMap<>();

  /** The sequences of the statuses in the file. */
  private List<Long> saved = List.of();

  private volatile boolean reachesLedger = true;

  public StatusBoard(Network network, Supplier<List<String>> gateways, Path file) {
    this.network = network;
    this.gateways = gateways;

    this.file = file;
    try {
      FILE.readIfIntact(file).ifPresent(this::restore);
    } catch (IOException failure) {
      LOG.warn("The ages of sources could not be read: {}", failure.getMessage());
    }
  }

  /** All of a few gateways. Of many, those 1, 2, 4 and so on places ahead, in a ring. */
  private List<String> neighbours() {
    List<String> all = gateways.get();
    int place = all.indexOf(network.self());
    return all.size() <= MOST_ALL_ASKED
        ? all
        : IntStream.iterate(1, ahead -> ahead < all.size(), ahead -> 2 * ahead)
            .mapToObj(ahead -> all.get((place + ahead) % all.size()))
            .toList();
  }

  /** Only the time of day can tell for how long the gateway was down. */
  private void restore(Decoder in) {
    long downMillis = Time.epochMillis() - in.number();
    if (downMillis >= 0) {
      merge(in, ScaledTime.nanos() - TimeUnit.MILLISECONDS.toNanos(downMillis));
    }
  }

  SourceStatus of(Source source) {
    return byId.getOrDefault(source.id(), SourceStatus.UNKNOWN);
  }

  /** It blocks. */
  void change(Source source, UnaryOperator<SourceStatus> step) {
    byId.compute(
        source.id(), (_, known) -> step.apply(requireNonNullElse(known, SourceStatus.UNKNOWN)));
    save();
  }

  /**
   * One round of gossip, which never fails. Among a thousand gateways, news reaches all in ten
   * rounds, and ten of them notice that a source's gateway is silent.
   */
  CompletableFuture<?> exchange(Catalog catalog) {
    // One that has been removed is nobody's neighbour.
    return askNeighboursAnd(
        gatewaysOfSources(catalog).filter(name -> !gateways.get().contains(name)));
  }

  /** Hears the latest of each source, from its own gateway too. It never fails. */
  public CompletableFuture<?> update(Catalog catalog) {
    return askNeighboursAnd(gatewaysOfSources(catalog));
  }

  private static Stream<String> gatewaysOfSources(Catalog catalog) {
    return Source.allIn(catalog).stream().map(Source::gateway);
  }

  private CompletableFuture<?> askNeighboursAnd(Stream<String> others) {
    return CompletableFuture.allOf(
        Stream.concat(neighbours().stream(), others)
            .distinct()
            .map(this::ask)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Whether each round asks a gateway, so that its silence is known. */
  boolean watches(String gateway) {
    return neighbours().contains(gateway) || !gateways.get().contains(gateway);
  }

  /**
   * For a gateway whose refresh is due: says whether its silence is known as of this round. All
   * that watch it may be gone, so a few others ask it in each round, and go on if it is silent.
   */
  CompletableFuture<Boolean> lookAfter(String gateway) {
    if (watches(gateway)) {
      return CompletableFuture.completedFuture(true);
    }
    return silentSince.containsKey(gateway)
            || ThreadLocalRandom.current().nextInt(Math.max(1, gateways.get().size()))
                < MOST_ALL_ASKED
        ? ask(gateway).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  /** Asks one. It never fails. */
  CompletableFuture<?> ask(String gateway) {
    if (gateway.equals(network.self())) {
      return CompletableFuture.completedFuture(true);
    }
    long askedNanos = ScaledTime.nanos();
    return network
        .call(gateway, Service.SOURCES, new Encoder().number(STATUSES).toBytes(), ASK_MILLIS)
        .thenApply(
            reply -> {
              Decoder in = new Decoder(reply);
              merge(in, askedNanos);
              return in.bool();
            })
        .exceptionally(_ -> false)
        .thenAccept(
            able ->
                silentSince.compute(
                    gateway, (_, since) -> able ? null : requireNonNullElse(since, Time.nanos())));
  }

  byte[] answer() {
    return encode(new Encoder()).bool(reachesLedger).toBytes();
  }

  private Encoder encode(Encoder out) {
    long nowNanos = ScaledTime.nanos();
    return out.list(
        List.copyOf(byId.entrySet()),
        (_, each) -> each.getValue().encode(out.fixed(each.getKey()), nowNanos));
  }

  private void merge(Decoder in, long thenNanos) {
    for (int left = in.count(); left > 0; left--) {
      byId.merge(in.fixed(), SourceStatus.decode(in, thenNanos), SourceStatus::merge);
    }
  }

  void reachesLedger(boolean reaches) {
    reachesLedger = reaches;
  }

  boolean isSilentFor(String gateway, Duration time) {
    Long since = silentSince.get(gateway);
    return since != null && Time.nanos() - since >= time.toNanos();
  }

  /** The ids of the sources that it has a status of. */
  Set<Long> ids() {
    return Set.copyOf(byId.keySet());
  }

  /**
   * Forgets the statuses of sources that have gone, and saves the others. It blocks.
   *
   * @param before its ids from before the sources were read. Any other may be of a newer source
   */
  void keep(List<Source> sources, Set<Long> before) {
    byId.keySet()
        .removeIf(id -> before.contains(id) && sources.stream().noneMatch(each -> each.id() == id));
    save();
  }

  private synchronized void save() {
    List<Long> sequences = byId.values().stream().map(SourceStatus::sequence).sorted().toList();
    if (!sequences.equals(saved)) {
      // A full disk is not tried, and complained of, every second.
      saved = sequences;
      try {
        FILE.write(file, out -> encode(out.number(Time.epochMillis())));
      } catch (IOException failure) {
        LOG.warn("The ages of sources could not be saved: {}", failure.getMessage());
      }
    }
  }

  /** A source with its status, for a client. */
  public Map<String, Object> describe(Source source) {
    SourceStatus status = of(source);
    SourceStatus.Fresh fresh = status.fresh();
    long nowNanos = ScaledTime.nanos();
    Duration age = status.age(nowNanos);
    Duration oldest = source.order().oldest();
    Map<String, Object> described =
        Json.object(
            "store", source.store(),
            "source", source.order(),
            "gateway", source.gateway(),
            "state", status.failures() > 0 ? "failed" : fresh == null ? "new" : "ok",
            "tooOld", oldest != null && status.isOlderThan(oldest, nowNanos));
    if (fresh != null && age != null) {
      described.putAll(
          Json.object(
              "ageSeconds", age.toMillis() / 1000.0,
              "version", fresh.version(),
              "triples", fresh.counts().wanted(),
              "deleted", fresh.counts().deleted(),
              "added", fresh.counts().added()));
    }
    if (status.failures() > 0) {
      described.putAll(Json.object("failures", status.failures(), "error", status.failure()));
    } else if (!status.failure().isEmpty()) {
      described.put("note", status.failure());
    }
    return described;
  }

  /** By their names and labels. */
  public Map<String, Number> metrics(@Nullable Catalog catalog) {
    Map<String, Number> metrics = new HashMap<>();
    if (catalog == null || Standby.isFollowing(catalog)) {
      return metrics;
    }
    for (Source source : Source.allIn(catalog)) {
      String labels = "{store=\"" + source.store() + "\"}";
      Duration age = of(source).age(ScaledTime.nanos());
      Duration oldest = source.order().oldest();
      metrics.put(
          "hindsight_source_age_seconds" + labels,
          age == null ? Double.POSITIVE_INFINITY : age.toMillis() / 1000.0);
      metrics.put("hindsight_source_failed_refreshes" + labels, of(source).failures());
      if (oldest != null) {
        metrics.put("hindsight_source_max_age_seconds" + labels, oldest.toSeconds());
      }
    }
    return metrics;
  }
}
