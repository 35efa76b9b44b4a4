package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.http.Parameters;
import dev.hindsight.query.PseudoGraphs;
import dev.hindsight.rdf.Document;
import dev.hindsight.rdf.Patch;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the statements of a load from its parsers. A few are held and written like an update, so
 * that small uploads make no segment; once there are more, they all go to a bulk load.
 */
final class LoadIntake {
  private static final int HELD_QUADS = 2000;
  private static final int HELD_BYTES = 512 << 10;

  private final Call call;
  private final Commits commits;
  private final Write rest;
  private final Term usualGraph;
  private final boolean deleting;
  private final UploadedFiles.Mode mode;
  private final Rights rights;
  private final Catalog catalog;
  private final PatchHomes patchHomes;
  final PatchRepair repair;

  /** Once there is one, statements are only counted. */
  final HeldRefusal refusal;

  private final List<Sink> sinks = new ArrayList<>();
  private final List<Sink> forParsers;
  private @Nullable BulkLoad bulk;
  private @Nullable Patch patch;

  /** Takes all the statements, until it has committed or handed them to a bulk load. */
  private @Nullable Replacement replacement;

  /** Null if the request names the graph of statements that have none. */
  private final @Nullable GraphlessDeletions graphless;

  /** The quads of those, as far as earlier attempts have found them. */
  private final Sink found;

  /** Those that deletions name. */
  private final Set<Term> pseudoGraphs = ConcurrentHashMap.newKeySet();

  /** Whether a bulk load's inlets are closed. */
  private boolean sealed;

  /** Call it in the request's fiber. What is in {@code rest} commits along with the statements. */
  LoadIntake(
      Call call,
      Commits commits,
      Write rest,
      Term usualGraph,
      UploadedFiles.Mode mode,
      boolean deleting,
      int threads) {
    this.call = call;
    this.commits = commits;
    this.usualGraph = usualGraph;
    this.deleting = deleting;
    this.mode = mode;
    rights = call.rights();
    catalog = call.catalog();
    repair = new PatchRepair(rights);
    refusal = new HeldRefusal(commits.key());
    patchHomes = new PatchHomes(catalog, rights, repair, refusal);
    this.rest = rest.withNewHomes(patchHomes::home);
    // A request that names no graph may have no statement for the store's own.
    if (mode != UploadedFiles.Mode.ADD_FORM
        && (mode != UploadedFiles.Mode.ADD || !usualGraph.equals(commits.store().graph()))) {
      refusal.passes(() -> checkGraph(usualGraph));
    }
    replacement = Replacement.of(call, commits, mode, usualGraph, threads);
    for (int i = 0; i < threads; i++) {
      sinks.add(new Sink(deleting));
      if (replacement != null) {
        sinks.getLast().compared = replacement.difference().quads().wanted().get(i);
      }
    }
    forParsers = List.copyOf(sinks);
    found = new Sink(true);
    graphless =
        namesGraph()
            ? null
            : new GraphlessDeletions(
                call, call.parameters().one("store") == null ? null : commits.store());
  }

  /** In the Graph Store Protocol, a store's name stands for its own graph. */
  private boolean namesGraph() {
    Parameters given = call.parameters();
    return (mode != UploadedFiles.Mode.ADD_FORM && !usualGraph.equals(commits.store().graph()))
        || given.one("graph") != null
        || given.one("default") != null
        || (given.one("store") != null && !StoreRetry.isLoad(call));
  }

  List<? extends QuadSink> sinks() {
    return forParsers;
  }

  /** Does what can be done while the files come. It returns when that is done, and never fails. */
  void prepare(CompletableFuture<?> files) {
    if (replacement != null) {
      replacement.readStored(files);
    }
  }

