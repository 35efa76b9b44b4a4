package dev.hindsight.gateway.forward;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.copy.placement.Membership;
import dev.hindsight.copy.placement.ShapeDemand;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Refusal;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.CallParser;
import dev.hindsight.gateway.forward.Forward.Outcome;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.views.Views;
import dev.hindsight.wire.NettyNetwork;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts what each query needs, and has a holder answer it if this gateway's copy cannot, or if its
 * views are kept elsewhere.
 */
public final class Forwarder {
  private static final int MOST_ATTEMPTS = 3;
  private static final int[] NO_GROUPS = {};

  /** Past the deadline, so that a holder that is merely at work is not taken for lost. */
  private static final long GRACE_MILLIS = 1_000;

  /** A gateway that only forwards takes a snapshot this often, to hear of new groups. */
  private static final long REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Failures that the query would meet anywhere. */
  private static final Set<ErrorCode> FINAL =
      EnumSet.of(ErrorCode.DEADLINE, ErrorCode.SERVICE_FAILED, ErrorCode.MEMORY_LIMIT);

  /**
   * A holder's answer.
   *
   * @param rest the rows, or the explanation as bytes of JSON
   */
  public record Reply(String holder, long version, Served served, Decoder rest) {
    public Map<String, Object> explanation() {
      Map<String, Object> report = new LinkedHashMap<>();
      Json.readStored(rest.string(), JsonNode.class).forEachEntry(report::put);
      return report;
    }

    public void passRows(ResultSink sink, MemoryAccount account) {
      sink.served(served);
      try (MemoryAccount.Holding packed = account.open();
          MemoryAccount.Holding unpacked = account.open()) {
        packed.resize(rest.remaining());
        RowReader.read(rest, sink, unpacked);
      }
    }
  }

  private final Backend backend;
  private final Membership membership;
  private final Demands demands;
  private final Panels panels;
  private final IdentityHashMap<EventExecutor, Holders> holders = new IdentityHashMap<>();
  private final List<LongAdder> outcomes =
      Stream.of(Outcome.values()).map(_ -> new LongAdder()).toList();
  private final RightsStamp stamp = new RightsStamp();
  private volatile long refreshedNanos = Time.nanos();

  public Forwarder(
      NettyNetwork network,
      Supplier<List<String>> gateways,
      Backend backend,
      Membership membership,
      Demands demands,
      Views views) {
    panels = new Panels(views, () -> gateways.get().size());
    this.backend = backend;
    this.membership = membership;
    this.demands = demands;
    int nearest =
        gateways.get().stream()
            .filter(name -> !name.equals(network.self()))
            .mapToInt(network::distance)
            .min()
            .orElse(0);
    int place =
        gateways.get().stream()
            .filter(
                name ->
                    name.equals(network.self()) || network.distance(name) <= Math.max(1, nearest))
            .toList()
            .indexOf(network.self());
    network.loops().forEach(loop -> holders.put(loop, new Holders(network, loop, place)));
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    return Stream.of(Outcome.values())
        .collect(
            Collectors.toMap(
                outcome ->
                    "hindsight_forwards_total{outcome=\"%s\"}"
                        .formatted(outcome.name().toLowerCase(Locale.ROOT)),
                outcome -> outcomes.get(outcome.ordinal()).sum()));
  }

  /** A holder's rows, or null if this gateway should run the query. */
  public @Nullable Reply run(Call call, QueryText text, ParsedQuery parsed, Dataset dataset) {
    return forward(Forward.Kind.RUN, call, text, parsed, dataset);
  }

  /** The explanation of the holder that would run the query, or null if this gateway would. */
  public @Nullable Reply explain(
      Call call, QueryText text, ParsedQuery parsed, Dataset dataset, boolean analyze) {
    return forward(
        analyze ? Forward.Kind.ANALYZE : Forward.Kind.EXPLAIN, call, text, parsed, dataset);
  }

  /** The last known catalog is good enough to choose where a query runs. */
  private @Nullable Reply forward(
      Forward.Kind kind, Call call, QueryText text, ParsedQuery parsed, Dataset dataset) {
    Catalog known = backend.ledger().latest();
    if (known == null
        || !membership.wantsCopies()
        || call.parameters().chooses("copies", "on", "off")) {
      return null;
    }
    // A gateway that is behind the feed could only refuse the query.
    Coverage own =
        (backend.ledger().isBehind() ? ServingCopy.NONE : backend.copy()).at(known).coverage();
    boolean entails = !call.queries().entailment().isNone();
    if (entails && backend.network().level() < Release.THIRD_LEVEL) {
      return null;
    }
    // The holder rewrites it anew, at its own snapshot.
    ParsedQuery run = call.queries().entailed(parsed, dataset);
    if ((known.layout().allStores() & ~own.stores(null)) == 0
        && !demands.isNearlyFull()
        && !panels.mayInclude(run.shape())) {
      return null;
    }
    Asked asked = new Asked(kind, call, text, run, dataset);
    Reply reply = asked.on(known, own);
    if (reply != null
        && reply.version > known.version()
        && Time.nanos() - refreshedNanos > REFRESH_NANOS) {
      refreshedNanos = Time.nanos();
      backend.ledger().snapshot();
    }
    return reply;
  }

  /** One query's attempts. */
  private final class Asked {
    private final Forward.Kind kind;
    private final Call call;
    private final QueryText text;
    private final ParsedQuery parsed;
    private final Dataset dataset;
    private boolean renewed;

    Asked(Forward.Kind kind, Call call, QueryText text, ParsedQuery parsed, Dataset dataset) {
      this.kind = kind;
      this.call = call;
      this.text = text;
      this.parsed = parsed;
      this.dataset = dataset;
    }

