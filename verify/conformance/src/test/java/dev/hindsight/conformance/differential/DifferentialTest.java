package dev.hindsight.conformance.differential;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random queries on random data, spread over stores and shards, under random plans, batch sizes and
 * re-plans. Every answer must be the {@link Specification}'s. In plain worlds RDF4J is asked too,
 * and Jena where RDF4J differs; a case in which both differ is a dispute.
 *
 * <p>{@code -Dworlds=N} sets the length of the run, and {@code -DfirstWorld=N} its first seed.
 * {@code -Dcrowded=N} sets the number of crowded worlds. Every third seed has a second world, with
 * the negative seed, where stores mirror each other.
 */
class DifferentialTest {
  private static final int QUERIES_PER_WORLD = 100;

  /** More queries for each world that the other engines are not asked about. */
  private static final int CORRELATED_PER_WORLD = 30;

  private static final int REWRITTEN_PER_WORLD = Integer.getInteger("rewritten", 20);

  /** Queries that draw or choose. Any answer that one evaluation could give is right. */
  private static final int UNREPEATABLE_PER_WORLD = Integer.getInteger("unrepeatable", 20);

  private static final int SERVICES_PER_WORLD = Integer.getInteger("services", 20);

  private static final int PAGED_PER_WORLD = Integer.getInteger("paged", 8);

  /** Queries with a LATERAL or a path search, in turn. */
  private static final int EXTENDED_PER_WORLD = Integer.getInteger("extended", 24);

  private static final int PLANS_PER_QUERY = 2;

  /** Every sixth seed has another world, of dates and durations, whose seed is this much higher. */
  private static final int TIMED_SEEDS = 1_000_000_000;

  /** The seeds of crowded worlds, for {@link ProductQuery}, are this much higher. */
  private static final int CROWDED_SEEDS = 2_000_000_000;

  private static final int CROWDED_WORLDS = Integer.getInteger("crowded", 2);
  private static final int PRODUCTS_PER_WORLD = 40;

  private static final int MAX_REPORTED = 30;

  /** Worlds in which a long run once found a wrong answer. Every run includes them. */
  private static final int[] ONCE_WRONG = {
    548, 588, 612, 1098, 1419, 1530, 2862, 2973, 8304, 10227, 11172, 11859, 11757, 12033, 12470,
    13948, 17178, 18040, 18561, 19755
  };

  private final Map<String, LongAdder> tallies = new ConcurrentSkipListMap<>();
  private final List<String> failures = Collections.synchronizedList(new ArrayList<>());
  private final List<String> disputes = Collections.synchronizedList(new ArrayList<>());

  @TempDir Path folder;

  @Test
  void everyPlanGivesTheSpecifiedAnswer() throws InterruptedException {
    int first = Integer.getInteger("firstWorld", 0);
    int worlds = Integer.getInteger("worlds", 30);
    try (var threads = Executors.newFixedThreadPool(Integer.getInteger("threads", 2))) {
      List<Callable<Object>> tasks =
          IntStream.concat(
                  IntStream.concat(IntStream.of(ONCE_WRONG), IntStream.range(first, first + worlds))
                      .flatMap(
                          seed -> seed % 3 == 1 ? IntStream.of(seed, -seed) : IntStream.of(seed))
                      .flatMap(
                          seed ->
                              seed % 6 == 2
                                  ? IntStream.of(seed, TIMED_SEEDS + seed)
                                  : IntStream.of(seed)),
                  IntStream.range(first, first + CROWDED_WORLDS).map(seed -> CROWDED_SEEDS + seed))
              .mapToObj(seed -> Executors.callable(() -> attempt(seed)))
              .toList();
      threads.invokeAll(tasks);
    }
    System.out.println(tallies + "\n" + shortest(disputes));
    assertTrue(
        failures.isEmpty(), () -> failures.size() + " wrong answers:\n" + shortest(failures));
    // Both judges have faults, so a few disputes are to be expected. The manual lists their kinds.
    assertTrue(
        disputes.size() <= 1 + tally("agreed by RDF4J").sum() / 1000, () -> shortest(disputes));
  }

  private static String shortest(List<String> reports) {
    return reports.stream()
        .sorted(Comparator.comparingInt(report -> report.indexOf("\nexpected")))
        .limit(MAX_REPORTED)
        .collect(Collectors.joining("\n\n"));
  }

