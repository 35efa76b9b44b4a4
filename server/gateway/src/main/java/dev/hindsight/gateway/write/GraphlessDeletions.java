package dev.hindsight.gateway.write;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.rdf.LastRows;
import dev.hindsight.rdf.QuadRows;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.update.Pending;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The triples that a load deletes with no graph. As in an update, each goes from every graph that
 * the caller can see, or from every graph of the store that the request names. They may be any
 * number, so they and their quads are kept in scratch files.
 */
final class GraphlessDeletions implements AutoCloseable {
  private static final int BATCH_TRIPLES = 4096;
  private static final int BATCH_BYTES = 1 << 20;

  private final Call call;
  private final @Nullable Store only;
  private final LastRows triples;

  /** The quads that were found. Earlier searches have higher ranks. */
  private final LastRows found;

  private final QuadRows rows = new QuadRows();
  private final UnplacedDeletes.Builder sought = new UnplacedDeletes.Builder();
  private long rank = Integer.MAX_VALUE;
  private long count;

  GraphlessDeletions(Call call, @Nullable Store only) {
    this.call = call;
    this.only = only;
    triples = new LastRows(call.backend().scratch());
    found = new LastRows(call.backend().scratch());
  }

  /** Any thread may call it, before the first search. It blocks. */
  synchronized void add(Slice subject, Slice predicate, Slice object) {
    triples.add(rows.of(subject, predicate, object, null), 0);
    sought.triple(subject.hash(), predicate.hash(), object.hash());
    count++;
  }

  synchronized long count() {
    return count;
  }

  /**
   * Looks for the triples in the call's snapshot, for one attempt to commit. Call it in the
   * request's fiber.
   *
   * @param sink takes, on a thread that may block, the quads that no earlier search has found
   */
  void search(Pending pending, QuadSink sink) {
    if (only != null) {
      call.readWithin(new ReadScope(ReadScope.NEWEST, only.name()));
    }
    Reads reads = new Reads(call, pending);
    Slice sole = soleGraph(reads);
    FiberCallbacks.during(
        call.backend().workers(),
        fiber -> {
          pending.unplaced().addAll(sought.build());
          Batch batch = new Batch(reads, fiber);
          QuadSink finder =
              sole == null
                  ? batch
                  : (subject, predicate, object, _) -> note(subject, predicate, object, sole);
          triples.drain(_ -> true, (triple, _) -> rows.pass(triple, finder));
          batch.lookUp();
          found.drain(
              _ -> true,
              (quad, first) -> {
                if (first == rank) {
                  rows.pass(quad, sink);
                }
              });
        });
    rank--;
  }

  /** The graph of a named store which has no other. Nothing needs to be looked up then. */
  private @Nullable Slice soleGraph(Reads reads) {
    if (only == null
        || (call.catalog().homes().claimants() & only.mask()) != 0
        || !Commits.graphsOf(only, call.catalog()).stream().allMatch(only.graph()::equals)) {
      return null;
    }
    reads.graphNames(only.mask());
    return new Slice().set(only.graph());
  }

  private void note(Slice subject, Slice predicate, Slice object, Slice graph) {
    call.deadline().check();
    found.add(rows.of(subject, predicate, object, graph), rank);
  }

  /** Some triples that are looked up together. */
  private final class Batch implements QuadSink {
    private final Reads reads;
    private final FiberCallbacks fiber;
    private final Map<Term, List<List<Term>>> pairsByPredicate = new HashMap<>();
    private int size;
    private long bytes;

    Batch(Reads reads, FiberCallbacks fiber) {
      this.reads = reads;
      this.fiber = fiber;
    }

    @Override
    public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
      pairsByPredicate
          .computeIfAbsent(predicate.toTerm(), _ -> new ArrayList<>())
          .add(List.of(subject.toTerm(), object.toTerm()));
      bytes += (long) subject.length() + predicate.length() + object.length();
      if (++size == BATCH_TRIPLES || bytes > BATCH_BYTES) {
        lookUp();
      }
    }

    void lookUp() {
      try (Pending memory = new Pending(call.exchange().memory())) {
        List<Quad> quads = new ArrayList<>();
        fiber.run(
            () ->
                pairsByPredicate.forEach(
                    (predicate, pairs) ->
                        reads.quadsOf(predicate, pairs, quad -> quads.add(memory.hold(quad)))));
        for (Quad quad : quads) {
          note(
              slice(quad.subject()),
              slice(quad.predicate()),
              slice(quad.object()),
              slice(quad.graph()));
        }
      }
      pairsByPredicate.clear();
      size = 0;
      bytes = 0;
    }
  }

  private static Slice slice(Term term) {
    return new Slice().set(term);
  }

  @Override
  public void close() {
    triples.close();
    found.close();
  }
}
