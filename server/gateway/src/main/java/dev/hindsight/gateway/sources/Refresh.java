package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.audit.WriteNotes;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.outbound.Credential;
import dev.hindsight.gateway.outbound.Downloads;
import dev.hindsight.gateway.write.StoreDifference;
import dev.hindsight.gateway.write.UploadedFiles;
import dev.hindsight.operators.Deadline;
import dev.hindsight.rdf.QuadDifference;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.ReadsChanged;
import dev.hindsight.writer.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One refresh of a store. It runs on one thread, and any other may stop it. */
final class Refresh {
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(10);

  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The store's source, or the token of whoever asked, is not the one that the refresh began with.
   */
  static final class Superseded extends HindsightException {
    Superseded() {
      super(ErrorCode.CONFLICT, "the source was changed, or another gateway has taken it over");
    }
  }

  /**
   * @param changes what the audit log says of its write; empty if it made none
   * @param remarks what the store lacks or has anew, though the refresh succeeded
   */
  record Outcome(SourceStatus.Fresh fresh, Map<String, Object> changes, List<Remark> remarks) {}

  /**
   * @param names may be a store's data, and have no secret
   */
  record Remark(String ownWords, String names) {}

  private final Backend backend;
  private final Collection<Mandate> mandates;
  private final Source source;
  private final Store store;
  private final Catalog first;
  private final Deadline deadline = Deadline.afterMillis(UploadedFiles.USUAL_TIMEOUT_MILLIS);
  private volatile @Nullable Downloads downloads;
  private volatile @Nullable HindsightException stopped;
  private List<String> leftOut = List.of();

  /** The source is that of the snapshot. */
  Refresh(Backend backend, Source source, Catalog snapshot, Collection<Mandate> mandates) {
    this.mandates = mandates;
    this.source = source;
    this.backend = backend;
    store = source.storeIn(snapshot);
    first = snapshot;
  }

  /** After any failure but {@code WRITE_OUTCOME_UNKNOWN}, the store is unchanged. */
  Outcome run() {
    long beganNanos = ScaledTime.nanos();
    Credential credential = source.order().credential();
    Downloads from =
        new Downloads(backend.fetcher(), source.order().address(), credential, deadline);
    downloads = from;
    int threads = source.order().dump() == null ? 1 : UploadedFiles.THREADS;
    try (StoreDifference difference = new StoreDifference(backend, store, null, threads, true)) {
      CompletableFuture<Void> fetched =
          CompletableFuture.runAsync(() -> fetch(from, credential, difference), backend.workers());
      HindsightException failure = readStored(difference, first, fetched);
      Fiber.await(fetched);
      return commit(difference, failure, beganNanos);
    } catch (RuntimeException thrown) {
      HindsightException failure = HindsightException.of(thrown);
      if (failure.code() != ErrorCode.WRITE_OUTCOME_UNKNOWN) {
        failure = requireNonNullElse(stopped, failure);
      }
      throw credential == null ? failure : credential.hiddenIn(failure);
    }
  }

  private void fetch(Downloads from, @Nullable Credential credential, StoreDifference difference) {
    QuadDifference quads = difference.quads();
    if (source.order().dump() != null) {
      leftOut =
          new DumpReader(backend, from, deadline)
                  .read(quads.wanted().stream().map(sink -> new Placing(difference, sink)).toList())
                  .stream()
                  .map(name -> credential == null ? name : credential.hiddenIn(name))
                  .toList();
      return;
    }
    new EndpointReader(
            from,
            source.order().graph(),
            () -> new Placing(difference, quads.wantedAnew()),
            backend.scratch())
        .read();
  }

  /** Puts triples in the store's own graph, and refuses the graphs of other stores. */
  private final class Placing implements QuadSink {
    private final StoreDifference difference;
    private final QuadSink next;
    private final Slice own = new Slice().set(store.graph());
    private final Slice checked = new Slice().set(store.graph());

    Placing(StoreDifference difference, QuadSink next) {
      this.difference = difference;
      this.next = next;
    }

