package dev.hindsight.conformance.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.ParsedQuery.Place;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Asks each {@link RewriteForm} of many-to-many data under random plans: from the stores and beside
 * a copy, with rights to all stores or some, now and at a past version. Every answer must be the
 * {@link Specification}'s, and in plain worlds that of RDF4J or Jena too. Each form must really
 * take its shortcuts.
 *
 * <p>{@code -Dworlds=N} sets the length of the run, and {@code -Dforms=A,B} picks forms.
 */
class RewriteDifferentialTest {
  private static final int QUERIES_PER_FORM = 6;
  private static final int MAX_REPORTED = 8;

  /** Both judges have faults, so in one of so many cases they may both differ. */
  private static final int CASES_PER_DISPUTE = 100;

  private static final String ON_TABLES = "fragments on the stores' tables";
  private static final String SPLIT = "with a disjunction split";
  private static final String SPELLED = "with an IRI looked up by its text";

  /** The data that a query may read, and how the engine is told so. */
  private record Sight(World world, Catalog catalog, long stores) {}

  private final Map<RewriteForm, Map<Shortcut, Long>> taken = new EnumMap<>(RewriteForm.class);
  private final Map<String, Integer> tallies = new TreeMap<>();
  private final List<String> failures = new ArrayList<>();
  private final List<String> disputes = new ArrayList<>();
  @TempDir Path folder;

  @Test
  void everyShortcutHasAForm() {
    assertEquals(
        EnumSet.allOf(Shortcut.class),
        Stream.of(RewriteForm.values())
            .flatMap(form -> form.shortcuts.stream())
            .collect(Collectors.toSet()));
  }

  @Test
  void everyRewriteRunsAndGivesTheSpecifiedAnswer() {
    String named = System.getProperty("forms");
    (named == null
            ? Stream.of(RewriteForm.values())
            : Stream.of(named.split(",")).map(RewriteForm::valueOf))
        .forEach(form -> taken.put(form, new EnumMap<>(Shortcut.class)));
    long first = 1000 * Long.getLong("seed", 1);
    for (int world = 0; world < Integer.getInteger("worlds", 16); world++) {
      world(first + world);
    }
    System.out.println(tallies + "\n" + taken + "\n" + shortest(disputes));
    assertTrue(
        failures.isEmpty(), () -> failures.size() + " wrong answers:\n" + shortest(failures));
    assertTrue(
        disputes.size() <= 1 + tallies.get("judged") / CASES_PER_DISPUTE, () -> shortest(disputes));
    assertTrue(tallies.get(ON_TABLES) > 0, tallies::toString);
    if (taken.containsKey(RewriteForm.LOOK_UPS)) {
      assertTrue(tallies.containsKey(SPLIT) && tallies.containsKey(SPELLED), tallies::toString);
    }
    taken.forEach(
        (form, own) ->
            assertTrue(own.keySet().containsAll(form.shortcuts), form + " took only " + own));
  }

  private static String shortest(List<String> reports) {
    return reports.stream()
        .sorted(Comparator.comparingInt(report -> report.indexOf("\nexpected")))
        .limit(MAX_REPORTED)
        .collect(Collectors.joining("\n\n"));
  }

  private void world(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    World drawn = World.drawManyToMany(random, seed % 2 == 0);
    World all = seed % 8 == 1 || seed % 8 == 6 ? drawn.bySubject() : drawn;
    World before = all.where(_ -> random.nextInt(8) > 0);
    World now = all.where(quad -> !before.quads().contains(quad) || random.nextInt(8) > 0);
    // One shard in all runs whole queries, and others have the gateway join.
    int[] shards =
        seed % 4 == 3
            ? new int[] {1}
            : random.ints(1 + random.nextInt(World.GRAPHS), 1, 3).toArray();
    try (TestFederation federation =
        TestFederation.withUnlikeReplicas(folder.resolve("world-" + seed), shards)) {
      before.quads().stream()
          .collect(
              Collectors.groupingBy(
                  quad -> storeOf(quad, shards.length), TreeMap::new, Collectors.toList()))
          .forEach(federation::insert);
      Catalog past = federation.catalog();
      // After writes of one quad each, the copy still has the past version.
      for (Quad quad : all.quads()) {
        if (!before.quads().contains(quad)) {
          federation.insert(storeOf(quad, shards.length), List.of(quad));
        } else if (!now.quads().contains(quad)) {
          federation.delete(storeOf(quad, shards.length), List.of(quad));
        }
      }
      if (seed % 3 == 0) {
        federation.settleCopy();
      }
      Sight whole = new Sight(now, federation.catalog(), Query.ALL_STORES);
      for (RewriteForm form : taken.keySet()) {
        // A form's queries stay the same when other forms are added.
        Random own = new Random(new SplittableRandom(seed).nextLong() + form.name().hashCode());
        Map<Shortcut, Long> earlier = new EnumMap<>(Shortcut.class);
        Stream.of(Shortcut.values())
            .forEach(each -> earlier.put(each, federation.timesTaken(each)));
        for (int i = 0; i < QUERIES_PER_FORM; i++) {
          RandomQuery.Drawn query = form.draw(own);
          long stores = own.nextBoolean() ? Query.ALL_STORES : ~(1L << own.nextInt(shards.length));
          boolean isPast = stores == Query.ALL_STORES || own.nextBoolean();
          Sight other =
              new Sight(
                  (isPast ? before : now)
                      .where(quad -> (stores >>> storeOf(quad, shards.length) & 1) != 0),
                  isPast ? past : federation.catalog(),
                  stores);
          SplittableRandom plans = new SplittableRandom(own.nextLong());
          check(federation, whole, query, plans, form, seed);
          check(federation, other, query, plans, form, seed);
          // Both judges let a path between variables match a term that the graph lacks.
          if (now.isPlain() && form != RewriteForm.GRAPHS && !query.text().contains(":absent")) {
            judge(now, query, seed);
          }
        }
        earlier.forEach(
            (each, times) -> {
              long more = federation.timesTaken(each) - times;
              if (more > 0) {
                taken.get(form).merge(each, more, Long::sum);
              }
            });
      }
      tallies.merge(ON_TABLES, (int) federation.servedByTables(), Integer::sum);
    }
  }

