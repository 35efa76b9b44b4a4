package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.outbound.CappedGraphs;
import dev.hindsight.gateway.outbound.Fetcher;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.update.Pending;
import dev.hindsight.update.UpdateContext;
import dev.hindsight.wire.Fiber;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call, as one attempt at its update sees it. */
final class CallContext implements UpdateContext {
  private final Call call;
  private final Store store;
  private final Pending pending;
  private final Omissions omissions;
  private final Reads reads;

  CallContext(Call call, Store store, Pending pending, Omissions omissions) {
    this.call = call;
    this.store = store;
    this.pending = pending;
    this.omissions = omissions;
    reads = new Reads(call, pending);
  }

  static @Nullable Dataset datasetOf(Call call) {
    return call.queries().dataset("using-graph-uri", "using-named-graph-uri");
  }

  @Override
  public Catalog catalog() {
    return call.catalog();
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public boolean namesStore() {
    return call.parameters().one("store") != null;
  }

  @Override
  public long readableStores() {
    return call.rights().read();
  }

  @Override
  public @Nullable Dataset dataset() {
    return datasetOf(call);
  }

  @Override
  public void check() {
    call.exchange().check();
  }

  @Override
  public void select(ParsedQuery query, Dataset dataset, Consumer<@Nullable Term[]> solutions) {
    reads.select(query, dataset, solutions::accept);
  }

  @Override
  public void triplesOf(Term source, Term target, Consumer<Quad> quads) {
    reads.select(
        Lookups.allTriples(), Lookups.only(source), row -> quads.accept(Lookups.quad(row, target)));
  }

  @Override
  public boolean holdsTriples(Term graph) {
    return reads.holdsTriples(graph);
  }

  @Override
  public void quadsOf(Term predicate, List<List<Term>> pairs, Consumer<Quad> quads) {
    reads.quadsOf(predicate, pairs, quads);
  }

  @Override
  public GraphHomes graphNames(long stores) {
    return reads.graphNames(stores);
  }

  @Override
  public List<Term> concealedGraphs(int store) {
    return reads.concealedGraphs(store);
  }

  @Override
  public List<Quad> load(String address, Term usualGraph) {
    return call.awaitServer(
        address,
        () ->
            Fiber.await(
                CompletableFuture.supplyAsync(
                    () -> fetch(address, usualGraph), call.backend().workers())));
  }

  private List<Quad> fetch(String address, Term usualGraph) {
    Fetcher.Fetched<byte[]> fetched =
        call.backend().fetcher().fetch(address, RemoteFile.ACCEPT, call.deadline());
    List<Quad> quads = new ArrayList<>();
    QuadSink sink =
        (subject, predicate, object, graph) ->
            quads.add(
                pending.hold(
                    new Quad(
                        subject.toTerm(),
                        predicate.toTerm(),
                        object.toTerm(),
                        graph == null ? usualGraph : graph.toTerm())));
    try (MemoryAccount.Holding body = call.exchange().memory().open()) {
      body.resize(fetched.body().length);
      new RemoteFile(fetched)
          .read(
              UploadedFiles.readerFor(call, omissions),
              address,
              new ByteArrayInputStream(fetched.body()),
              List.of(sink));
    }
    if (CappedGraphs.mayBeCut(fetched, fetched.body(), quads.size())) {
      CappedGraphs.requireWhole(call.backend().fetcher(), fetched, quads.size(), call.deadline());
    }
    return quads;
  }
}
