package dev.hindsight.update;

import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.query.PseudoGraphs;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.jena.sparql.modify.request.Target;
import org.apache.jena.sparql.modify.request.UpdateAdd;
import org.apache.jena.sparql.modify.request.UpdateBinaryOp;
import org.apache.jena.sparql.modify.request.UpdateCreate;
import org.apache.jena.sparql.modify.request.UpdateData;
import org.apache.jena.sparql.modify.request.UpdateDataInsert;
import org.apache.jena.sparql.modify.request.UpdateDropClear;
import org.apache.jena.sparql.modify.request.UpdateLoad;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.sparql.modify.request.UpdateMove;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;

/** One attempt at an update: applies its operations, in order, to its pending changes. */
final class UpdateRun {
  private static final int QUADS_PER_SLICE = 2048;

  /** The last operation holds no more than this before its changes overflow. */
  private static final long HELD_BYTES = 16 << 20;

  /**
   * From then on they are passed on in pieces that die young, and stay in the processor's cache.
   */
  private static final long PASSED_BYTES = 512 << 10;

  private final UpdateContext context;
  private final Store store;
  private final Pending pending;
  private final boolean namesStore;
  private final Overflow overflow;
  private final PseudoGraphs pseudoGraphs;

  /** Those that the present operation's WHERE reads, with null for any. */
  private final Set<@Nullable Term> readPredicates = new HashSet<>();

  /** Whether the default graph has been put back, so that further inserts must be told apart. */
  private boolean notesInserts;

  private boolean last;
  private int handled;

  UpdateRun(UpdateContext context, Pending pending, Overflow overflow) {
    this.context = context;
    this.overflow = overflow;
    this.pending = pending;
    pseudoGraphs = new PseudoGraphs(context::holdsTriples);
    store = context.store();
    namesStore = context.namesStore();
  }

  void apply(DataUpdates.Operation operation) {
    readPredicates.clear();
    for (Quad quad : operation.quads()) {
      pending.hold(quad);

      pace();
    }
    if (operation.insert()) {
      insert(operation.quads());
    } else {
      delete(operation.quads(), true);
    }
  }

  void apply(Update operation, boolean isLast) {
    last = isLast;
    Fiber.maybeYield();
    context.check();
    switch (Modification.spelledOut(operation)) {
      case UpdateData data -> {
        List<Quad> quads = new ArrayList<>();
        new Template(data.getQuads(), Template.NO_GRAPH, new ArrayList<>())
            .fill(new Term[0], quads::add);
        if (quads.size() < data.getQuads().size()) {
          throw new HindsightException(ErrorCode.BAD_DATA, "a literal cannot be a subject");
        }
        apply(new DataUpdates.Operation(data instanceof UpdateDataInsert, quads));
      }
      case UpdateModify modify -> modify(modify);
      case UpdateDropClear clear -> clear(clear);
      case UpdateCreate create -> create(create);
      case UpdateBinaryOp transfer -> transfer(transfer);
      case UpdateLoad load -> load(load);
      default -> throw new HindsightException(ErrorCode.UNSUPPORTED, "not SPARQL 1.1 Update");
    }
  }

  private void insert(List<Quad> quads) {
    placed(quads, pending::insert);
  }

  private void placed(Collection<Quad> quads, Consumer<Quad> sink) {
    Slice slice = new Slice();
    for (Quad quad : quads) {
      Quad placed = Template.NO_GRAPH.equals(quad.graph()) ? moved(quad, store.graph()) : quad;
      for (Term term : List.of(quad.subject(), quad.predicate(), quad.object(), placed.graph())) {
        String problem = TermRules.problem(slice.set(term));
        if (problem != null) {
          throw new HindsightException(ErrorCode.BAD_DATA, problem);
        }
      }
      if (notesInserts && placed.graph().equals(store.graph())) {
        pending.unplaced().meant(placed);
      }
      sink.accept(placed);
      pace();
    }
  }

  private void delete(List<Quad> quads, boolean onlyRemoves) {
    for (Quad quad : located(quads, onlyRemoves)) {
      pending.delete(quad);
      pace();
    }
  }

  /** Whether a graph is outside the store that the request names. */
  private boolean isSpared(Term graph) {
    if (!namesStore) {
      return false;
    }
    int home = context.catalog().home(graph);
    return home != GraphHomes.NONE && home != store.id();
  }

