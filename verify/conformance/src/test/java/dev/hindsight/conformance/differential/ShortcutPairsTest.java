package dev.hindsight.conformance.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Brings each {@link Shortcut} together with each other one and with each {@link Feature}, in one
 * run. Every query runs with the baseline plan, which takes few shortcuts on small data, and with
 * random plans that take all they can: on stores whose stars are proven or not, and on copies. Each
 * answer must be the {@link Specification}'s, and each plan is checked for what it may evaluate
 * twice.
 *
 * <p>After some worlds of all kinds of query, it draws only for the pairs that have not yet met.
 * All must meet but those in {@code pairs-apart.txt}. {@code -Dworlds=N} sets the first part's
 * length.
 */
class ShortcutPairsTest {
  private static final int PLANS_ON_STORES = 3;
  private static final int PLANS_OF_A_STAR = 12;
  private static final int STARS_PER_FEATURE = 4;
  private static final int WORLDS_OF_STARS = 8;
  private static final int TRIES_PER_WORLD = 4;
  private static final int MOST_FURTHER_WORLDS = Integer.getInteger("further", 3000);
  private static final int MAX_REPORTED = 6;

  private record Pair(Enum<?> first, Enum<?> second) {
    @Override
    public String toString() {
      return first + " " + second;
    }
  }

  private final Set<Pair> unmet = new LinkedHashSet<>();

  private final List<String> failures = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void everyPairMeetsAndGivesTheSpecifiedAnswer() throws IOException {
    Set<String> apart = pairsApart();
    pairsOf(Stream.concat(Stream.of(Shortcut.values()), Stream.of(Feature.values())))
        .filter(pair -> !apart.contains(pair.toString()))
        .forEach(unmet::add);
    long seed = 1000 * Long.getLong("seed", 1);
    for (int world = 0; world < Integer.getInteger("worlds", 4); world++) {
      inWorld(seed++, this::tryAllForms);
    }
    for (int world = 0; world < WORLDS_OF_STARS; world++) {
      inWorld(seed++, this::tryStars);
    }
    for (int world = 0;
        world < MOST_FURTHER_WORLDS && !unmet.isEmpty() && failures.isEmpty();
        world++) {
      inWorld(seed++, trial -> List.copyOf(unmet).forEach(pair -> tryToMeet(trial, pair)));
    }
    assertTrue(failures.isEmpty(), () -> failures.size() + " wrong answers:\n" + shortest());
    assertEquals(Set.of(), unmet, "these pairs never ran together");
  }

  /** Each line has a name, and then those that it need not meet. */
  private static Set<String> pairsApart() throws IOException {
    try (InputStream list = ShortcutPairsTest.class.getResourceAsStream("pairs-apart.txt")) {
      return new String(list.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> List.of(line.split(":? ", -1)))
          .flatMap(names -> names.stream().skip(1).map(other -> names.getFirst() + " " + other))
          .collect(Collectors.toSet());
    }
  }

  private String shortest() {
    return failures.stream()
        .sorted(Comparator.comparingInt(report -> report.indexOf("\nexpected")))
        .limit(MAX_REPORTED)
        .collect(Collectors.joining("\n\n"));
  }

