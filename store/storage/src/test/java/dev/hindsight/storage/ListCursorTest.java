package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Batches of lists under many small writes, compared with a plain set of quads. */
class ListCursorTest {
  @TempDir Path directory;

  private final Set<Quad> model = new HashSet<>();
  private Random random;
  private int graphCount;

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 0);
    return IntStream.range(first, first + Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void preparedListsMatchTheModel(int seed) {
    random = new Random(seed);
    graphCount = 1 + seed % 3;
    Path folder = directory.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      List<Quad> loaded = quads(10_000);
      model.addAll(loaded);
      store.apply(
          1,
          ShardChange.NONE.withSegments(
              List.of(), Quads.build(directory, 1 << 26, loaded).files()));
      for (int version = 2; version < 14; version++) {
        List<Term> cleared = version == 10 && seed % 2 == 1 ? List.of(graph()) : List.of();
        List<Quad> deletes =
            Stream.concat(quads(100).stream(), random.ints(50, 0, 400).mapToObj(loaded::get))
                .toList();
        List<Quad> inserts = quads(version == 12 ? 7000 : 100);
        model.removeIf(quad -> cleared.contains(quad.graph()));
        deletes.forEach(model::remove);
        model.addAll(inserts);
        store.apply(version, ShardChange.of(cleared, deletes, inserts));
        if (version % 3 == 0) {
          store.flush();
        }

        try (ShardView view = store.view(version)) {
          ShardView.Cursor cursor = view.cursor();
          for (int form = 0; form < 5; form++) {
            check(view, cursor, form);
          }
        }
      }
    }
  }

  /** The forms are: by subject, by object, by both, and by both with either end a constant. */
  private void check(ShardView view, ShardView.Cursor cursor, int form) {
    int ends = Math.min(3, form + 1);
    Quad some = quad();
    List<Quad> keys =
        Stream.generate(() -> quad(some.predicate()))
            .map(
                it ->
                    new Quad(
                        (form == 3 ? some : it).subject(),
                        it.predicate(),
                        (form == 4 ? some : it).object(),
                        it.graph()))
            .flatMap(it -> Collections.nCopies(1 + random.nextInt(5) / 4, it).stream())
            .limit(random.nextInt(1, 70))
            .toList();
    int predicate = Quads.find(view, some.predicate());
    int[] subjects =
        keys.stream().mapToInt(it -> (ends & 1) == 0 ? 0 : idOf(view, it.subject())).toArray();
    int[] objects =
        keys.stream().mapToInt(it -> (ends & 2) == 0 ? 0 : idOf(view, it.object())).toArray();
    Function<Quad, List<Term>> keyOf =
        it ->
            ends == 3
                ? List.of(it.subject(), it.object())
                : List.of(ends == 1 ? it.subject() : it.object());
    Set<List<Term>> wanted = keys.stream().map(keyOf).collect(Collectors.toSet());
    Map<List<Term>, Set<Quad>> lists =
        model.stream()
            .filter(
                it -> it.predicate().equals(some.predicate()) && wanted.contains(keyOf.apply(it)))
            .map(it -> new Quad(it.subject(), it.predicate(), it.object(), Quads.GRAPH))
            .collect(Collectors.groupingBy(keyOf, Collectors.toSet()));
    cursor.prepare(
        new int[] {form == 3 ? subjects[0] : 0, predicate, form == 4 ? objects[0] : 0},
        form == 1 || form == 3 ? null : subjects,
        form == 0 || form == 4 ? null : objects,
        0,
        keys.size());
    for (int at = 0; at < keys.size(); at += 1 + random.nextInt(5) / 4) {
      ShardView.Stretch stretch = random.nextInt(4) == 0 ? cursor.stretch(at, false, 60) : null;
      if (stretch != null) {
        int[] values = new int[stretch.mostMatches()];
        int[] rows = new int[values.length];
        int count = stretch.read(ends == 3 ? null : values, rows, 0);
        for (int row = at, match = 0; row < stretch.endRow(); row++) {
          List<Integer> found = new ArrayList<>();
          for (; match < count && rows[match] == row; match++) {
            found.add(values[match]);
          }
          assertEquals(
              lists.getOrDefault(keyOf.apply(keys.get(row)), Set.of()).stream()
                  .map(it -> ends == 3 ? 0 : idOf(view, ends == 1 ? it.object() : it.subject()))
                  .sorted()
                  .toList(),
              found);
        }
      }
      Set<Quad> expected = lists.getOrDefault(keyOf.apply(keys.get(at)), Set.of());
      if ((subjects[at] | objects[at]) < 0 || (expected.size() > 1000 && at > 3)) {
        continue;
      }
      cursor.seekTriples(subjects[at], predicate, objects[at], null);
      assertTrue(cursor.estimate() >= expected.size());
      List<Quad> found = Quads.drain(view, cursor, 1 + random.nextInt(9), true);
      assertEquals(expected, Set.copyOf(found));
      assertEquals(expected.size(), found.size());
      cursor.seekTriples(subjects[at], predicate, objects[at], null);
      int read = cursor.next(null, null, null, null, 0, random.nextInt(3));
      assertEquals(expected.size(), read + cursor.skipAll());
    }
  }

  private static int idOf(ShardView view, Term term) {
    int id = Quads.find(view, term);
    return id == ShardView.ANY ? -1 : id;
  }

  private List<Quad> quads(int count) {
    return Stream.generate(this::quad).limit(count).toList();
  }

  private Quad quad() {
    return quad(Term.iri("urn:" + Math.min(3, random.nextInt(5))));
  }

  /** The predicates have dense keys, sparse ones, one row a key, and a hub. */
  private Quad quad(Term predicate) {
    int kind = Arrays.asList("urn:0", "urn:1", "urn:2", "urn:3").indexOf(predicate.text());
    int any = random.nextInt(9000);
    int[] ends =
        switch (kind) {
          case 0 -> new int[] {1000 + any % 300, 1000 + random.nextInt(40)};
          case 1 -> new int[] {any % 9 * 1000 + any % 7, any % 5 * 2000 + random.nextInt(30)};
          case 2 -> new int[] {any, any / 3};
          default -> new int[] {any, random.nextInt(9) > 0 ? 7 : any % 50};
        };
    Term graph = kind == 2 ? Term.iri("urn:graph0") : graph();
    return new Quad(Term.iri("urn:" + ends[0]), predicate, Term.iri("urn:" + ends[1]), graph);
  }

  private Term graph() {
    return Term.iri("urn:graph" + random.nextInt(graphCount));
  }
}