  private LongAdder tally(String name) {
    return tallies.computeIfAbsent(name, _ -> new LongAdder());
  }

  /** A world that throws is one more failure, so that a long run keeps its other findings. */
  private void attempt(int seed) {
    try {
      world(seed);
    } catch (RuntimeException | Error failure) {
      failures.add(
          "world "
              + seed
              + ": "
              + failure
              + " "
              + Stream.of(failure.getStackTrace()).limit(12).toList());
    }
  }

  private void world(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    World world =
        seed >= CROWDED_SEEDS
            ? World.drawCrowded(random)
            : seed >= TIMED_SEEDS ? World.drawTimed(random) : World.draw(random, seed % 3 != 0);
    int[] shards =
        seed < 0
            ? new int[] {1, 1, 1}
            : random.ints(1 + random.nextInt(World.GRAPHS), 1, 4).toArray();
    try (TestFederation federation =
        TestFederation.withUnlikeReplicas(folder.resolve("world-" + seed), shards)) {
      for (int graph = 0; graph < World.GRAPHS; graph++) {
        Term name = World.graph(graph);
        List<Quad> quads = world.quads().stream().filter(it -> it.graph().equals(name)).toList();
        if (!quads.isEmpty()) {
          federation.insert(graph % shards.length, quads);
        }
        if (world.isCrowded() && graph == 2) {
          federation.flush();
        }
      }
      for (int store = 0; seed < 0 && store < shards.length; store++) {
        federation.mirror(store, (store + 1) % shards.length);
      }
      if (world.isCrowded()) {
        for (int i = 0; i < PRODUCTS_PER_WORLD; i++) {
          RandomQuery.Drawn query = new ProductQuery(random).draw();
          check(
              federation,
              world,
              query,
              new SplittableRandom(random.nextLong()),
              "world " + seed + ": " + query.text());
        }
        return;
      }
      int queries =
          QUERIES_PER_WORLD + (world.isPlain() ? 0 : CORRELATED_PER_WORLD + REWRITTEN_PER_WORLD);
      for (int i = 0; i < queries && failures.size() < 500; i++) {
        RandomQuery source = new RandomQuery(random, world);
        RandomQuery.Drawn query =
            i < QUERIES_PER_WORLD
                ? source.draw()
                : i < QUERIES_PER_WORLD + CORRELATED_PER_WORLD
                    ? source.drawCorrelated()
                    : source.drawRewritten();
        String where =
            "world " + seed + ", shards " + Arrays.toString(shards) + ": " + query.text();
        check(federation, world, query, new SplittableRandom(random.nextLong()), where);
      }
      for (int i = 0;
          i < UNREPEATABLE_PER_WORLD + SERVICES_PER_WORLD && failures.size() < 500;
          i++) {
        RandomQuery source = new RandomQuery(random, world);
        RandomQuery.Drawn query =
            i < UNREPEATABLE_PER_WORLD ? source.drawUnrepeatable() : source.drawService();
        checkAllowed(federation, world, query, new SplittableRandom(random.nextLong()), seed);
      }
      for (int i = 0; i < PAGED_PER_WORLD; i++) {
        checkPages(
            federation,
            world,
            new RandomQuery(random, world).drawTied(),
            new SplittableRandom(random.nextLong()),
            seed);
      }
      for (int i = 0; i < EXTENDED_PER_WORLD && failures.size() < 500; i++) {
        RandomQuery source = new RandomQuery(random, world);
        RandomQuery.Drawn query = i % 2 == 0 ? source.drawLateral() : source.drawPathSearch();
        if (isInScope(query)) {
          check(
              federation,
              world,
              query,
              new SplittableRandom(random.nextLong()),
              "world " + seed + ", shards " + Arrays.toString(shards) + ": " + query.text());
        }
      }
    }
  }

  /** Whether it keeps the rule that a LATERAL assigns no variable of its left side. */
  private boolean isInScope(RandomQuery.Drawn query) {
    try {
      Queries.parse(query.text(), null);
      return true;
    } catch (HindsightException refusal) {
      if (!refusal.getMessage().contains("LATERAL")) {
        throw refusal;
      }
      tally("out of scope").increment();
      return false;
    }
  }