  /** In turn: stores that share a few subjects, stores by predicate, and a single shard. */
  private void inWorld(long seed, Consumer<Trial> queries) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    World drawn = World.drawManyToMany(random, true);
    World world = sharesFewSubjects(seed) ? drawn.bySubject() : drawn;
    int[] shards =
        seed % 4 == 3 ? new int[] {1} : random.ints(2 + random.nextInt(3), 1, 3).toArray();
    try (TestFederation stores =
        TestFederation.withUnlikeReplicas(folder.resolve("world-" + seed), shards)) {
      for (int graph = 0; graph < World.GRAPHS; graph++) {
        Term name = World.graph(graph);
        List<Quad> quads = world.quads().stream().filter(it -> it.graph().equals(name)).toList();
        if (!quads.isEmpty()) {
          stores.insert(graph % shards.length, quads);
        }
      }
      stores.settleCopy();
      queries.accept(new Trial(stores, world, random, seed));
    }
  }

  private static boolean sharesFewSubjects(long seed) {
    return seed % 2 == 0;
  }

  private record Trial(TestFederation stores, World world, Random random, long seed) {}

  private void tryAllForms(Trial trial) {
    Random random = trial.random;
    for (Feature feature : Feature.values()) {
      for (RewriteForm form : RewriteForm.values()) {
        Feature other = anyFeature(random);
        Set<Feature> features = EnumSet.of(feature, random.nextInt(3) == 0 ? other : feature);
        check(trial, PairedQuery.ofForm(random, form, features), PLANS_ON_STORES, 1);
      }
    }
  }

  /**
   * A store's cutoff needs a rare plan, and goes wrong only if the top of the order is ruled out
   * from another store.
   */
  private void tryStars(Trial trial) {
    for (Feature feature : Feature.values()) {
      int stars =
          (feature == Feature.NEGATION && sharesFewSubjects(trial.seed) ? 24 : 1)
              * STARS_PER_FEATURE;
      for (int star = 0; star < stars; star++) {
        check(trial, PairedQuery.ofStar(trial.random, Set.of(feature)), PLANS_OF_A_STAR, 1);
      }
    }
  }

  private static Feature anyFeature(Random random) {
    return Feature.values()[random.nextInt(Feature.values().length)];
  }

  private void tryToMeet(Trial trial, Pair pair) {
    List<Enum<?>> both = List.of(pair.first, pair.second);
    Set<Feature> features =
        Stream.of(Feature.values()).filter(both::contains).collect(Collectors.toSet());
    List<RewriteForm> forms =
        Stream.of(RewriteForm.values())
            .filter(
                form -> features.size() == 2 || form.shortcuts.stream().anyMatch(both::contains))
            .toList();
    for (int tried = 0; tried < TRIES_PER_WORLD && unmet.contains(pair); tried++) {
      RewriteForm form = forms.get(trial.random.nextInt(forms.size()));
      // A feature may be what brings in the other shortcut.
      Set<Feature> asked =
          features.isEmpty() && tried % 2 == 1 ? Set.of(anyFeature(trial.random)) : features;
      check(
          trial,
          PairedQuery.ofForm(trial.random, form, asked),
          form.plansOnStores() + 1,
          form.plansOnCopy());
    }
  }

  private void check(Trial trial, PairedQuery query, int onStores, int onCopy) {
    TestFederation stores = trial.stores;
    SplittableRandom plans = new SplittableRandom(trial.random.nextLong());
    List<List<Term>> specified = Specification.answer(trial.world, query.writtenOut()).orElse(null);
    if (specified == null) {
      return;
    }
    ParsedQuery parsed = query.asked();
    Query plain = stores.query(parsed);
    List<Supplier<List<List<Term>>>> ways = new ArrayList<>();
    ways.add(
        () -> stores.select(new QueryEngine(stores, Endpoints.NONE), plain, new ArrayList<>()));
    ways.add(() -> stores.select(stores.onSomeCopy(parsed, Query.ALL_STORES, plans), plans));
    Query copied = plain.on(stores.copy(Coverage.ALL));
    ways.addAll(Collections.nCopies(onCopy, () -> stores.select(copied, plans)));
    ways.addAll(Collections.nCopies(onStores, () -> stores.select(plain, plans)));
    String expected = Specification.text(specified, query.isOrdered());
    for (Supplier<List<List<Term>>> way : ways) {
      long[] before = Stream.of(Shortcut.values()).mapToLong(stores::timesTaken).toArray();
      String actual = new RandomQuery.Drawn("", "", "", query.isOrdered()).outcome(way);
      if (!actual.equals(expected)) {
        failures.add(
            "world %d: %s\nexpected %s\nbut got  %s"
                .formatted(trial.seed, query.text(), expected, actual));
        return;
      }
      Stream<Shortcut> taken =
          Stream.of(Shortcut.values())
              .filter(each -> stores.timesTaken(each) > before[each.ordinal()]);
      pairsOf(Stream.concat(taken, query.features().stream().sorted())).forEach(unmet::remove);
    }
  }

  private static Stream<Pair> pairsOf(Stream<Enum<?>> members) {
    List<Enum<?>> all = members.toList();
    return IntStream.range(0, all.size())
        .boxed()
        .flatMap(at -> all.stream().skip(at + 1L).map(later -> new Pair(all.get(at), later)));
  }
}