  /**
   * A triple with no graph goes from every graph that the caller can see it in. An operation that
   * only removes spares other stores than a named one. Any other would then be applied in part, so
   * it is left for the commit to refuse.
   */
  private List<Quad> located(Collection<Quad> quads, boolean onlyRemoves) {
    List<Quad> found = new ArrayList<>();
    if (quads.isEmpty()) {
      return found;
    }
    Map<Term, Set<List<Term>>> anywhere = new LinkedHashMap<>();
    for (Quad quad : quads) {
      if (Template.NO_GRAPH.equals(quad.graph())) {
        anywhere
            .computeIfAbsent(quad.predicate(), _ -> new LinkedHashSet<>())
            .add(List.of(quad.subject(), quad.object()));
      } else {
        found.add(quad);
      }
      pace();
    }
    found.stream()
        .map(Quad::graph)
        .filter(PseudoGraphs::include)
        .distinct()
        .forEach(pseudoGraphs::check);
    anywhere.forEach(
        (predicate, pairs) -> {
          // What a pattern has matched may be millions, and a repair does not compute it again.
          boolean matched = readPredicates.contains(predicate) || readPredicates.contains(null);
          context.quadsOf(
              predicate,
              List.copyOf(pairs),
              quad -> {
                if (matched) {
                  pairs.remove(List.of(quad.subject(), quad.object()));
                }
                if (!(onlyRemoves && isSpared(quad.graph()))) {
                  found.add(pending.hold(quad));
                }
              });

          pairs.forEach(pair -> noteSought(pair.getFirst(), predicate, pair.getLast()));
        });
    return found;
  }

  private void noteSought(Term subject, Term predicate, Term object) {
    pending.unplaced().triple(subject.hash(), predicate.hash(), object.hash());
  }

  private void pace() {
    if (++handled % QUADS_PER_SLICE == 0) {
      Fiber.pass();
      context.check();
    }
  }

  private void modify(UpdateModify modify) {
    Modification parts = Modification.of(modify, context.dataset());
    pseudoGraphs.check(parts.where().shape(), parts.where().parameters(), parts.dataset());
    readPredicates.clear();
    Pattern.allOf(parts.where().shape())
        .forEach(pattern -> readPredicates.add(pattern.predicate(parts.where().parameters())));
    Found found = new Found(!modify.hasInsertClause());
    Set<Term> named = parts.deleted().fixedGraphs();
    context.select(
        parts.where(),
        parts.dataset(),
        solution -> {
          parts
              .deleted()
              .fill(
                  solution,
                  quad -> {
                    if (!found.onlyRemoves
                        || named.contains(quad.graph())
                        || !isSpared(quad.graph())) {
                      found.delete(quad);
                    }
                  });
          parts.inserted().fill(solution, found::insert);
        });
    found.apply();
  }

  /** What one operation has found to change. None of it shows until its reading is over. */
  private final class Found {
    private final Set<Quad> deletes = new LinkedHashSet<>();
    private final Set<Quad> inserts = new LinkedHashSet<>();
    private final long heldBefore = pending.held();
    private final boolean onlyRemoves;

    Found(boolean onlyRemoves) {
      this.onlyRemoves = onlyRemoves;
    }

    void delete(Quad quad) {
      gather(deletes, quad);
    }

    void insert(Quad quad) {
      gather(inserts, quad);
    }

    private void gather(Set<Quad> quads, Quad quad) {
      if (quads.add(quad)) {
        pending.hold(quad);
      }
      if (last && pending.held() - heldBefore > (overflow.hasBegun() ? PASSED_BYTES : HELD_BYTES)) {
        overflow();
      }
    }

    boolean isEmpty() {
      return deletes.isEmpty() && inserts.isEmpty() && !overflow.hasBegun();
    }

    private void overflow() {
      List<Quad> placed = new ArrayList<>();
      placed(inserts, placed::add);
      overflow.add(located(deletes, onlyRemoves), placed);
      deletes.clear();
      inserts.clear();
      pending.release(heldBefore);
    }

    void apply() {
      if (overflow.hasBegun()) {
        overflow();
      } else {
        UpdateRun.this.delete(List.copyOf(deletes), onlyRemoves);
        placed(inserts, pending::insert);
      }
    }
  }

