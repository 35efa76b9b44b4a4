package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.wire.Fiber;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Fails a query that needs a store whose data is past its greatest age. It needs the store if one
 * of its patterns names a graph of that store, or a predicate that the store has. Before its first
 * refresh it may yet get any predicate, and from a dump any graph that has no store.
 */
public record AgeGate(QueryRunner next, StatusBoard board) implements QueryRunner {
  /** The header by which a backup asks for an export of the stores as they are. */
  public static final AsciiString ANY_AGE = AsciiString.cached("Hindsight-Any-Age");

  /** For a read that copies or lists what is stored, and so answers no question from it. */
  public static QueryRunner behind(QueryRunner runner) {
    return runner instanceof AgeGate gate ? gate.next : runner;
  }

  @Override
  public void run(Query query, ResultSink sink) {
    check(query);
    next.run(query, sink);
  }

  public void check(Query query) {
    for (Source source : Source.allIn(query.catalog())) {
      if (source.order().maxAge() != null && isTooOld(source) && needs(query, source)) {
        requireRefreshed(query, source);
      }
    }
  }

  @Override
  public boolean awaitOthers(Query query) {
    return next.awaitOthers(query);
  }

  private boolean isTooOld(Source source) {
    return board
        .of(source)
        .isOlderThan(requireNonNull(source.order().oldest()), ScaledTime.nanos());
  }

  /** A refresh may have ended since this gateway last asked. */
  private void requireRefreshed(Query query, Source source) {
    Fiber.await(board.ask(source.gateway()));
    if (isTooOld(source) && needs(query, source)) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "store %s has not been refreshed from its source within %s; 'hindsight source list' says why"
              .formatted(source.store(), source.order().maxAge()));
    }
  }

  /** A write that makes a graph gives it its store, whatever a dump may have. */
  private static boolean createsGraph(Query query) {
    return query.transaction() != null && query.shape().equals(Lookups.existence().shape());
  }

  private boolean needs(Query query, Source source) {
    Catalog catalog = query.catalog();
    long store = source.storeIn(catalog).mask();
    // A standby has its data from the primary, and never asks the source.
    if ((query.stores() & store) == 0 || Standby.isFollowing(catalog)) {
      return false;
    }
    boolean unknown = board.of(source).fresh() == null;
    boolean anyGraph = unknown && source.order().dump() != null && !createsGraph(query);
    for (Pattern pattern : Pattern.allOf(query.shape())) {
      List<Term> graphs = pattern.graphs(query);
      Term predicate = pattern.predicate(query.parameters());
      if (graphs != null
          ? graphs.stream()
              .anyMatch(
                  graph ->
                      (catalog.holders(graph) & store) != 0
                          || (anyGraph && catalog.home(graph) == GraphHomes.NONE))
          : unknown || predicate == null || (catalog.summary().stores(predicate) & store) != 0) {
        return true;
      }
    }
    return false;
  }
}
