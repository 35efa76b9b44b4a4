package dev.hindsight.views;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Deadline;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Pace;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Two stores with views in front, which keep whatever has run once. */
final class ViewedFederation implements AutoCloseable {
  static final String PREFIXES =
      "PREFIX : <urn:x:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";
  static final ViewSettings EAGER =
      new ViewSettings(0, 0, 1, TimeUnit.SECONDS.toNanos(10), 1L << 30);

  final TestFederation stores;
  final Views views;

  /** What each look at an older version is charged. Upkeep takes such looks; a plain run none. */
  volatile long olderVersionNanos;

  /** What each look at any version is charged. */
  volatile long readNanos;

  /** The pace of the fiber that last read the copy. */
  volatile @Nullable Pace readerPace;

  private final QueryEngine engine;
  private final ServingCopy copy;
  private Collection<Quad> carried = List.of();

  record Answer(List<List<Term>> rows, boolean fromView) {}

  ViewedFederation(Path folder, ViewSettings settings) {
    stores = new TestFederation(folder, 1, 1);
    engine = new QueryEngine(stores, Endpoints.NONE);
    ServingCopy whole = stores.copy(Coverage.ALL);

    copy =
        at -> {
          readerPace = Fiber.pace();
          if (readNanos > 0) {
            Fiber.charge(readNanos);
          }
          if (at.version() >= stores.catalog().version()) {
            return whole.at(at);
          }
          Fiber.charge(olderVersionNanos);
          return isGivenUp(at) ? ServingCopy.State.NONE : whole.at(at);
        };
    views = new Views(this::runPlainly, engine, _ -> 1000, settings);
    views.jumped(stores.catalog());
    stores.listen(
        (record, after) -> {
          Encoder change = new Encoder();
          // Views do not tell inserts from deletes.
          ShardChange.of(List.of(), List.of(), List.copyOf(carried)).encode(change);
          List<ShardBatch> batches =
              IntStream.of(record.shards())
                  .mapToObj(
                      shard ->
                          new ShardBatch(
                              shard, new WritePart(change.toBytes(), List.of(), List.of())))
                  .toList();
          views.changed(
              carried.isEmpty() ? record : record.carrying(ShardBatch.encode(batches)), after);
        });
  }

  /** The copy gives up every third of the older versions, which the stores then stand in for. */
  static boolean isGivenUp(Catalog older) {
    return older.version() % 3 == 0;
  }

  static Term iri(String name) {
    return Term.iri("urn:x:" + name);
  }

  static Quad quad(int store, String subject, String predicate, Term object) {
    return new Quad(iri(subject), iri(predicate), object, Term.iri("urn:store:s" + store));
  }

  /**
   * A write whose quads travel in its record, unless it is {@code bulk}, as a load or a rollback.
   */
  void write(int store, Collection<Quad> quads, boolean insert, boolean bulk) {
    carried = bulk ? List.of() : quads;
    if (insert) {
      stores.insert(store, quads);
    } else {
      stores.delete(store, quads);
    }
    carried = List.of();
  }

  Query query(String text, Catalog at, long mask) {
    ParsedQuery parsed = Queries.parse(PREFIXES + text, null);
    return new Query(
            parsed.shape(),
            parsed.parameters(),
            parsed.dataset(),
            at,
            mask,
            Deadline.afterMillis(120_000),
            false,
            true,
            null)
        .on(copy);
  }

  /** Asks at the newest version, and checks the answer. */
  Answer ask(String text) {
    return ask(text, stores.catalog(), Query.ALL_STORES);
  }

  Answer ask(String text, Catalog at, long mask) {
    Query query = query(text, at, mask);
    Answer answer = answer(views, query);
    Answer plain = answer(this::runPlainly, query);
    boolean ordered = text.matches("[^}]*(?:}[^}]*)*?ORDER BY[^}]*");
    assertEquals(
        lines(plain, ordered),
        lines(answer, ordered),
        () -> text + " at " + at.version() + " of stores " + mask);
    return answer;
  }

  long entriesRead() {
    return engine.metrics().get("hindsight_work_entries_total").longValue();
  }

  long metric(String name) {
    return views.metrics().get("hindsight_" + name).longValue();
  }

  private static List<String> lines(Answer answer, boolean ordered) {
    Stream<String> lines = answer.rows.stream().map(Object::toString);
    return (ordered ? lines : lines.sorted()).toList();
  }

  Answer answer(QueryRunner runner, Query query) {
    TestFederation.Rows rows = new TestFederation.Rows();
    boolean[] fromView = {false};
    ResultSink sink =
        new ResultSink() {
          @Override
          public void served(Served by) {
            fromView[0] = by == Served.VIEW;
          }

          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            rows.rows(columns, count, terms);
          }

          @Override
          public boolean reset() {
            return rows.reset();
          }
        };
    return Fiber.await(
        Fiber.start(
            stores.loops().next(),
            () -> {
              runner.run(query, sink);
              return new Answer(rows.all, fromView[0]);
            }));
  }

  private void runPlainly(Query query, ResultSink sink) {
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    PreparedPlan plan =
        new PreparedPlan(
            blocks,
            Optimizer.choose(blocks, query.catalog(), ShapeClass.ON_COPY, Estimates.CATALOG));
    engine.run(query, plan, Double.POSITIVE_INFINITY, sink);
  }

  @Override
  public void close() {
    stores.close();
  }
}