  private void clear(UpdateDropClear clear) {
    Target target = clear.getTarget();
    if (!target.isAll() && !target.isAllNamed()) {
      // Clients begin the replacement of any graph with DROP SILENT.
      if (!clear.isSilent()) {
        pseudoGraphs.check(graphOf(target));
      }
      pending.clear(Set.of(graphOf(target)));
      return;
    }
    long stores = context.readableStores() & (namesStore ? store.mask() : Query.ALL_STORES);
    GraphHomes homes = context.graphNames(stores);
    pending.unplaced().namedGraphs();
    long unlisted = homes.claimants() & stores;
    Set<Term> graphs = new LinkedHashSet<>();
    if (target.isAllNamed()
        && (unlisted & store.mask()) != 0
        && homes.claims().stream().noneMatch(claim -> claim.store() == store.id())) {
      // Asking the store for its names spares writing its default graph again.
      graphs.addAll(context.concealedGraphs(store.id()));
      unlisted &= ~store.mask();
    }
    long listed = stores & ~unlisted;
    homes
        .listed()
        .forEach(
            (graph, home) -> {
              if ((listed >>> home & 1) != 0 && !Digests.isDigest(graph)) {
                graphs.add(graph);
              }
              pace();
            });
    pending.inserted().stream()
        .map(Quad::graph)
        .filter(graph -> !isSpared(graph))
        .forEach(graphs::add);
    // The change stream cannot tell an own graph that is emptied from one that is written again.
    Store.idsIn(unlisted & ~(target.isAllNamed() ? store.mask() : 0))
        .forEach(id -> pending.unplaced().graph(context.catalog().layout().store(id).graph()));
    if (target.isAllNamed()) {
      graphs.remove(store.graph());
      if ((unlisted & store.mask()) != 0) {
        putBackDefaultGraph();
      }
    }
    pending.clear(graphs);
    pending.empty(unlisted, homes);
  }

  /** Writes it again, since its store is about to be emptied as a whole. */
  private void putBackDefaultGraph() {
    if (!notesInserts) {
      pending.unplaced().putBack(store.graph());
      for (Quad quad : pending.insertedIn(store.graph())) {
        pending.unplaced().meant(quad);
        pace();
      }
    }
    notesInserts = false;
    copies(store.graph(), store.graph()).apply();
    notesInserts = true;
  }

  private Found copies(Term source, Term target) {
    Found copies = new Found(false);
    context.triplesOf(source, target, copies::insert);
    return copies;
  }

  private Term graphOf(Target target) {
    return target.isDefault() ? store.graph() : TermRules.iri(target.getGraph().getURI());
  }

  private void create(UpdateCreate create) {
    Term graph = TermRules.iri(create.getGraph().getURI());
    if (!create.isSilent() && context.holdsTriples(graph)) {
      throw new HindsightException(ErrorCode.CONFLICT, "the graph " + graph + " exists already");
    }
    if (namesStore) {
      pending.assign(graph, store);
    }
  }

  private void transfer(UpdateBinaryOp transfer) {
    Term source = graphOf(transfer.getSrc());
    Term target = graphOf(transfer.getDest());
    if (source.equals(target)) {
      return;
    }
    pseudoGraphs.check(source);
    Found copies = copies(source, target);
    if (copies.isEmpty() && !transfer.getSrc().isDefault()) {
      if (transfer.isSilent()) {
        return;
      }
      throw new HindsightException(ErrorCode.BAD_REQUEST, "there is no graph " + source);
    }
    if (!(transfer instanceof UpdateAdd)) {
      pending.clear(transfer instanceof UpdateMove ? Set.of(source, target) : Set.of(target));
    }
    copies.apply();
  }

  private void load(UpdateLoad load) {
    Term graph = load.getDest() == null ? Template.NO_GRAPH : Nodes.term(load.getDest());
    List<Quad> quads;
    try {
      quads = context.load(load.getSource(), graph);
    } catch (HindsightException failure) {
      // SILENT excuses the document, not the gateway's own limits.
      if (load.isSilent()
          && Set.of(
                  ErrorCode.ADDRESS_NOT_ALLOWED,
                  ErrorCode.SERVICE_FAILED,
                  ErrorCode.BAD_DATA,
                  ErrorCode.UNSUPPORTED_MEDIA_TYPE)
              .contains(failure.code())) {
        return;
      }
      throw failure;
    }
    insert(quads);
  }

  private static Quad moved(Quad quad, Term graph) {
    return new Quad(quad.subject(), quad.predicate(), quad.object(), graph);
  }
}
