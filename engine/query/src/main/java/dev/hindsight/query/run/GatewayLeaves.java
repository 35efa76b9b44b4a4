package dev.hindsight.query.run;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.HashJoinOperator;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import dev.hindsight.query.Query;
import dev.hindsight.query.Transaction;
import dev.hindsight.query.plan.Leaves;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the operators that reach beyond the gateway. */
final class GatewayLeaves implements Leaves {
  /** Past so many, one pass over all quads is quicker than a request for each graph. */
  private static final int MOST_PROBED_GRAPHS = 256;

  /** All the subjects or all the objects that some stores have with a predicate, for a key. */
  private record Lists(Operand predicate, boolean bySubject, long stores) {}

  private final Catalog catalog;

  /**
   * One object for each kind, under which a run keeps such lists for all patterns that need them.
   */
  private final Map<Lists, Object> lists = new HashMap<>();

  GatewayLeaves(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public RemoteOperator remote(Dispatch dispatch) {
    Fragment fragment = dispatch.fragment();
    if (fragment.plan() instanceof Plan.Match match
        && match.subject() instanceof Operand.Variable(int subject)
        && !(match.predicate() instanceof Operand.Variable)
        && match.object() instanceof Operand.Variable(int object)
        && match.graph() == null
        && !match.firstOnly()
        && subject != object
        && fragment.keys().length == 1
        && fragment.outputs().length == 1
        && fragment.keys()[0] != fragment.outputs()[0]
        && !fragment.distinct()
        && !dispatch.subjects().areDisjoint()) {
      Lists kind = new Lists(match.predicate(), fragment.keys()[0] == subject, dispatch.stores());
      return new RemoteOperator(
          catalog, dispatch, false, lists.computeIfAbsent(kind, _ -> new Object()));
    }
    return new RemoteOperator(catalog, dispatch, false);
  }

  @Override
  public Operator step(Dispatch dispatch, int mostNodes) {
    return new StepOperator(catalog, remote(dispatch), mostNodes);
  }

  @Override
  public Operator starBranch(long stores, @Nullable Operand key, boolean shared, Operator body) {
    return new StarBranch(stores, key, shared, body);
  }

  @Override
  public Operator listsOrChecks(List<Dispatch> kinds, Dispatch checks) {
    return new CheckOperator(kinds.stream().map(this::remote).toList(), remote(checks));
  }

  @Override
  public Operator merging(Dispatch dispatch, Merging merging) {
    return new MergingOperator(catalog, dispatch, merging);
  }

  @Override
  public Operator gathering(
      Operator rows, int[] slots, int[] keys, Operator onAll, Operator otherwise) {
    return new GatheringOperator(rows, slots, keys, onAll, otherwise);
  }

  @Override
  public Operator intersection(Dispatch first, Dispatch second, Closing closing) {
    return new IntersectionOperator(remote(first), remote(second), closing);
  }

  @Override
  public Operator overlay(Dispatch stored, boolean named, int originSlot) {
    return new OverlayOperator(
        new RemoteOperator(catalog, stored, !named), stored.fragment().keys(), named, originSlot);
  }

  @Override
  public Operator graphNames(int slot, Operator probe, Operator scan) {
    Operator names = possibleNames(slot);
    return (run, input, sink) ->
        areMany(((QueryRun) run).query())
            ? scan.run(run, input, sink)
            : names.run(run, input, named -> probe.run(run, named, sink));
  }

  private static boolean areMany(Query query) {
    long unlisted = query.catalog().homes().claimants() | query.catalog().unplaced();
    return (query.dataset().namedGraphs() == null && (unlisted & query.stores()) != 0)
        || candidates(query).limit(MOST_PROBED_GRAPHS + 1).count() > MOST_PROBED_GRAPHS;
  }

  private static Operator possibleNames(int slot) {
    return new HashJoinOperator(
        (run, unit, sink) -> {
          Query query = ((QueryRun) run).query();
          Transaction transaction = query.transaction();
          if (transaction != null && query.dataset().namedGraphs() == null) {
            transaction.readGraphNames();
          }
          int[] names =
              candidates(query)
                  .distinct()
                  .mapToInt(
                      graph -> {
                        run.passed(1);
                        return run.terms().intern(graph);
                      })
                  .toArray();
          return new Batch(unit.with(slot, names).columns(), names.length).pushTo(sink);
        },
        new int[] {slot});
  }

  @Override
  public Operator service(Algebra.Service service, ServiceUse use) {
    return new ServiceOperator(service, use);
  }

  private static Stream<Term> candidates(Query query) {
    List<Term> named = query.dataset().namedGraphs();
    if (named != null) {
      return named.stream();
    }
    Transaction transaction = query.transaction();
    return Stream.concat(
        query.catalog().homes().listed().entrySet().stream()
            .filter(home -> (query.stores() >>> home.getValue() & 1) != 0)
            .map(Map.Entry::getKey),
        transaction == null ? Stream.empty() : transaction.inserted().stream().map(Quad::graph));
  }
}
