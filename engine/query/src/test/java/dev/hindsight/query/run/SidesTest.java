package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joins that are held to a bad written order still do work in proportion to their data. */
class SidesTest {
  private static final int REPORTS = 20_000;
  private static final int EFFECTS = 1_000;
  private static final int DRUGS = 40;
  private static final int PAPERS = 30_000;

  private static TestFederation stores;

  @BeforeAll
  static void load(@TempDir Path folder) {
    List<Quad> quads = new ArrayList<>();
    for (int i = 0; i < REPORTS; i++) {
      quads.add(quad(0, "r" + i, "at", "centre"));
      quads.add(quad(0, "r" + i, "reaction", "e" + i % EFFECTS));
    }
    for (int i = 0; i < EFFECTS; i++) {
      quads.add(quad(0, "e" + i, "under", "group" + i % 100));
      quads.add(quad(0, "group" + i % 100, "in", "basket" + i % 2));
    }
    for (int i = 0; i < DRUGS * EFFECTS / 2; i++) {
      quads.add(quad(0, "d" + i % DRUGS, "of", "class"));
      quads.add(quad(0, "d" + i % DRUGS, "causes", "e" + i / DRUGS));
    }
    // Two webs, so that half of the papers on the drug do not lead to the first one.
    for (int i = 0; i < PAPERS; i++) {
      quads.add(quad(0, "p" + i, "cites", "p" + (i + 2) % PAPERS));
      quads.add(quad(0, "p" + i, "cites", "p" + (7919 * i + 4) % PAPERS));
      quads.add(quad(0, "p" + i, "rank", "k" + 7919 * i % PAPERS));
      quads.add(quad(0, "p" + i, "on", i % 101 == 0 ? "drug" : "other"));
    }
    stores = new TestFederation(folder, 1);
    stores.insert(0, quads);
    stores.settleCopy();
  }

  @AfterAll
  static void close() {
    stores.close();
  }

  @Test
  void aSideThatNothingReadsMakesNoRowTwice() {
    String where = "{ ?r :at :centre ; :reaction ?e . ?d :of :class ; :causes ?e }";
    Work counted = work("(COUNT(*) AS ?n) " + where, DRUGS * REPORTS / 2);
    assertTrue(counted.rows() < 8 * REPORTS, counted::toString);
    Work distinct = work("(COUNT(DISTINCT ?r) AS ?n) " + where, REPORTS / 2);
    assertTrue(distinct.rows() < 8 * REPORTS, distinct::toString);
  }

  @Test
  void aPathMayEndASide() {
    String where = "{ ?r :at :centre ; :reaction ?e . ?g :in :basket0 . ?e :under+ ?g }";
    Work work = work("(COUNT(DISTINCT ?r) AS ?n) " + where, REPORTS / 2);
    assertTrue(work.rows() < 8 * REPORTS, work::toString);
  }

  @Test
  void rowsThatShareAnEndAreDecidedByOneWalk() {
    Work work = work("(COUNT(*) AS ?n) { ?p :on :drug . ?p :cites+ :p0 }", 149);
    assertTrue(work.rows() < 3 * PAPERS, work::toString);
  }

  @Test
  void aFirstPageFetchesItsSortKeyBeforeDearSteps() {
    String page =
        "?p { ?p :on :other OPTIONAL { ?p :cites ?q . ?q :cites ?s } ?p :rank ?k } ORDER BY ?k LIMIT 5";
    Work work = work("(COUNT(*) AS ?n) { SELECT " + page + " }", 5);
    assertTrue(work.probes() < 1.5 * PAPERS, work::toString);
  }

  /**
   * The work of a count whose steps are planned in their written order, with paths last and walked
   * back.
   */
  private static Work work(String select, long count) {
    Query query =
        stores
            .query(Queries.parse("PREFIX : <urn:x:> SELECT " + select, null))
            .on(stores.copy(Coverage.ALL));
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    List<List<Choices.Move>> written =
        Optimizer.choose(blocks, query.catalog(), ShapeClass.ON_COPY, Estimates.CATALOG)
            .blocks()
            .stream()
            .map(
                moves ->
                    moves.stream()
                        .sorted(Comparator.comparingInt(move -> placeIn(select, blocks, move)))
                        .map(
                            move ->
                                isPath(blocks, move) ? move.by(Choices.Method.BIND_OBJECT) : move)
                        .toList())
            .toList();
    TestFederation.Rows rows = new TestFederation.Rows();
    Work work =
        new QueryEngine(stores, Endpoints.NONE)
            .run(
                query,
                new PreparedPlan(blocks, new Choices(written, 0, 1 << 20)),
                Double.POSITIVE_INFINITY,
                rows)
            .work();
    assertEquals(String.valueOf(count), rows.all.getFirst().getFirst().text());
    return work;
  }

  private static int placeIn(String text, QueryBlocks blocks, Choices.Move move) {
    Pattern pattern = blocks.pattern(move.step().item());
    if (blocks.describe(move.step().item()).equals("OPTIONAL")) {
      return text.indexOf("OPTIONAL");
    }
    return pattern == null
        ? text.length() + move.position()
        : text.indexOf(pattern.fixedPredicate().text().substring("urn:x".length()) + " ");
  }

  private static boolean isPath(QueryBlocks blocks, Choices.Move move) {
    return blocks.describe(move.step().item()).startsWith("PATH");
  }
}
