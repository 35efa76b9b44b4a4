package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.audit.NamedGraphs;
import dev.hindsight.gateway.audit.RequestEvents;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<Sink> sinks = new ArrayList<>();
  private final NamedGraphs graphs = new NamedGraphs();
  private @Nullable BulkLoad bulk;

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
    this.rest = rest;
    this.usualGraph = usualGraph;
    this.deleting = deleting;
    this.mode = mode;
    rights = call.rights();
    catalog = call.catalog();
    // A request that names no graph may have no statement for the store's own.
    if (mode != UploadedFiles.Mode.ADD_FORM
        && (mode != UploadedFiles.Mode.ADD || !usualGraph.equals(commits.store().graph()))) {
      checkGraph(usualGraph);
    }
    for (int i = 0; i < threads; i++) {
      sinks.add(new Sink());
    }
  }

  List<? extends QuadSink> sinks() {
    return sinks;
  }

  /** Says where the next file's statements go if they name no graph. */
  void fill(Term graph) {
    sinks.forEach(sink -> sink.usual.set(graph));
  }

  long count() {
    return sinks.stream().mapToLong(sink -> sink.count).sum();
  }

  /** Refuses early, and by name, what the commit would. */
  private void checkGraph(Term graph) {
    rights.requireWrite(catalog, graph, commits.store());
    int home = catalog.home(graph);
    call.needs(home >= 0 ? home : commits.store().id());
    if (mode == UploadedFiles.Mode.REPLACE_STORE && home >= 0 && home != commits.store().id()) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "the files replace store %s, and name the graph %s of store %s"
              .formatted(commits.store().name(), graph, catalog.layout().store(home).name()));
    }
  }

  private synchronized BulkLoad bulk() {
    if (bulk == null) {
      bulk = Fiber.await(call.backend().writer().beginLoad(commits.prepare(rest)));
    }
    return bulk;
  }

  /** Passes on what the sinks still hold. It blocks. */
  void close() {
    // However small, a replacement or a restore is a bulk write, so that it can be rolled back.
    if (bulk != null || rest.stores().bulk() != 0 || mode == UploadedFiles.Mode.REPLACE_STORE) {
      sinks.forEach(sink -> sink.feed().close());
    }
  }

  /** Whether its statements travel as segments. */
  boolean isBulk() {
    return bulk != null;
  }

  /** Commits as one of the request's {@link Attempts}, and returns the version. */
  long commit(Pending pending) {
    if (bulk != null) {
      long count = count();
      RequestEvents.note(rest, graphs, deleting ? 0 : count, deleting ? count : 0, call.exchange());
      return mode == UploadedFiles.Mode.REPLACE_STORE
          ? commits.replaceStore(bulk, rest.homes(), pending)
          : commits.commit(bulk, rest, pending);
    }
    List<Quad> quads = sinks.stream().flatMap(sink -> sink.held.stream()).toList();
    return commits.commit(
        Write.of(rest.clearedGraphs(), deleting ? quads : List.of(), deleting ? List.of() : quads)
            .withHomes(rest.homes()),
        pending);
  }

  /** Does nothing after a commit. */
  void abort() {
    if (bulk != null) {
      bulk.abort();
    }
  }

  private final class Sink implements QuadSink {
    private final Slice usual = new Slice().set(usualGraph);
    private final List<Quad> held = new ArrayList<>();
    private byte[] checked = {};
    private long bytes;
    private long count;
    private BulkLoad.@Nullable Feed feed;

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
      Slice graph = named == null ? usual : named;
      if (!Arrays.equals(checked, 0, checked.length, graph.array(), graph.offset(), graph.end())) {
        Term name = graph.toTerm();
        checkGraph(name);
        graphs.add(name);
        checked = name.bytes();
      }
      if (deleting && (subject.kind() == TermKind.BLANK || object.kind() == TermKind.BLANK)) {
        throw new HindsightException(
            ErrorCode.BAD_DATA, "a file cannot name a blank node to delete; use DELETE WHERE");
      }
      if (++count % HELD_QUADS == 0) {
        call.deadline().check();
      }
      // What is held is charged to no account, so a long statement counts before it is held.
      bytes += subject.length() + predicate.length() + object.length() + graph.length();
      if (feed == null && count < HELD_QUADS && bytes < HELD_BYTES) {
        held.add(new Quad(subject.toTerm(), predicate.toTerm(), object.toTerm(), graph.toTerm()));
      } else {
        feed().add(subject, predicate, object, graph);
      }
    }

    BulkLoad.Feed feed() {
      if (feed == null) {
        feed = deleting ? bulk().deleter() : bulk().inserter();
        held.forEach(feed::add);
        held.clear();
      }
      return feed;
    }
  }
}