    @Nullable Reply on(Catalog known, Coverage own) {
      Rights rights;
      long stores;
      try {
        rights = backend.callers().rights(call.caller(), () -> known);
        stores = call.scope().stores(rights, known.layout());
      } catch (HindsightException _) {
        return null; // The query's own snapshot decides whether it is refused.
      }
      ShapeDemand demand = demands.of(parsed.shape(), stores, known);
      if (kind == Forward.Kind.RUN && !renewed) {
        demands.count(demand);
      }
      Groups groups = membership.groups(known);
      boolean covered = demand.isCoveredBy(own);
      boolean baseline = call.parameters().chooses("planner", "learned", "baseline");
      boolean cache = !call.parameters().chooses("cache", "on", "off");
      List<String> owners =
          cache && !baseline && panels.mayInclude(parsed.shape())
              ? panels.ownersOf(
                  new Query(
                          parsed.shape(),
                          parsed.parameters(),
                          dataset,
                          known,
                          stores,
                          call.deadline(),
                          false,
                          true,
                          null)
                      .on(backend.copy()),
                  covered,
                  groups,
                  demand.holdingGroups(groups))
              : List.of();
      // An endpoint that hangs would keep a place both here and at the holder.
      if ((covered && owners.isEmpty())
          || demand.callsService()
          || demand.holdingGroups(groups).length == 0
          || text.length() >= CallParser.LONG_TEXT_CHARACTERS) {
        return null;
      }
      // An earlier release takes a search for a remote call, whose failure SILENT would hide.
      if (backend.network().level() < Release.THIRD_LEVEL && demand.searchesPaths()) {
        return null;
      }
      call.queries().name(parsed);
      return tryHolders(
          new Forward(
              text,
              dataset,
              call.scope().version(),
              stores,
              stamp.of(known),
              new Forward.Sender(
                  call.client().hashCode(),
                  call.job().client().name(),
                  call.job().client().cores()),
              baseline,
              cache,
              covered,
              call.queries().entailment(),
              rights.read()),
          owners,
          groups,
          covered ? NO_GROUPS : demand.holdingGroups(groups));
    }

    /** Asks the owners of its views, if it has any, and then the holders in some groups. */
    private @Nullable Reply tryHolders(
        Forward forward, List<String> owners, Groups groups, int[] covering) {
      Holders own = requireNonNull(holders.get(call.exchange().loop()));
      List<HolderLink> tried = new ArrayList<>(1);
      boolean refused = false;
      while (tried.size() < MOST_ATTEMPTS) {
        Holders.Seat owner = own.first(owners, tried);
        Holders.Seat seat = owner != null ? owner : own.choose(groups, covering, tried);
        if (seat == null) {
          break;
        }
        tried.add(seat.holder);
        own.sent();
        long sentNanos = Time.nanos();
        long mark = call.job().mark();
        Decoder in = ask(seat.holder, kind, call, forward);
        Outcome outcome = in == null ? Outcome.FAILED : in.oneOf(Outcome.values());
        long nowNanos = Time.nanos();
        // A quick refusal must not attract more.
        seat.holder.took(
            outcome == Outcome.REFUSED ? Long.MAX_VALUE : nowNanos - sentNanos, nowNanos);
        outcomes.get(outcome.ordinal()).increment();
        switch (outcome) {
          case ANSWERED -> {
            long version = requireNonNull(in).number();
            Served served = Served.FORWARDED;
            if (kind == Forward.Kind.RUN) {
              Owners.Verdict verdict = in.oneOf(Owners.Verdict.values());
              hear(verdict);
              served = verdict == Owners.Verdict.NO_VIEW ? served : Served.VIEW;
            }
            return new Reply(seat.holder.name, version, served, in);
          }
          case TOO_LONG, TOO_OLD -> {
            return null;
          }
          case OUTDATED -> {
            return onNewSnapshot();
          }
          case UNCOVERED -> seat.uncovered();
          case REFUSED -> {
            refused = true;
            call.job().lostSince(mark);
            hear(Owners.Verdict.BUSY);
          }
          case FAILED -> seat.failedAfter(nowNanos - sentNanos);
        }
      }
      if (refused && covering.length > 0 && call.mayRefuse() && !own.maySpill()) {
        throw new Refusal("the gateways that hold this query's data have too many waiting");
      }
      return null;
    }

    /** Where this gateway is busy too, all may be, and further views would only add to that. */
    private void hear(Owners.Verdict verdict) {
      if (verdict != Owners.Verdict.BUSY || !Owners.isBusy(call.job().waitedNanos())) {
        panels.heard(parsed.shape(), verdict);
      }
    }

    private @Nullable Reply onNewSnapshot() {
      if (renewed) {
        return null;
      }
      renewed = true;
      Catalog fresh = call.renewCatalog();
      return on(fresh, backend.copy().at(fresh).coverage());
    }
  }

  /** Null if the holder failed in a way that another need not. */
  private static @Nullable Decoder ask(
      HolderLink holder, Forward.Kind kind, Call call, Forward forward) {
    call.deadline().check();
    long id = ThreadLocalRandom.current().nextLong();
    long leftMillis = Math.max(0, call.deadline().remainingMillis()) + 1;
    CompletableFuture<byte[]> reply =
        holder.send(
            forward.encode(kind.about(id).number(leftMillis).number(call.ageNanos())).toBytes(),
            leftMillis + GRACE_MILLIS);
    try {
      return new Decoder(call.exchange().await(reply));
    } catch (HindsightException failure) {
      holder.cancel(id);
      call.exchange().check();
      if (FINAL.contains(failure.code())) {
        throw failure;
      }
      return null;
    } finally {
      holder.done(reply);
    }
  }
}