  /** Pages that are each served another way must add up to the whole answer, in its order. */
  private void checkPages(
      TestFederation federation,
      World world,
      RandomQuery.Drawn query,
      SplittableRandom plans,
      int seed) {
    ParsedQuery unpaged = Queries.parse(query.text().replace("WINDOW", ""), null);
    List<List<Term>> specified = Specification.answer(world, unpaged).orElse(null);
    if (specified == null) {
      return;
    }
    tally("paged cases").increment();
    List<List<Term>> whole = federation.select(unpaged, plans);
    List<List<Term>> pages = new ArrayList<>();
    int size = 1 + specified.size() / 4;
    for (int offset = 0; offset < specified.size(); offset += size) {
      ParsedQuery page =
          Queries.parse(
              query.text().replace("WINDOW", "LIMIT " + size + " OFFSET " + offset), null);
      pages.addAll(
          plans.nextBoolean()
              ? federation.select(page, plans)
              : federation.selectOnCopy(page, Query.ALL_STORES, plans));
    }
    if (!pages.equals(whole)
        || !Specification.text(whole, false).equals(Specification.text(specified, false))) {
      failures.add(
          "world %s: %s\nexpected %s\nas %s\nbut the pages have %s\n%s"
              .formatted(seed, query.text(), specified, whole, pages, world));
    }
  }

  private void checkAllowed(
      TestFederation federation,
      World world,
      RandomQuery.Drawn query,
      SplittableRandom plans,
      int seed) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    Set<String> allowed = Specification.allowedAnswers(world, parsed).orElse(null);
    tally(allowed == null ? "too many choices" : "unrepeatable cases").increment();
    for (int plan = 0; allowed != null && plan <= PLANS_PER_QUERY; plan++) {
      Query asked =
          plan == 0
              ? federation.onSomeCopy(parsed, Query.ALL_STORES, plans)
              : federation.query(parsed);
      String actual =
          ModelEndpoint.asFirstAnswer(
              query.outcome(() -> federation.select(asked, new ModelEndpoint(world), plans)));
      if (!allowed.contains(actual)) {
        failures.add(
            "world %s: %s\nexpected one of %s\nbut got  %s\n%s"
                .formatted(seed, query.text(), allowed.stream().limit(8).toList(), actual, world));
        return;
      }
    }
  }

  private void check(
      TestFederation federation,
      World world,
      RandomQuery.Drawn query,
      SplittableRandom plans,
      String where) {
    ParsedQuery parsed = Queries.parse(query.text(), null);
    List<List<Term>> specified = Specification.answer(world, parsed).orElse(null);
    if (specified == null) {
      tally("too large").increment();
      return;
    }
    tally("cases").increment();
    tally(query.isExtended() ? "extended, with rows" : "with rows")
        .add(specified.isEmpty() ? 0 : 1);
    String expected = query.outcome(() -> specified);
    for (int plan = 0; plan < PLANS_PER_QUERY; plan++) {
      String actual = query.outcome(() -> federation.select(parsed, plans));
      if (!actual.equals(expected)) {
        failures.add(where + "\nexpected " + expected + "\nbut got  " + actual + "\n" + world);
        return;
      }
    }
    String onCopy = query.outcome(() -> federation.selectOnCopy(parsed, Query.ALL_STORES, plans));
    if (!onCopy.equals(expected)) {
      failures.add(where + "\nexpected " + expected + "\nbut a copy gave " + onCopy + "\n" + world);
      return;
    }
    long readable = plans.nextLong();
    String allowed =
        query.outcome(() -> federation.select(federation.query(parsed, readable), plans));
    String shown = query.outcome(() -> federation.selectOnCopy(parsed, readable, plans));
    if (!shown.equals(allowed)) {
      failures.add(
          where
              + " in stores "
              + Long.toBinaryString(readable & 15)
              + "\nexpected "
              + allowed
              + "\nbut a copy gave "
              + shown
              + "\n"
              + world);
      return;
    }
    if (!world.isPlain() || query.isExtended()) {
      return;
    }
    if (query.outcome(() -> Judges.rdf4j(world, query.withoutDataset(), parsed)).equals(expected)) {
      tally("agreed by RDF4J").increment();
      return;
    }
    String jena = query.outcome(() -> Judges.jena(world, query.withoutDataset(), parsed));
    tally(jena.equals(expected) ? "agreed by Jena alone" : "disputed").increment();
    if (!jena.equals(expected)) {
      disputes.add(where + "\nexpected " + expected + "\nJena has " + jena);
    }
  }
}