  /** What takes the rows of all the request's patches, in order. */
  Patch patch(Document document) {
    if (deleting || (mode != UploadedFiles.Mode.ADD && mode != UploadedFiles.Mode.ADD_FORM)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          document.name()
              + " is a patch, which says itself what it deletes; it cannot replace or be deleted");
    }
    if (patch == null) {
      Term graph = mode == UploadedFiles.Mode.ADD_FORM ? commits.store().graph() : usualGraph;
      patch = new Patch(call.backend().scratch(), graph, graphless != null);
      patch.listen(patchHomes);
    }
    return patch;
  }

  boolean isPatch() {
    return patch != null;
  }

  /** Refuses the last file if it was a patch that seems cut. */
  void requireWholeFile(String name) {
    if (patch != null) {
      patch.requireWholeFile(name);
    }
  }

  /** Says where the next file's statements go if they name no graph. */
  void fill(Term graph) {
    sinks.forEach(sink -> sink.usual.set(graph));
  }

  long count() {
    return count(false) + count(true);
  }

  /** It follows from the files alone, so a repeat of the request has the same. */
  long count(boolean deleted) {
    return sinks.stream()
            .filter(sink -> sink.deletes == deleted)
            .mapToLong(sink -> sink.count)
            .sum()
        + (deleted && graphless != null ? graphless.count() : 0);
  }

  /** Refuses early, and by name, what the commit would. */
  private void checkGraph(Term graph) {
    Store newHome = commits.newHome(rest, graph, catalog);
    rights.requireWrite(catalog, graph, newHome);
    int home = catalog.home(graph);
    call.needs(home >= 0 ? home : newHome.id());
    if (mode == UploadedFiles.Mode.REPLACE_STORE && home >= 0 && home != commits.store().id()) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "the files replace store %s, and name the graph %s of store %s"
              .formatted(commits.store().name(), graph, catalog.layout().store(home).name()));
    }
  }

  private synchronized BulkLoad bulk() {
    if (bulk == null) {
      bulk = commits.beginLoad(rest);
    }
    return bulk;
  }

  /** Passes on what the sinks still hold. It blocks. */
  void close() {
    if (patch != null) {
      if (count() > 0) {
        throw new HindsightException(
            ErrorCode.BAD_REQUEST,
            "a patch cannot be loaded along with other kinds of file; load them in turn");
      }
      Sink deletions = new Sink(true);
      sinks.add(deletions);
      patch.drainTo(deletions, sinks.getFirst());
    }

    if (replacement != null) {
      return;
    }
    // However small, a replacement or a restore is a bulk write, so that it can be rolled back.
    if (bulk != null
        || repair.isPresent()
        || rest.stores().bulk() != 0
        || mode == UploadedFiles.Mode.REPLACE_STORE) {
      refusal.passes(() -> sinks.forEach(Sink::loadInput));
    }
  }

  /** It blocks. What later attempts find then goes beside the load. */
  private void seal() {
    sealed = true;
    Stream.concat(sinks.stream(), Stream.of(found)).forEach(sink -> sink.loadInput().close());
  }

  /** Whether its statements travel as segments. */
  boolean isBulk() {
    return bulk != null || replacement != null;
  }

  /** Commits as one of the request's {@link ConflictRetry}, and returns the version. */
  long commit(Pending pending) {
    if (replacement != null) {
      OptionalLong version = replacement.commit(Write.EMPTY.withHomes(rest.homes()), pending);
      if (version.isPresent()) {
        return version.getAsLong();
      }
      replaceAll(replacement);
    }
    pseudoGraphs.forEach(new PseudoGraphs(new Reads(call, pending)::holdsTriples)::check);
    if (graphless != null && graphless.count() > 0) {
      graphless.search(pending, found);
    }
    if (bulk != null && !sealed) {
      Fiber.await(CompletableFuture.runAsync(this::seal, call.backend().workers()));
    }
    if (bulk != null) {
      if (mode == UploadedFiles.Mode.ADD && call.exchange().header(Rewinds.RESTORES) != null) {
        requireEmptyCluster(pending);
      }
      if (patch != null) {
        repair.describe(bulk, patch.checksum());
      }
      Rewinds.noteRestore(
          call, bulk, mode == UploadedFiles.Mode.REPLACE_STORE ? commits.store() : null);
      return mode == UploadedFiles.Mode.REPLACE_STORE
          ? commits.replaceStore(bulk, rest.homes(), pending)
          : commits.commit(bulk, rest.withQuads(List.copyOf(found.held), List.of()), pending);
    }
    return commits.commit(
        rest.withQuads(
            Stream.concat(found.held.stream(), held(true)).toList(), held(false).toList()),
        pending);
  }

  /** Moves the statements to a bulk load. After a failure it can begin again. */
  private void replaceAll(Replacement given) {
    if (bulk != null) {
      bulk.abort();
    }
    bulk = commits.beginLoad(rest);
    given.difference().fillWhole(bulk, call.deadline()::check);
    sealed = true;
    replacement = null;
    given.close();
    call.renewCatalog();
  }

  /** A restore may take hours, in which another or a client may have written. */
  private void requireEmptyCluster(Pending pending) {
    List<Boolean> any = new ArrayList<>();
    new Reads(call, pending).select(Lookups.anyTriple(), Dataset.EVERYTHING, _ -> any.add(true));
    if (!any.isEmpty()) {
      throw new HindsightException(
          ErrorCode.CONFLICT, "the cluster is not empty any more, so nothing was restored");
    }
  }

  private Stream<Quad> held(boolean deleted) {
    return sinks.stream()
        .filter(sink -> sink.deletes == deleted)
        .flatMap(sink -> sink.held.stream());
  }

  /** Frees what it holds, and ends the load unless that has committed. */
  void abort() {
    patchHomes.close();
    repair.close();
    if (replacement != null) {
      replacement.close();
    }
    if (patch != null) {
      patch.close();
    }
    if (graphless != null) {
      graphless.close();
    }
    if (bulk != null) {
      bulk.abort();
    }
  }

  private final class Sink implements QuadSink {
    private final Slice usual = new Slice().set(usualGraph);
    private final List<Quad> held = new ArrayList<>();
    private final boolean deletes;
    private byte[] checked = {};
    private long bytes;
    private long count;
    private @Nullable LoadInput loadInput;

    /** Takes the statements of a replacement. */
    private @Nullable QuadSink compared;

    Sink(boolean deletes) {
      this.deletes = deletes;
    }

    @Override
    public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice named) {
      if (named != null
          && (mode == UploadedFiles.Mode.PUT || mode == UploadedFiles.Mode.REPLACE_GRAPH)
          && !named.toTerm().equals(usualGraph)) {
        throw new HindsightException(
            ErrorCode.BAD_DATA,
            "the request replaces the one graph %s, and the body names another, %s; a plain POST adds to several"
                .formatted(usualGraph, named.toTerm()));
      }
      if (deleting && (subject.kind() == TermKind.BLANK || object.kind() == TermKind.BLANK)) {
        throw new HindsightException(
            ErrorCode.BAD_DATA, "a file cannot name a blank node to delete; use DELETE WHERE");
      }
      if (named == null && deletes && graphless != null) {
        graphless.add(subject, predicate, object);
        return;
      }
      if (++count % HELD_QUADS == 0) {
        call.deadline().check();
      }
      try {
        if (refusal.get() == null) {
          take(subject, predicate, object, named == null ? usual : named);
        }
      } catch (HindsightException failure) {
        refusal.hold(failure);
      }
    }

    private void take(Slice subject, Slice predicate, Slice object, Slice graph) {
      if (!Arrays.equals(checked, 0, checked.length, graph.array(), graph.offset(), graph.end())) {
        Term name = graph.toTerm();
        checkGraph(name);
        checked = name.bytes();
        if (replacement != null) {
          replacement.difference().noteGraph(catalog, name);
        }
        // A restore repeats what a cluster did, where such a graph was an ordinary one.
        if (deletes && PseudoGraphs.include(name) && !call.parameters().flag("keep-labels")) {
          pseudoGraphs.add(name);
        }
      }
      if (compared != null) {
        compared.accept(subject, predicate, object, graph);
        return;
      }
      // What is held is charged to no account, so a long statement counts before it is held.
      bytes += subject.length() + predicate.length() + object.length() + graph.length();
      if (sealed || (loadInput == null && count < HELD_QUADS && bytes < HELD_BYTES)) {
        held.add(new Quad(subject.toTerm(), predicate.toTerm(), object.toTerm(), graph.toTerm()));
      } else {
        loadInput().add(subject, predicate, object, graph);
      }
    }

    LoadInput loadInput() {
      if (loadInput == null) {
        loadInput = deletes ? bulk().deleter() : bulk().inserter();
        held.forEach(loadInput::add);
        held.clear();
      }
      return loadInput;
    }
  }
}