    @Override
    public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
      if (graph != null && Slice.compare(graph, checked) != 0) {
        Term name = graph.toTerm();
        int home = first.home(name);
        if (home != store.id() && (home != GraphHomes.NONE || GraphHomes.isOwn(name))) {
          throw new HindsightException(
              ErrorCode.CONFLICT,
              "the dump has the graph %s, which cannot be in this store".formatted(name));
        }
        difference.noteGraph(first, name);
        checked.set(name);
      }
      next.accept(subject, predicate, object, graph == null ? own : graph);
    }
  }

  /** Gives the failure, if there is one. */
  private @Nullable HindsightException readStored(
      StoreDifference difference, Catalog snapshot, CompletableFuture<?> fetched) {
    if (!StoreDifference.canCompare(snapshot, store)) {
      return null;
    }
    try {
      difference.readStored(snapshot, null, fetched, deadline::check);
      return null;
    } catch (RuntimeException failure) {
      // The fetch may still be filling the difference, which must not be closed under it.
      return HindsightException.of(failure);
    }
  }

  /**
   * A reading that has failed, or is outdated, is made again for as long as a load waits for its
   * store. The source is not asked again.
   */
  private Outcome commit(
      StoreDifference difference, @Nullable HindsightException firstFailure, long beganNanos) {
    HindsightException failure = firstFailure;
    long endNanos = Time.nanos() + TimeUnit.MILLISECONDS.toNanos(BulkLoad.PATIENCE_MILLIS);
    while (true) {
      if (failure == null) {
        try {
          Catalog now = snapshot();
          if (difference.hasStored() || !StoreDifference.canCompare(now, store)) {
            return write(difference, now, beganNanos);
          }
          failure = HindsightException.notApplied("the store could not be read", null);
        } catch (ReadsChanged changed) {
          failure = changed;
        }
      }
      if (Time.nanos() - endNanos > 0) {
        throw failure;
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      failure = readStored(difference, snapshot(), CompletableFuture.completedFuture(true));
    }
  }

  /** One in which this gateway still refreshes this source. */
  private Catalog snapshot() {
    deadline.check();
    Catalog now = Fiber.await(backend.ledger().snapshot());
    if (!isOf(now) || now.timeline().name() != first.timeline().name()) {
      throw new Superseded();
    }
    OutageGate.requireInService(now, store.mask());
    return now;
  }

  private boolean isOf(Catalog catalog) {
    return source.equals(Source.of(catalog, source.store()));
  }

  /** The settings that must hold at the commit: the source, and the token of one who asked. */
  private List<ReadSet.Setting> guardAt(Catalog now) {
    Mandate mandate =
        mandates.stream()
            .filter(each -> each.holdsIn(now))
            .findFirst()
            .orElseThrow(Superseded::new);
    return Stream.concat(
            Stream.of(ReadSet.Setting.in(now, Source.keyOf(store.name()))),
            mandate.grounds().stream())
        .toList();
  }

  private Outcome write(StoreDifference difference, Catalog now, long beganNanos) {
    List<ReadSet.Setting> guard = guardAt(now);
    boolean small = !difference.releasesPrefixes(now) && difference.isSmall();
    Write rest =
        (small ? Write.EMPTY : StoreDifference.clearing(now, store))
            .withNewGraphStore(store.name())
            .allowedIn(store.mask())
            .unless(deadline::isCancelled)
            .withReads(
                small ? difference.basis(guard) : StoreDifference.basis(now, store, null, guard));
    BulkLoad load = Fiber.await(backend.writer().beginLoad(rest));
    try {
      load.limit(deadline.remainingMillis(), deadline::check);
      QuadDifference.Counts counts =
          small
              ? difference.fill(load, deadline::check)
              : difference.fillWhole(load, deadline::check);
      boolean writes = counts.deleted() + counts.added() > 0;
      Map<String, Object> changes = writes ? WriteNotes.of(rest, load, now) : Map.of();
      long version =
          writes
              ? Fiber.await(load.commit(rest, deadline.remainingMillis()))
              : snapshot().version();
      return new Outcome(
          new SourceStatus.Fresh(beganNanos, version, counts), changes, remarksOn(difference));
    } finally {
      load.abort();
    }
  }

  private List<Remark> remarksOn(StoreDifference difference) {
    List<Remark> remarks = new ArrayList<>();
    if (difference.quads().unmatchedQuads() > 0) {
      remarks.add(
          new Remark(
              "%,d statements got new blank nodes, since the gateway's heap is too small to compare them"
                  .formatted(difference.quads().unmatchedQuads()),
              ""));
    }
    if (!leftOut.isEmpty()) {
      remarks.add(new Remark("parts of the dump were left out", String.join(", ", leftOut)));
    }
    return remarks;
  }

  /** Stops it if its server is silent, or its source has changed by a later version. */
  void review(Catalog latest) {
    Downloads from = downloads;
    if (latest.version() > first.version() && !isOf(latest)) {
      stop(new Superseded());
    } else if (from != null && from.isSilentFor(LONGEST_SILENCE)) {
      stop(from.failed("it has sent nothing for ten minutes"));
    }
  }

  void stop(HindsightException cause) {
    stopped = cause;
    deadline.cancel();
    Downloads from = downloads;
    if (from != null) {
      from.stop();
    }
  }
}