  private static int storeOf(Quad quad, int stores) {
    return IntStream.range(0, World.GRAPHS).mapToObj(World::graph).toList().indexOf(quad.graph())
        % stores;
  }

  private void check(
      TestFederation federation,
      Sight sight,
      RandomQuery.Drawn query,
      SplittableRandom plans,
      RewriteForm form,
      long seed) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    ParsedQuery written = asWritten(query);
    List<List<Term>> specified = Specification.answer(sight.world, written).orElse(null);
    if (count(Algebra.Union.class, parsed) > count(Algebra.Union.class, written)) {
      tallies.merge(SPLIT, 1, Integer::sum);
    } else if (count(Algebra.Extend.class, parsed) > count(Algebra.Extend.class, written)) {
      tallies.merge(SPELLED, 1, Integer::sum);
    }
    tallies.merge(
        specified == null ? "too large" : specified.isEmpty() ? "with no rows" : "with rows",
        1,
        Integer::sum);
    if (specified == null) {
      return;
    }
    String expected = Specification.text(asRead(parsed, specified), query.ordered());
    List<Query> ways =
        new ArrayList<>(
            Collections.nCopies(form.plansOnStores(), federation.query(parsed, sight.stores)));
    ways.add(federation.onSomeCopy(parsed, sight.stores, plans));
    Query onCopy = federation.query(parsed, sight.stores).on(federation.copy(Coverage.ALL));
    ways.addAll(Collections.nCopies(form.plansOnCopy(), onCopy));
    for (Query asked : ways) {
      String actual =
          query.outcome(
              () ->
                  asRead(
                      parsed,
                      federation.select(asked.replay(sight.catalog, asked.deadline()), plans)));
      if (!actual.equals(expected)) {
        failures.add(
            "world %d at version %d in stores %x: %s\nexpected %s\nbut got  %s\n%s"
                .formatted(
                    seed,
                    sight.catalog.version(),
                    sight.stores,
                    query.text(),
                    expected,
                    actual,
                    sight.world));
        return;
      }
    }
  }

  /** The query with filters that mean the same, and that the translator makes no look-ups of. */
  private static ParsedQuery asWritten(RandomQuery.Drawn query) {
    return Queries.parse(query.text().replace("FILTER(", "FILTER(false || "), null);
  }

  private static long count(Class<? extends Algebra> operator, ParsedQuery query) {
    return query.shape().root().parts().filter(operator::isInstance).count();
  }

  /**
   * What a caller makes of some solutions: a template's triples, the resources to describe, or all.
   */
  private static List<List<Term>> asRead(ParsedQuery parsed, List<List<Term>> rows) {
    Stream<List<Term>> read =
        switch (parsed.form()) {
          case DESCRIBE ->
              rows.stream().flatMap(List::stream).map(Collections::singletonList).distinct();
          case CONSTRUCT ->
              rows.stream()
                  .flatMap(
                      row ->
                          parsed.template().stream()
                              .map(
                                  triple ->
                                      Stream.of(
                                              triple.subject(), triple.predicate(), triple.object())
                                          .map(
                                              place ->
                                                  place instanceof Place.Output(int index)
                                                      ? row.get(index)
                                                      : ((Place.Fixed) place).term())
                                          .toList()))
                  .distinct();
          default -> rows.stream();
        };
    return read.toList();
  }

  private void judge(World world, RandomQuery.Drawn query, long seed) {
    ParsedQuery parsed = asWritten(query);
    List<List<Term>> specified = Specification.answer(world, parsed).orElse(null);
    if (specified == null) {
      return;
    }
    tallies.merge("judged", 1, Integer::sum);
    String expected = Specification.text(specified, query.ordered());
    if (!query
        .outcome(() -> Judges.rdf4j(world, query.withoutDataset(), parsed))
        .equals(expected)) {
      String jena = query.outcome(() -> Judges.jena(world, query.withoutDataset(), parsed));
      if (!jena.equals(expected)) {
        disputes.add(
            "world %d: %s\nexpected %s\nJena has %s".formatted(seed, query.text(), expected, jena));
      }
    }
  }
}
